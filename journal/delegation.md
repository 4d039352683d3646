# The owner copies its own memory

## The problem

Since [page moves](bugs/page_moves.md) were removed, the engine reached a program's own arrays by `process_vm_writev`, which pins a page for each block: about 0.5 µs for each word of a column.
Halos on such arrays ran at 0.28 of MPICH's speed with 16 ranks on 4 machines. Only code in the owner's address space can do better.

## Options

An earlier prototype had a queue of packed puts, with no fence and no handling of faults. Its figures are thousands of `halo` puts a second, for 4 ranks on 1 and on 2 machines. MPICH did 406 and 84.

| Who unpacks | Prototype | Why not, or why |
|---|--:|---|
| System calls, as before, or in batches | 12; 10 | The pin is paid for each block either way |
| A thread of the owner | 236; 200 | It stops with its process, so the fence and the system calls are needed anyway. Every such program would gain a thread |
| The owner inside MPI, and then a process that shares its memory | 603; 192 | Debuggers, Valgrind, a scheduler's accounting and the out-of-memory killer would all see a second process of the rank's size |
| The owner, after the flush has returned | 1,304; 382 | An owner that is told through shared memory reads old data |
| **The owner inside MPI, and otherwise system calls** | 1,026; 208 | Chosen. Nothing new runs in the program. An owner that computes is served as slowly as before |

The prototype's queue was not kept. A queued put is in the log before it is in the window, so every fault, report, digest, get and overlapping window would have to drain or correct it.
A *delegation* is one copy that its asker waits for. It stands where a system call or a gate's stores stood, so the server's logic of reports and errors is unchanged. The price is a round trip between two cores for each fragment.

The prototype also collapsed to 26 when it fell back after 5 µs, since a worker that makes system calls keeps its own rank from serving others. So the wait is now as long as the system calls would take if the owner is known to wait inside MPI, and at most 30 µs otherwise.
After one wait in vain nobody asks until the owner has looked again. The engine makes 128 blocks at a time, lends its core in between, and hands the rest over once the owner is back.

## Why it is safe

Each mailbox has one delegation for the engine, and one for ranks that are inside a gate of the owner's. The engine uses its own only while that gate is shut.

| Hazard | Answer |
|---|---|
| The owner computes, is stopped, or has called `exec` | The asker cancels by compare-and-swap, which races only with the owner's taking. System calls follow, with their check for `exec` |
| It stops in the middle of a write | Its stores are [guarded](single-stores.md) by the delegation's state. The engine changes that, visits the core, counts what was stored and does the rest. A rank that is kept waiting asks the engine to shut the gate |
| Its last store may or may not have been made | See below |
| It stops in the middle of a read, and later writes the buffer | The delegation cannot be claimed until the owner has finished with it |
| The origin is fenced or dies meanwhile | It claims and then checks the gate, whereas the engine fences the gate and then looks for a claim. The engine ends that delegation before it records anything. One compare-and-swap fixes the count for both |
| The memory is unmapped or protected | A handler of `SIGSEGV` and `SIGBUS` ends the copy, and the engine's system call then gives the error. Each service checks that the handler is still set. If not, the rank declines for good |
| A signal handler sleeps or jumps in the middle | Other signals are blocked during a service |
| The memory is a mapped file | It is left to the engine and its [pager](bugs/stalled_file.md). A dynamic window's owner refuses ranks until the engine has surveyed its latest regions |
| A detach or a free | The owner checks the bounds, under the library's lock. A call on a dynamic window is one delegation, or is checked whole by the engine first |
| A dynamic window lies over another | The owner leaves writes into an ordinary window's bytes to the engine. Dynamic windows take turns, as [others that overlap](bugs/second_window.md) do |
| A forked child | It handles no input, and so takes no delegation |
| A new rank gets the seat | Claims name the rank, and mailboxes are not reused |

**The last store.** A gate's writer sends the rest of its own put, so it knows. Here the engine must know. "The window holds the value" is not enough, because another thread of the owner may have seen the word and cleared it, which would bring back [applied_twice](bugs/applied_twice.md).
So the owner confirms each store by its very next instruction, and publishes that instruction's address and its stack pointer. A store that is announced and not confirmed has been made just if the thread stands there, which `/proc/PID/task/TID/syscall` shows for a stopped thread.
The kernel shows no place for a thread that could run, so the engine waits until it has run or stopped. It once [guessed after 0.1 s](bugs/applied_twice.md#a-guess-in-delegation).

**What remains.** If a window is revoked while an origin is stopped in a delegation, and the origin then dies, its claim stays. That owner's neighbours then go through the engine.

## What it gains

Thousands of operations a second on created windows with an error handler, on a 32-core EPYC virtual machine with stand-in machines. Each is the median of three runs, old and new in turn. Runs differ by up to 30%.
The ratios are from a series of their own in the same sitting.

| Workload, ranks/machines | Before | After | Against MPICH |
|---|--:|--:|--:|
| `halo`, 16/4 | 23 | 285 | 1.48; 2.55 on an allocated window |
| `halo`, 32/2 | | 840 | 2.21 |
| `halo`, 4/1 | | 263 | 0.68 |
| `halo`, 16/4 on four cores | 12 | 127 | |
| `halo-subarrays`, 16/4 | 13 | 106 | 0.91 |
| `halo-subarrays`, 32/2 | | 364 | 1.65 |
| `halo-steps` with 500 µs of work, 16/4 | 19 | 51 | |
| `queue-atomic`, 16/1 | 96 | 419 | |
| The same with an owner that computes | 88 | 87 | |
| `small-puts`, 2/2 | 349 | 337 | |
| `reads`, 16/4 | 357 | 329 | |

So the target of 2 at 16/4 is missed. At 4/1, a word's put and flush fell from 9.9 to 2.1 µs, a column of 256 words from 121 to 3.4, and 1,024 indexed words from 478 to 41 (each the best of three).
Two kinds of row at 4/1 are slower: post/start epochs of one word's get or accumulate, from 18–20 to 27–34 µs, and most epochs of one 64 KiB put, by 17 to 33%. We did not profile them.

## What went wrong

| First version | Effect | Now |
|---|---|---|
| Every short copy in a row was delegated | Where the owner shared the worker's core, `small-puts` fell from 370 to 214 | After one that took longer than a system call, the next 128 or so are not |
| Long blocks went through the gate | Two copies across cores: a get of 64 KiB rose from 19 to 37 µs | The engine makes them |
| A lock was taken in the gate even if the owner computed | It was held during the trip to the engine, and a hot queue fell from 81 to 45 | It travels with the operations |
| An owner waited for the engine's next copy while the last was still claimed | 1,024 indexed words to a dynamic window took 621 µs. By our reading, two owners kept each other's workers off their cores | It waits only for one that is being filled in: 122 µs |

Having workers lend their cores twice in each turn, and owners yield at once to a worker on their core, did not move `halo` at 16/4 (about 1.45 before, 1.44 after).

## How to go on

- Each fragment costs a round trip, of 0.5 to 1 µs between two cores and 2.7 µs on one, in a bare program. An epoch's puts could share one, if the server knew that more of them follow. That is also what `small-puts` needs.
- Each service makes four system calls for its signals, about 0.9 µs in all. That is most of the 1.3 µs of a put to one's own window.
- Beside other busy processes, one run had indexed and face operations on a dynamic window 1.3 to 5.5 times slower than before. Our guess is that each yield gave away a time slice. The engine could stop delegating for a while after such a wait.

## Tests

`tests/create/delegations.cpp`, on created and dynamic windows, within a machine and between two.
Our first test stepped the owner by single instructions. That can never pass a store, since each step restarts the sequence. It now uses the processor's breakpoints.
It fails if the engine goes by the window's value alone. `report_has_what_was_stored` still passed when the engine did not end a dead origin's delegation, so it does not reach that case.
The simulator does not model delegations.
