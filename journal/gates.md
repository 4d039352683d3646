# Direct stores for every kind of epoch

**Problem.** [The first gate](06-same-machine.md) passed only an epoch that lay whole in the outbox. A put and flush within a machine took 17 µs against MPICH's 0.15. A waiter
gave up after 2,000 looks and sent everybody to the engine. And a stopped rank could be fenced only by reading `/proc`.

That entry rejected open epochs because a kill inside a copy leaves no way to know which bytes landed. The answer is to roll forward one *piece* and report it as written.

## What the gate holds

| Option | Why not, or why |
|---|---|
| Put off all stores until the flush | An operation must leave within 50 ms with no further call |
| One writer owns the gate from its first put to its flush | Four neighbours under `lock_all` would each own one gate and want another |
| A log for each rank | "Rewritten" needs the order of different holders' writes, also of saved ones. Bounding boxes do not help: columns and counters always overlap |
| Hand a target wholly to the engine or wholly to the gate | One preempted rank would send a `lock_all` epoch to the engine for the rest of the run |
| **One log and a seat for each rank; the engine is one more user of the mutex** | Chosen. The engine imports both whenever it comes, and gives its own local holders seats when it leaves. Reports come from the ordinary ledger |

A flush only raises its seat's round, and a log entry is saved if its round is past. So flush and unlock need no mutex, and are exact against a reclaim, which is a compare-and-swap on the same word.
A fenced rank stays "inside" until it wakes, so only its stores to the window need guarding. Meanwhile the engine serves that target.

## Knowing that a fenced rank has stopped storing

| Option | Why not, or why |
|---|---|
| `/proc/PID/task/TID/syscall` | Needs the right to trace. A holder that was not dumpable kept its lock for as long as it was stopped |
| `membarrier`, restartable-sequence command | Reaches only threads that share the caller's memory, and those stop with the rank. The global command restarts nothing |
| A report of the stop from `waitpid` | Comes before the switch, and a continue in between restarts nothing |
| Change the rank's affinity | Visible to the program, and proves nothing on one core |
| **Run a thread on the rank's core** | Chosen. The sequence publishes its core before it checks the gate. It needs no right, and works on a running, traced or preempted rank alike |

I first designed this wait as asynchronous, with records parked behind it. That needed rules for Confirms, releases and leases among the parked. A visit takes a scheduler's slice at worst and
is needed only for a rank that lost its core within a piece, so the engine simply waits, and shutting a gate cannot fail. The stopped holder of the test now costs 2.9 s, the pause limit.

## Speed, one change at a time

16 ranks on 16 cores of a shared virtual machine, millions of operations a second, three runs each. Sittings differ by up to 20%, so compare within a row.

| Change | Work | Before | After |
|---|---|--:|--:|
| All of it, against the first gate | `halo` | 2.6 to 2.7 | 4.9 to 5.1 |
| Waiters poll no line that the holder writes | `halo`, unequal seeds | 4.8 to 5.2 | 5.9 to 6.4 |
| Claim the next run's cache lines ahead | `halo` | 4.9 to 5.0 | 5.4 to 5.5 |
| The same for the current run; for the whole piece | `halo` | 4.9 to 5.0 | 4.9 to 5.1; 4.6 to 4.8 |
| Shared locks scan no seats | `reads` | 4.7 to 5.0 | 11.8 to 12.4 |
| A waiter looks less often each time that another got in first, up to 8 µs | `queue-atomic` | 0.51 to 0.56 | 1.9 to 2.2 |
| The same up to 2 µs; up to 30 µs | `queue-atomic` | | 0.6 to 0.7; 3.8 to 4.9, with the worst rank at 50 to 58% of the mean and not 70 to 78 |
| 64-byte moves for the string copy | put and flush, 8 KiB | 34 to 36 | 39 to 47 |
| Gets wait in registers, not in a buffer | get and flush, 32 KiB | 9.2 to 11.2 | 12.8 to 14.2 |
| Puts of a fence epoch skip the staging | put and fence, 128 KiB; 1 MiB, as a share of the better peer | 0.62; 0.68 | 0.94; 1.04 |
| Types that are one run need no cursor, and the call's description is not copied | lock and 8 column puts to another machine, ns | 870 to 1,280 | 630 to 980 |

My first version was *slower* than the old gate on a hot lock (0.55 against 1.4): it touches more cache lines, and 15 waiters took each of them back after every store.

## What limited it

The lock was held while the origin packed, a locked put was copied twice, and a put and flush took five atomic instructions. [gate-steps.md](gate-steps.md) and [gate-lines.md](gate-lines.md) go on from there.

## How it was checked

The simulator runs both sides, with a step between each check and store, and keeps what is stored apart from what counts as applied. With `--machines 2`, 21,000 seeds fenced 93,000 writes and none failed.
Each of these faults was put in, and run for 1,000 seeds.

| Fault | Seeds that fail |
|---|--:|
| Do not finish the armed piece | 695 |
| Admit ranks past a holder from another machine | 479 |
| Admit a rank that has not seen a report | 74 |
| Drop saved writes from the log while the ledger has unsaved ones | 56 |
| Do not wait for the fenced rank to halt | 49 |
| Do not note that an offered seat is exclusive | 46 |
| Miss a flush made in the gate | 9 |
| Ignore the cut of a revocation | 1 |

10,000 kills and 1,600 stops at random instructions, half of them on the target's machine, left exact reports. Real processes found one fault: a rank that mapped its own window a second time misled the code that moves `MPI_Win_create` pages back, and its heap was wiped.
