# Tests that fail by chance

Three tests failed on an idle host with 32 cores, after passing again and again on a busy one. The suite had been hardened against slow hosts only.

## The two lost deaths

In two of the ensemble's tests, a second death seemed to have struck and was missing from the lost ranks. That would have been a serious fault, and it was none.
The check that a fault had struck matched any rank, so the first death's line passed for the second's. On 16 quiet cores:

| Case | Runs in which the second fault never struck | Why |
|---|---|---|
| The queue's host, then its deputy | 25 of 25 | A victim waits 80 ms before it dies. The other group does a member in 11 ms, and drew all that were left |
| A rank, then the spare that takes its place | 8 of 25 | The death came 0.09 s into the job, when only the second spare was known to be waiting. The contract allows 1 s |

In all 17 runs in which the second fault struck, it was listed.

More members would only have made the first race rarer, and a fixed pause of the other group would have been a guess at a time.
Instead each captain stops at its fourth ticket until the test has seen every fault strike (`tests/ensemble/pacing.py`).

## The hunt

About 37,500 tests were run while the code changed, nearly all beside other work on the same 32 cores.

| Runs | Conditions | Failures |
|---|---|---|
| 9 whole, plain | 14 or 16 at once on 16 shared cores, at host loads of 20 to 240 | 0 |
| 4 whole, sanitized | The same | 2 |
| 1 whole, plain | 4 at once on 4 shared cores | 0 |
| 2 whole, plain, each in 8 slices | 32 cores in view, half of them quiet. The number of cores decides bindings and postcards | 0 |
| Short tests, shuffled and repeated | 6 to 12 at once, on shared or on quiet cores | 1 |

None was a fault of the runtime.

| Test | Cause |
|---|---|
| Hurried dials | Two links with five dials each used up the allowance of ten descriptors, and the engine had a file open. It now counts sockets |
| Datagrams | No link became busy within the job's 2 s. The job now waits for a datagram |
| Order of grants when waiters die | The holder heard of a crash before the target did. Other cases made the same assumption, and now wait for the target too |

Two of the three showed in whole runs, so about one in eight failed before these changes. The three whole runs since have passed, which proves little.
The better evidence is each test's repeats.

## A second window that did not move

CI then failed one test of 1,358: `heap_neighbours_survive`, sanitized. Pages stop moving once moves have cost 20 ms of processor time, and the case demands that a second window moves.
On an idle host, it and the two other cases of its kind failed 3 of 612 runs. A probe that timed one window and then made another confirmed the cause:

| Build | Processor time to create and free 6 pages: median; range | Second windows refused, of 1,600 |
|---|--:|--:|
| Plain | 2.6 ms; 1.2 to 9.8 | 0 |
| Sanitized | 14 ms; 7.3 to 33.6 | 3, each after a first that took over 30 ms |

| Option | Outcome |
|---|---|
| Link fmt as a library when sanitizing, so that `smaps` has fewer dirty pages to count | Built and dropped. A rank's anonymous memory fell from 28.5 to 25.2 MB, the median went from 13.9 to 15.2 ms, and a window was still refused. `base/format.cpp` had already taken most of this gain |
| Charge a move by its size, and not by its measured time | Not built. The verdict would be repeatable, but the survey of `smaps` grows with the process, so the 2% would no longer hold |
| Wait before every window of the tests | Not kept. It would hide the rule that lasting windows never hold up others |
| **Each of the three cases waits out what it has spent** | Chosen. 1,800 runs of 1,800 passed. Another reader found the wait sufficient and every check unchanged (model-labelled) |

In a sanitized run, a later check that pages do not move could pass because the allowance was spent. Those four cases now wait too.

## Lost ranks that were not listed

`test_many_deaths_share_a_line` failed once in eight whole runs, and not in 200 repeats by itself. The closing line named only some of 127 killed ranks. **This one was a fault of the runtime.**
News leaves at once only three times a tick, and the rest waits for the next. Progress and the verdict never wait, and a machine that has the verdict stops listening.

My first staging of it, with 127 survivors waiting in `MPI_Finalize`, passed 100 of 100 on the old code, probably because their exits outlast a tick. With 8 survivors it failed 252 of 300, and listed 3 ranks of 8 in the run that I read.

| Option | Why not, or why |
|---|---|
| `mpiexec` merges all the machines' lists | With `--self`, each launcher hears only one |
| A machine counts as ended only once its news has left | The next machine on the way may hold it back, while progress takes the tree |
| Acknowledge news before ending | It would also cover a lost datagram, but gossip would have to run on through the farewell. Not built |
| **Any datagram that can end the job is preceded by the news that its receiver has not been sent** | Chosen. It holds hop by hop, at any size. 300 of 300 passed |

A job with no news sends nothing more. Otherwise a machine's parent in the tree gets its log once, as each link already does.

A checker who wrote none of it then ran the audit (seed 4817, 94 of 94) and 18,000 fresh simulator seeds (from 948100001, no failure). It found two things, which are **left**:

- A machine that aborts stops listening too. With 8 ranks killed together and an `MPI_Abort` elsewhere at the first error, 6 runs of 10 listed only 3 or 4. The status was right. Taking news of lost ranks during the farewell should mend it.
- With 4,096 items in the log, as in a job of that size with spares, the root of 256 machines gets 880 datagrams at the end, against 48 with none. That can overflow its socket, and the end would then wait for heartbeats.

While repeating that test I ran 16 sanitized copies at once, 6,096 ranks in all. They used up the host's 125 GiB, and 48 of 100 runs failed. Two at a time, 10 of 10 passed.

## From sleeps to events

A sleep that stands for "queued" fails a correct runtime on a slow host, and on a quick one hides that the fault came too late. So each became a wait for the event.

| The sleep stood for | Now watched |
|---|---|
| A request is queued; a rank waits | `tidelock status`. It calls no MPI in the rank, so it cannot push a lazy request out |
| A rank is blocked, stopped or dead | Its threads' states in `/proc` |
| A write has landed | The cell |
| The job outlasts its faults | It runs its seconds, and then on until the driver removes a file |
| A cut has taken effect | The firewall's count of dropped packets |
| Two ranks have met, so that a planted defect shows | The job runs until the saboteur has seen it happen |

Two readers who wrote none of it compared each test with its old form (model-labelled). No case, parameter or seed was lost, but **waiting for an event had quietly removed bounds**. All were put back:

- A dead waiter had to be dropped within 0.5 s, since the holder unlocked then. Waiting until it was dropped left only the 5 s. The same had happened to the landing of writes, and to a spare's one second.
- `flapping` was made to lengthen a gap in which no datagram had been read, once a run. That forgives the very fault that it once caught, slow heartbeats. It has its fixed rhythm again, with cuts that the kernel ends. With hurried dials crippled, the lengthening form had failed 3 of 3.
- A status query wakes every engine, so a put that was meant to meet an idle one no longer did.
- A rival job's line had moved behind a barrier, so one that joined and hung would have passed.

Not built: waiting in `inject` until a death is complete. It would remove the races between calls and deaths that the cases are for.

Sleeps that still stand for something unseen:

| Where | For | Why it stays |
|---|---|---|
| `kLeavesWithin`, 0.5 s | The 50 ms in which a request or a flush's word leaves | It is the promise under test, and looking could push the request out |
| `contract/buffers.cpp` | Arrivals have stopped | Asking the sender makes it send more |
| `redials` and `heartbeats`, 2 s; `stranger.py`, 0.5 s; `instruction`, 0.2 s | Lifelines are up; start-up traffic is over; the job is under way | No event for them was built |
| Three tests of the ensemble with `--seconds` | A fault comes within the budget of 0.6, 5 or 8 s | The budget is part of the test. A missed fault fails it |
| `request_withheld` | One inversion in 20 timed meetings | It judges requests that were a gap apart |

Nothing in the status shows a relay, so the relays' tests cannot check that one was used.

## CI's length

It took 1,049 s. CPU seconds of its first phase, from a fresh clone with no compiler cache, one run each on a loaded host:

| Part | Before | After |
|---|---|---|
| Lint | 3,810 | |
| Build for the old system | 2,840 | |
| Sanitized build | 2,820 | |
| Sanitized simulator | 1,500 | About half |
| Plain build | 1,410 | |
| Thread sanitizer's build, for two tests | 540 | 10 steps of the build instead of the whole engine |
| Plain simulator and fuzzers | 500 | |

That is 420 s of 32 cores. I first blamed lint, but the phase could not end before its longest chain: the sanitized build, with a fifth of the cores, and then
the simulator's four longest tests, which pytest dealt out in pairs. Now that build has the most cores, each test has a process, and lint takes what is left.
Half of the sanitized simulator's time went to recording the stack of each allocation: 50 seeds took 36 s, and 18 s with stacks of two frames. Leaks are still found.

## A batch job that never started

`test_the_allocation_gives_hosts_and_counts` waited 60 s for `sbatch` in two whole runs, and looked like chance. Both had a `TMPDIR` longer than `/tmp`.
Slurm's step daemon died at its start, and the job was queued again. The socket that it makes in its spool folder had a path of 109 characters, and the kernel allows 107.
The spool is now in each host's private `/run`, and the test passes under that `TMPDIR`. No check changed.

## Delays find more than load does

Two submissions in a row were refused for one test each, the second after a green rehearsal ([first](bugs/overtaken_test_race.md), [second](bugs/attempt_without_folder.md)). Each failed every time once one thread was put off by 100 ms.
So the next hunt preloaded a library that holds up half of all threads at system calls, for a random time of up to 40 ms and at most a fifth of their time. It wraps sends, writes, syncs, renames, `kill` and `exec`, and the returns from polls and waits. It costs no processor time.
Together with shared cores and reading, that found two more bugs of the product and about twenty tests that left something to chance: see the records for [the launcher](checks/chance-launch-and-ensembles.md) and [the core](checks/chance-core-and-network.md).
