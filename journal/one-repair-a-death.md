# One repair for each death

## The problem

The brief's own scenario failed as soon as the network had a round trip. With 500 origins 2 ms apart and 30 deaths, a tester (a model) measured waits of over 30 s, and 386 to 471 refusals for each death. Our tests had missed it, because on loopback a round trip under the lock costs almost nothing.

A ticket's epoch arrives whole, and holds the lock for no round trip. A repair holds it for several. Since a refusal passed the lock on at once, every waiter was refused, and every one queued a repair.

## Options

| Option | Verdict |
|---|---|
| Count the reports outside an epoch first | The tester measured it: 27.7 and 32.6 s. All counts arrive before the first repair ends |
| Count in every epoch | 176 to 325 tickets a second with no fault, against 15,000 |
| Answer a count before the grant | A report could be filed between the answer and the grant, and the holder would act untold |
| Wait once for each report, for the first that is told | If that rank does not repair, the old cost is back |
| **Wait for the first that is told, and tell twice as many before each further wait** | Chosen |

The doubling starts again only after a repair, which proves that the program makes them. Starting again with each report would let 30 deaths cost a program that never repairs 30 times nine waits.

The told rank's next lock goes to the front. It had been first, so the order of arrival is kept in spirit, and nobody else loses a place.

## The trap in going first

A write may follow another machine's epoch only after its own machine has echoed a later stamp. Waiters ask for that as they arrive, so their questions overlap. A repair that goes first arrived after all of them, and makes every answer too old. The queue would then have asked one machine after another: a round trip for each machine and death, which is the old cost again where each machine has few ranks.
The tester's case has ten machines, and would not have shown it. It came from reading `holding.cpp`. So once the repair has left, all waiters' machines are asked together.

## Results

`tests/cases/limits/refused_queue.sh`, on 20 cores that also ran compilers, one run each. The figures before are the tester's, on four cores.

| Window | Longest wait before | After | Refusals for each death |
|---|--:|--:|--:|
| Mirrored | 35.6 s | 1.0 s | 1 |
| Ordinary | 31.7 s | 0.6 s | 1 |

The manual now recommends the loop of that case for a mirrored counter. It drew 30,000 tickets a second there before the deaths.

With 3,840 ranks in 240 teams on 30 private hosts, 2 ms apart, every rank drew tickets from a mirrored window without a rest, and 30 died with the lock. The longest wait was 3.4 s, there were 44 refusals, and none of 1,555,379 tickets was given twice or out of order. That is one run, on 20 busy cores of one host. The figure before, 15 s and rising, is from 500 real machines, where this has not been repeated.
