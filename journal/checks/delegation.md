# A second look at delegation

A model that did not write [delegation](../delegation.md) checked it on six cores. Programs that use signals were compared with the commit f1d6270, which sets no handler.

## What broke

Each find was a regression, is fixed in `fault_shield.cpp`, and has a case in `create/delegations.cpp`. All came from asking what a copy inherits from the program's thread that the engine never had.

| Find | Fix |
|---|---|
| An accumulate obeyed the owner's floating-point modes. With `-ffpe-trap=overflow`, another rank's sum killed the owner. Flush to zero and rounding changed sums, and flags were left raised | A service runs in the default environment, and then puts the program's back |
| A put to a protected page reset the owner's rounding and traps, since a jump out of a handler restores neither | The same |
| After `signal(SIGSEGV, signal(SIGSEGV, other))`, a put to a protected page killed the owner | A service restores the handler's flags |
| A blocked and pending `SIGBUS` was delivered | Nothing is unblocked. A rank declines if its thread blocks either signal |
| A handler that was set again, and passed faults on to the library's, was called back by it | The library sets its handler once, and does not call the one that is in force |

Three differences remain, and we found the last two by reading only. `sigaction` shows the library's handler.
A fault in a copy resets the thread's rights to protection keys. Between `signal` putting the handler back and the next service, a `SIGSEGV` from `kill` may be taken for a fault and lost.

## What held

Jobs had created and dynamic windows, on one, two and four stand-in machines. About half ran before the fixes.

| Trial | Count |
|---|---|
| Column sums, fetches and swaps are exact while owner, origins and engine stop for up to 5 ms. Some jobs had threads, forks, a second window, or more ranks than cores | 18 jobs, 6,600 rounds of stops |
| A killed or paused origin's report has exactly the words stored, and none lands later. Many had a stopped owner, or later writes through a second window | 332 jobs. The longest wait was 3.0 s |
| Origins get an error when the owner is killed, or calls `exec` | 56 and 10 jobs |
| The job ends when the owner's engine is killed | 6 jobs |
| Nothing lands after a revocation | 56 jobs |
| Nothing lands after a detach, among stops and protected pages | 2 jobs of 2 s |
| Sums are exact through death, respawn and restore | 80 deaths |
| A crash's status and message, gfortran's backtrace, Python's `faulthandler`, AddressSanitizer's reports and poisoned gaps, stack overflow with and without `sigaltstack`, early, late and chained handlers, `SA_RESETHAND`, a write barrier, and `dlclose` | The start of each output matches |

A kill at a random time left part of a put in only 3 of 224 reports. So a thread of the owner watched for the first word, dropped the other pages, killed the origin and stopped its own process. That left a part in 51 of 60.

## Changed tests

`unit/region_fuzz_test.cpp` only passes its mark in another form, and is as strict as before.
