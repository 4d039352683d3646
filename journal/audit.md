# An independent audit of the promises

The other checkers were written beside the system and may share its blind spots. `tests/audit` was written from the
project's requirements, its contract and its manual. A second author later listed the promises afresh, and added numbers 18 to 33.
Neither wrote any of the system. The first read the source only after the first findings; the second read the new copying and sending code to aim the faults at it.
That code, non-temporal copies and frames sent by reference, was removed in `f02b9cf` and does not ship. A third checker, who wrote none of the system or the tests, then [repeated every fault check](#the-repeat-on-f02b9cf).
A fourth, likewise independent, [repeated some of them](#the-repeat-on-00df3c8) after the fix for clock jumps, and others [repeated them](#the-repeat-on-6dee043) after each later round of fixes.

**It has run on one host only**, with stand-in machines and up to 32 network namespaces. No real machines were
available, so a run on 32 of them is still owed.

## The promises

| # | Promise | How the audit checks it |
|---|---|---|
| 1 | No live rank waits forever; 5 s from a fault, 10 s for a cut pair | Every round is timed, even one that never returns |
| 2 | Pauses and cuts of up to 2 s cause no error and no reclaim | The `gentle` and `jostles` trials allow no error |
| 3 | An exclusive lock excludes | No reader sees half a round; no ticket is drawn twice or skipped within an epoch |
| 4 | A reclaimed holder is fenced and told, also after `--hold-limit` | Its lane never changes after the next census; its stamps are never seen unreported |
| 5 | A saved write is never lost | Each round reads the one before; every lane is replayed; tickets never go back |
| 6 | After `UNREACHABLE`, each operation is applied at most once, and never late | The lane's count is settled by the next census, and must then stay exact |
| 7 | After `LOCK_RECLAIMED`, nothing of the epoch was applied | Its stamp is never read |
| 8 | Reports name the origin and a true cause | Against stamps and against who survived |
| 9 | Ranges are exact, sorted, disjoint and merged, without gaps, reads or failed swaps | Against the window's image under the same lock |
| 10 | Flags 0 means never saved; no doubt after a mere pause | Against the origin's record |
| 11 | Every holder is told before it acts; a report outlives one that ignores it | One census in three ignores its reports; all damage must stay explained |
| 12 | Other bytes are untouched, and elements are whole | Gaps, guard words, and sums whose unit changes every byte |
| 13 | A dead target is lost for good and never zeroed; no live one is called failed | Results against who survived |
| 14 | A failed read makes up no bytes | Buffers are marked first, and any stamp must have been sent |
| 15 | The unlock repeats an epoch's error; `lock_all` completes each target on its own | Recorded results, and `MPIX_Win_target_error` |
| 16 | A lock on one's own window is never taken from a living holder | Direct stores take part in rule 3 |
| 17 | The job outlives any rank or host, and exits 0; free and finalize succeed; a replaced host changes nothing | Each surviving launcher's status, and all the rules above |
| 18 | Large puts, gets and accumulates are exact, at any alignment, and a buffer is free once its call completes | Cargo: every word names its transfer and its place; each slot is replayed; buffers are spoiled after `flush_local` and after a send |
| 19 | A broken connection loses and repeats nothing, and causes no error | Cargo under `resets`, also during a death, a crash and an expulsion |
| 20 | An abandoned epoch is reported unless it arrived in one piece, even if its unlock was applied | Cargo: an unreported write must be whole, and of 160 KiB at most |
| 21 | A rank is told only of a new report, and `REWRITTEN` is never set needlessly | Cargo: nobody retires reports, and a slot has one writer |
| 22 | Dynamic windows and `MPI_MODE_NOCHECK` keep the same promises | Cargo's fourth window |
| 23 | An expelled rank gets errors, reads no made-up bytes, and can read its own memory, which holds only what was written | Cargo: it records its memory when told, works on for 1 s, and records it again |
| 24 | Messages arrive once, whole and in order, and wait for an unreachable peer; a failed receive holds part of its message at most | Cargo: numbered messages of 6 KiB to 3 MB |
| 25 | A collective that succeeds has the right data, and a death frees every member | Cargo: a chain of 48 KB sums, until the first loss |
| 26 | A child of `fork` gets a copy of each window, and cannot write its parent's | Cargo: the child checks the guard bytes, and overwrites everything |
| 27 | Suspending the whole job changes nothing | `suspend`, in trials that allow no error |
| 28 | An expelled or stranded host exits with 1, also after a one-way cut; just one of a cut pair is expelled; a replacement is refused | Those launchers' statuses and messages |
| 29 | Grants are first come, first served, and a request leaves within 50 ms without a further call | Manners: ranks queue 60 ms apart, sleep, and unlock in reverse order |
| 30 | An announced lock acts as if it had blocked | Manners: a chain of locks and messages draws its tickets in order |
| 31 | A dead holder of a shared window leaves a `DIRECT` report of the whole segment | Manners |
| 32 | Fence and post/wait fail on a death, and leave no report | Manners |
| 33 | Accumulates under shared locks are atomic, wherever a rank stops | Rule 12, and `tally` |

The audit does **not** check these promises, which rest on the other suites: the times of expulsion and of an expelled rank's end;
exit statuses after an abort, a fatal error or an unnoticed loss; that a failed receive's buffer is never touched later; `_Fork` and `clone`;
the data of fence and post/start epochs; other collectives, and the ULFM calls other than agreement; launching, the tools and the other languages.

### Promises that no check covers

Found by reading the requirements, the contract and the manual's pages on failures, membership, launching, messages, memory and the protocol against the tests' names, and searching their sources. The list may be incomplete.

| Promise | The nearest check |
|---|---|
| The lab's job: 18 hours, 4,096 ranks with full 256 MB windows, 2 million operations a second, and nodes that die | 4,096 ranks are struck for 45 s at 20,000 epochs a second, and briefly with 256 MiB windows that are mostly untouched. The soaks have 24 ranks for 30 minutes |
| Any of the fault promises on 16 real machines or more | One host, with at most 256 stand-ins under faults; [12 real machines](10-real-machines.md) on the baseline |
| Setting the date has no effect; a machine's suspension is counted | No test sets a clock or suspends a host |
| No abandoned operation lands late, whatever one jump of the clock, and while rates differ by 15% | No running process has had its clock moved. Only the simulator and a unit test check it |
| Redialling on a path whose round trip is over 500 ms, or before Linux 6.15 | None with real sockets |

## Method

A record of every call would slow the same-machine path, which runs millions of epochs a second, and would be too large to gather
from many hosts. So each round is made predictable from the one before, and a rank records a *burst*: the first and the last
thing that it read, ending at once on an error or a surprise. The price is that the middle of a burst is compared by the workload and
not by the checker, and that only the recorded tickets are compared between ranks. The record is a mapped file, so it is current at a kill.

After any error a rank takes a *census* before it writes there again: it records the reports and the window under one exclusive lock, and
repairs. The checker needs no log of faults, but for [one rule of cargo's](#what-the-second-audit-found). A thread in each rank notices the rank's own pauses, which are left out of its waits.
Records may be missing, and clocks may differ by 250 ms.

Every rank has three windows: allocated, created with its pages moved, and created without. Rounds are plain, fetching, strided, 48 KB, shared,
`lock_all` or direct, in whole epochs or between flushes, and most go to a few hot targets.

That workload's large blocks are one word repeated, so a piece that is shifted within a block could not show. *Cargo* records every epoch and message instead.
Each rank writes its own slot at three targets, in four kinds of window, and each word is a reversible function of origin, window, route, transfer and position.
So whatever is read can be recorded as a few runs, and the checker predicts every byte. After an error, the slot must be the old one with exactly the reported ranges new.
*Manners* and *tally* stage their meetings, and check themselves.

Trials with `cores` are confined to 2 to 4 cores with the default binding, so that ranks move their engine. The three new `wide` trials start 32 network namespaces on one host with `--self`, with 3 or 4 ranks each
and an MTU of 1,500. In each, ranks are killed and paused, and machines are frozen, crashed, replaced, expelled and cut off both ways and each way. Two lose 1% of all packets throughout.
Their ranks rest for 6 or 20 ms between epochs, so that the host is not the cause of a wait.

```sh
PYTHONPATH=tests /usr/bin/python3 -m audit.run     # 32 trials on one host, as root; 6 minutes

# On each real host, with 3 or 4 ranks a host. Strike from 2 s after "ready".
mpiexec -n N --hostfile F --self HOST --key-file K --expel-after 10 \
  build/tests/audit/workload folder=DIR seconds=60 rest=100
PYTHONPATH=tests /usr/bin/python3 -m audit.judge workload GATHERED # --longest 10 if faults overlap
# Likewise cargo_workload. If a host is cut off while another is lost,
# describe that in GATHERED/outages.json (tests/audit/outages.py), or a lawful error fails the check.
```

## Can it fail?

`test_audit.py` plants eleven defects between the workload and the library, one at a time, and each is caught: a lock let go between
flushes, one lost put, one repeated and one torn accumulate, filled gaps, a refused epoch that was applied, a false death, a long wait, and
a report that is hidden, too short or too long.

To see whether faults really land inside a rank's own same-machine epoch, a copy of the library was built without the logging of an
accumulate's result, which matters only when the engine finishes such an epoch. `jostles` caught it in 3 of 4 seeds, and `massacre` in 1 of 2.

It plants eighteen more under cargo and four under manners, and each is caught by the rule meant for it. Five were also planted in a copy of the system as it then was.
The first and the last were in the streaming copies and the frames sent by reference, which have since been removed, and the fourth showed through that frame memory. None was planted again afterwards.

| Defect in the system | Trial | Caught |
|---|---|---|
| A streaming copy drops its last odd bytes | `cargo-massacre` | 1 of 1 |
| One bit changes in a large frame that is sent again | `cargo-gentle` | 1 of 1 |
| An abandoned unlock files no report | `cargo-unanswered` | 1 of 1 |
| An engine acts on frames without a lease | `cargo-expulsions` | 1 of 2: a woken, expelled rank's get returned bytes of reused frame memory |
| An expelled peer's frames are reused at once, without their 2 s of rest | `cargo-expulsions` | 0 of 2. A machine that slept that long has no lease, so these trials do not reach what the rest guards |

**Two planted defects were caught only most of the time**, and one of them failed CI after it had passed here.

- `lost_but_unreported` was missed in a quarter or more of its runs. That was a blind spot of the checker, not of the test: it inferred a missing report from unexplained bytes, and an epoch that
  had flushed leaves none. It now demands a report for every `LOCK_LOST` after a successful flush, and caught 96 of 96. `lost_after_a_flush` plants just that case.
- Zeros planted in a read landed in a failed read or a flushed one, as timing had it. The checker caught both, but in 10 of 150 runs under another promise than the test expected. They are now two defects, and 400 of 400 runs passed.

One pass proves little about a test that depends on timing, so every other planted defect of these two workloads was then run 150 times (`long_wait` 15 times), with no miss.

The checks of exit statuses have failed only on the replaced host below. Nothing was planted for the others.

## Counts of the first audit

After the fix below, 140 of 140 trials passed, on a shared 32-core host whose load average was 40 or more. They span several commits; the last 93,
which include one whole pass, ran on `48e49f7`.

| | |
|---|---|
| Saved rounds in whole epochs: same machine, remote, own window | 610 million, 4.3 million, 852 million |
| Saved rounds in open epochs: the same three | 21 million, 1.8 million, 20 million |
| Censuses | 40,750 |
| `PROC_FAILED`, `UNREACHABLE`, `LOCK_LOST`, `LOCK_RECLAIMED` | 28,275; 40,609; 68; 897 |
| Rounds cut short by their rank's death | 1,222, of which at least 131 were applied whole at a target on the same machine |
| Reports: failed, unreachable, paused, held too long | 224, 40, 20, 18; 267 had ranges, and 32 were in doubt |
| Longest wait: any trial but the cut pair; the cut pair | 4.48 s; 9.52 s |

## What the first audit found

No lost write, torn element, wrong range or breach of exclusion.

**A cut pair waited 10.3 to 10.5 s.** The stuck stream's timer took the whole 10 s, and noticing the stall and waiting out the lease came on
top. The timer is now 9 s. The `pair` trial's limit went from 10.5 s down to 10 s.

**`LOCK_LOST` for an epoch that is in no report** (`machines`, seed 2). Rank 12 sent a whole epoch, the target applied it, and rank 12's machine froze
before the answer and was expelled. On waking it got `LOCK_LOST`, which says that whatever was applied is in a report. The contract asks both for
that error in an expelled rank's open epochs and for no report of a whole epoch, and an expelled rank cannot ask what happened, so both cannot hold.
`UNREACHABLE` would describe it, but would break the first rule for a rank that unlocks just after waking. The data is safe: survivors see
what they would if the rank had died after its unlock arrived. The behaviour stays and the manual states it. The checker excuses only a rank that
did not survive, on another machine, in a round that ended with its unlock.
That was later fixed, and the excuse removed from both checkers ([unanswered-unlocks.md](unanswered-unlocks.md)).

**The manual gave `PROC_FAILED` for an expelled rank's collectives.** They return `UNREACHABLE`. The page is corrected.

## Mistakes of the audit

- Its own thread started before `MPI_Win_create`, which kept the pages from moving, so the first runs missed that path. The workload now checks which memory it got.
- A "replaced" host at first counted as crashed, since the old kernel closed its sockets once the network healed. They are now destroyed first.
- The first 32-host trial cut a host for up to 6 s under `--expel-after 5` and expected it back. It was rightly expelled, and its records passed. The trial now uses 8 s.

## Tests that had been replaced

| Test | As strict as before? |
|---|---|
| Ensemble: two deaths during recovery | For the answer, yes, and a second death is still required. The exact victims and the event's text are no longer checked. |
| Ensemble: healed partition | No: it healed once the majority saw the silence, perhaps before it regrouped. It waits for the regrouping again. |
| Ensemble: all but one die | No: they now die in a step, and used to die holding locks. |
| Install: expected text | It compares the whole output exactly. The earlier form was never committed. |
| Find and stop, with `--expel-after 5` | The same assertions, but not at the default, under which a frozen machine's processes outlast `tidelock stop` for longer. |
| Contract: cut-off holders may get `UNREACHABLE` | Looser, as the contract allows; the checks of the data are unchanged. Each call may give either class, so rule 15 above covers the repeat. |
| History: an expelled rank's unlock | Looser, for the second finding above. |
| History: the end of a pause | As strict, except for a call that returns just before its rank's waking is logged. |
| Scenario `flush`: memory is measured 4 s later | Looser in time; the limit is the same. |
| Scenario `lifecycle`, with quick expulsion | Looser: it hides that a crash in the first milliseconds counts as silence, which the manual states. Since fixed, and back at the default. |
| Messages: deaths in a stream use a type with a gap | As strict for streams, which dense data within a machine no longer uses. |
| Simulator: an expelled machine must not exit 0 | Looser: this is now required only once it has heard of its expulsion. |

The first audit ended on commit f27502d, where its 13 trials passed.

## What the second audit found

**A lost accumulate** (`crowded-gentle`, seed 2). One addition of 25 million rounds vanished, with no error and no report, while ranks were only stopped for up to 60 ms.
A rank had stopped inside a gate, in a *shared* epoch, with an accumulate's result logged. To finish that epoch the engine granted its lock, and with it those of the shared waiters,
whose parked accumulates ran at once. Only then did it write the logged result, over theirs. The first release has the same code. The first audit's rule 12 could see it, but none of its runs hit it.

`tally` aims at it: a rank naps in a signal handler in the middle of 8 KB accumulates. It lost 4 to 14 additions in 40 naps, in 6 of 6 runs. A copy of the system that finishes such an epoch under an exclusive lock, which is
what the rank had inside the gate, passed 4 of 4 runs of 80 naps. That is the fix, in `95e707b`, and `make test` now runs `tally`.

**A replaced host was not always refused at once** (`wide-lossy` and `cargo-wide-lossy`, seed 1). It called only its parent in the roll call's tree. That machine had crashed, so the replacement waited 60 s and exited with
`the job did not form`, where the manual promises `the job is already running` at once. It served nothing, and both runs' records pass.
Fixed in `c8fb583`: a machine that has heard from no relative for 1 s asks the others in turn.

**One mistake of the checker** (`cargo-wide`, seed 2). It wanted `PROC_FAILED` for every survivor's message to a lost rank. One machine was deaf just as another's `--expel-after` ran out, and so had no majority; the contract then gives `UNREACHABLE`.
That is now allowed if the peer was indeed lost and the rank could not reach a survivor within 1 s of the error. The kept record passes, and was not run again.

**That allowance was wider than the contract**, as a later review found. The contract gives `UNREACHABLE` only on a side without a majority, and only at the time when the peer would have been declared failed.
The rule took one unreachable survivor for the lack of a majority, and did not check that `--expel-after` had run out.
So a message or a sum that needs a lost rank could fail too early, or with the wrong class on the majority's side, and still pass. The counts up to commit `00df3c8` were made under it.
Since `f74f402` the audit logs its cuts and losses in `outages.json`, and the checker requires both conditions (`tests/audit/outages.py`). Without that file it excuses nothing.

## Counts of the second audit

All on 12 cores of one shared host, three trials at a time, in under 5 minutes a pass.

| | Seed 2, on `2a7eee7` | Seed 3, on `a9b9666` with the accumulate's fix |
|---|---|---|
| Trials passed | 27 of 29: the lost accumulate, and the checker's mistake | 30 of 30 |
| Rounds; censuses | 340 million; 18,966 | 330 million; 19,220 |
| Cargo: epochs; messages; sums; forks | 1,206,376; 489,624; 5,972; 3,293 | 1,128,171; 458,507; 4,571; 3,007 |
| Cargo: GB between machines; within one | 168; 95 | 156; 87 |
| Cargo: failed reads that held data; slots read by outcasts | 24; 528 | 23; 540 |
| Cargo: reports; with ranges; in doubt | 77; 44; 15 | 72; 37; 12 |
| Pairs of waiters served in order | 785 | 761 |
| Longest wait: no loss; 1% loss; a cut pair | 3.82 s; 3.61 s; 8.54 s | 3.66 s; 3.62 s; 8.52 s |

With the fix, seven trials of the same-machine and expulsion paths also passed on four seeds each. Sampled for about a second, the engines of `crowded` changed cores 107 times and those of `cargo-crowded` 785 times.
Those of `crowded-gentle` never did, since each machine's ranks share one core there.

## Tests that were changed after the first release

| Test | As strict as before? |
|---|---|
| Audit and history: no excuse for an expelled rank's `LOCK_LOST` | Stricter. |
| Audit: the owner's writes may lie unflagged in a range that is in doubt | Looser than it had to be. It now takes a plain store, and an origin that got `UNREACHABLE` there. |
| History: the report of an abandoned unlock | Nothing that was checked is lost, but such a report is excused from being told and from being retired, even for epochs that began after it was filed. Narrowed in `1e90fbd`: the checks resume once anyone has seen it, or its origin locks again. |
| Simulator: the same report | Narrower: it excuses only epochs that began before the filing. That includes waiters who were granted after it. |
| Simulator: seeds that once failed | Weaker, with no change to the test. The model rank sends new words, so old seeds replay differently: 3309642 passes with its fix taken out. That fix has a unit test; the other seeds were not tried. Since `30d4418`, unit tests and aimed plans guard those fixes ([simulator.md](simulator.md)). |
| Simulator: waits during an abort, and at the end of a lone cut | Stricter: both excuses are gone. |
| Simulator: the engine's own dialling; plans with a length and a rest | As strict. The defaults are the old values. |
| Scenario `lifecycle` | Stricter: the default `--expel-after`, and 25 s in place of 60. |
| The library's exports | As strict: still an exact set, with two more names. |
| Build files without their guards | Stricter: a missing library now fails the build, and no longer drops the tests. |
| Contract, create, Fortran, fuzz, launch, objects, unit | Additions only, apart from rewordings that quiet two warnings. |

## The repeat on `f02b9cf`

After the second audit came its two fixes, one for a hang in `MPI_Abort` (`e098df9`), and the removal of the copying and sending code. So the earlier counts were of a system that does not ship, and every check was run again.
**It all ran on one shared host**, on 24 of its 32 cores and beside a light soak, with stand-in machines and network namespaces. Nothing failed in the table below, so nothing was rerun to pass.

| Check | Result |
|---|---|
| The audit | Seed 1, which had found the replaced host: 30 of 30. A fresh seed, 9104: 30 of 30 |
| Every scenario but the soak, with `--repeats 5` | 1,305 of 1,305 runs, of which 1,200 are `lifecycle`. [fault-runs.md](fault-runs.md#scenarios) has the figures and loads |
| Histories: seeds 9101, 9102, and 9103 with `--network` | 3 of 3, with 33, 26 and 23 faults |
| The four mutations | All caught: no fence in the third history, the split element in the second, the other two in the first |

| The audit, on 12 cores, three trials at a time | Seed 1 | Seed 9104 |
|---|---|---|
| Load average | 24 to 34 | 14 to 22 |
| Rounds; censuses | 338 million; 19,397 | 394 million; 19,055 |
| Cargo: epochs; receives; sums; forks | 1,164,601; 482,077; 6,155; 3,413 | 1,183,403; 486,952; 6,499; 3,149 |
| Cargo: GB between machines; within one | 164; 86 | 160; 86 |
| Cargo: failed reads that held data; slots read by outcasts | 22; 564 | 26; 564 |
| Cargo: reports; with ranges; in doubt | 78; 42; 14 | 75; 48; 11 |
| Pairs of waiters served in order | 766 | 723 |
| Longest wait: no loss; 1% loss; a cut pair | 3.74 s; 3.70 s; 8.52 s | 3.77 s; 3.60 s; 8.51 s |

**One known fault was still in that commit, and is [fixed in `00df3c8`](#the-repeat-on-00df3c8).** The simulator had shown that a clock jump of 150 to 300 ms ended a promise before its lease ([simulator.md](simulator.md)), and the fix that was tried there was not in `f02b9cf`.
`simulator clock-jump --machines 3 --pause 0.26 --seeds 1500` failed seeds 814, 1021 and 1306: an epoch acted after one that began after it had failed. None of the checks above moves a clock, so their passing says nothing about it.

**One figure got worse.** Under a 2 s cut every 2.5 s, `pauses-cut` had no error and no reclaim, but its longest epoch took 10.0 s, where the manual had 5.1 s from an earlier run. The scenario sets no limit on that time.
Three more runs, made to see the spread, gave 7.3, 12.1 and 12.2 s, again with no error. That is as long as before TCP's timeouts were capped ([09-packet-loss.md](09-packet-loss.md)).
The cause was not traced: it may be a regression, or the 5.1 s may have been luck.

## The repeat on `00df3c8`

A link's promise now lasts 1.2 s of running time, which fixes the clock jump. An engine waits out its promise before it gives up on a peer, so the checks that time that wait were repeated.
**It all ran on one shared host**, on 24 of its 32 cores, with stand-in machines and network namespaces. The checks ran side by side, at sampled load averages of 17 to 33. Each ran once, and none failed.

| Check | Result |
|---|---|
| `simulator clock-jump --machines 3 --pause 0.26 --seeds 6000` | 0 failures, with 78,833 `UNREACHABLE` errors. These seeds include the three that failed before |
| The audit, seed 9201 | 30 of 30. Longest wait: 3.83 s without loss, 3.61 s at 1% loss, 8.52 s for a cut pair |
| Histories: seed 9202 with `--network`, and 9203 | 2 of 2, with 31 and 21 faults, and 77,504 and 82,782 epochs |
| Scenarios `partition`, `sleeper` and `restart`, with `--repeats 2` | 17 of 17 runs. The longest call in a partition took 3.63 s |
| Scenarios `queue-freeze`, `flush-freeze` and `lossy`, with `--repeats 2` | 13 of 13 runs. The longest stall of a queue was 4.14 s, in `lossy-queue` |

The nine `partition`, two `restart` and five `lossy` cases run once each, whatever `--repeats` says. Only the simulator moves a clock, so the other rows are no evidence for the fix itself.
The other scenarios, among them `pauses-cut`, and the soak and the mutations were not part of this repeat.

## The repeat on `6dee043`

Since `00df3c8` came the hurried redial, the freeing of long logs, the 200 ms step and the settling of aborts. A checker who wrote none of them ran everything again, on 20 cores of one shared host.
Every run on that engine passed the first time.

| Check | Result |
|---|---|
| The audit, seed 9301, at a load of 32 to 62 | 30 of 30. 350 million rounds and 1,346,959 epochs of cargo, with 89 reports. Longest wait: 3.79 s without loss, 3.61 s at 1% loss, 8.52 s for a cut pair |
| Scenarios with `--repeats 2`; then the memory soak, `default-hold-limit`, `word`, `wrapper` and `large-4096` | 553 of 553, and all the rest. [fault-runs.md](fault-runs.md#scenarios) has the figures |
| Histories: seed 9302, and 9303 with `--network` | 2 of 2 |
| The four mutations | All caught, each in the first history |
| The simulator | 100,000 seeds, and 30,000 with `--fatal-errors` |

The figure that had got worse on `f02b9cf` was [a real fault](14-short-cuts.md). Its fix replaces connections that have frames in flight, so the checker added two trials, `cargo-flapping` and `cargo-flapping-lossy`.
Each makes about 33 cuts of 0.5 to 1.95 s, 0.2 to 0.5 s apart, allows no error, and requires that connections were replaced.

| Engine | Result |
|---|---|
| `6dee043`, seeds 1 to 12 | 24 of 24, over 4.4 million epochs and 928 GB. Longest wait: median 3.0 s, worst 4.12 s |
| The same, in 12 fixed rhythms on 2 to 16 hosts | 12 of 12. Worst 4.20 s, with cuts of only 0.5 s and gaps of 0.2 s |
| `c0f3939`, seeds 1 to 3 | 4 of 6 fail. Seed 3 gave 140 and 150 errors, and waits of 8.5 s. In seed 2 the loaded host had stretched one cut past 2 s |
| Planted: a resent frame has one bit flipped; is applied twice | Caught in 2 of 2; 1 of 1 |

| Changed test | As strict as before? |
|---|---|
| Cargo: a report for a lock lost after a flush | Stricter. Any new report of that origin in that window satisfies it |
| Cargo: the excuse for an unreachable message | Stricter overall. Any logged cut, however short, counts as the lack of a majority for 5 s more |
| Cargo: two defects for zeroed reads | Stricter |
| Simulator: the hold limit and `--expel-after` on the fastest clock | Looser only when clocks have their own rates, as the manual allows. The deciding machine's clock would be narrower |
| The lease's unit test; the clock-rate test; the dialler's unit tests | Stricter |
| Contract cases outside pytest, and with dated steps; the simulator's dials | As strict |

**What it found in the tests.** The soak checked no data, and no sum had completed at 4,096 ranks, since the first death came too soon. `soak-data` and `large-*-windows` now cover both; the second
caught a planted report whose offsets wrapped at 128 MiB. The simulator's tests in `make test` pass with the hurried redial turned off, and with the 300 ms step put back. Unit tests guard both, and a scenario guards the first.

`large-4096-queue-freeze` stalled for 3.52 s here. On `c0f3939`, on a host that other tests were overloading, its first grant came after 3.96 s and its stall was 4.98 s.

## Three more repeats

Tests written for the uncovered promises found [a wrong exit status](start-and-end.md#a-missed-abort-must-not-look-like-a-crash), and its fix led to others. After each round a new checker, who had written none of it, repeated the checks on one shared host and added trials of their own.
None saw a wrong answer or a lost write.

| | `4f03580` | `d6a8ef6` | `0a406c7` |
|---|---|---|---|
| The audit, with seeds 9401, 9501 and 9601 | 32 of 32 | 32 of 32 | 32 of 32 |
| Its longest wait, but for a cut pair's 8.52 s | 4.07 s | 3.81 s | 4.17 s |
| Histories | 2 of 2 | 2 of 2 | 2 of 2 |
| Scenarios | 294 of 294 | 294 of 294 | **293 of 294** |
| `large-4096-cargo`: longest wait | 3.52 s | Not run | 3.57 s |
| Simulator: failed seeds | 0 of 150,000 | 1 of 250,000 | 0 of 150,000 |
| Found, and since fixed | [A late suspicion](failure-detector.md#a-jump-that-comes-late); a wrapper's lost grace | The same suspicion by another road; [crossed dials](14-short-cuts.md) | |

The soaks last ran on the engine of `6dee043`, and the mutations on `4f03580`. The simulator's new date for an abandoned unlock's report (`1ff2a87`) was judged looser, and justified: the origin's error was already held to the same window.
Its dismissed ranks (`7a848a4`) end at once, so the calls of real ranks that catch `SIGTERM` are no longer simulated; in eight real trials the longest took 3.48 s.

**One failure of `flapping`**, with cuts of 2 s and gaps of 0.4 s, at a load of about 104 beside a job of 1,000 machines. A host was silent for about 4 s, so calls failed and a lock was reclaimed; every epoch was counted.
Either the host stretched a cut or the engines missed a gap. The scenario did not record how long its cuts lasted, and now prints that. To look for a regression I ran it on `6dee043` and `0a406c7` side by side,
nine times each, with gaps of 0.4 and 0.2 s. All passed, with the same waits, but the load reached only 45. That does not clear it.

**Its likely cause, found later: the harness stretched a cut.** The record of that run is gone, so I tested each suspect by itself, on the engine of `b46cdb6`.

| Suspect | Test | Result |
|---|---|---|
| Running engines miss a gap | `simulator flapping --machines 4`, 3,000 cuts for each gap (on the later protocol code, whose detector is the same) | No suspicion with gaps of 0.4, 0.3 or 0.2 s; 414 with 0.1 s |
| Load stalls the engines, or the harness | Four hosts under `load`, at a load of 96 | Heartbeats at most 0.11 s apart; `heal()` took at most 0.21 s |
| The job of 1,000 machines does | The same, while one starts and ends | Heartbeats at most 0.36 s apart; **`heal()` took 1.66 s** |

`heal()` starts a process for each host, in its namespace. A cut of 2 s that is stretched by 1.6 s is a silence, and must be reported as one. So it was the neighbour and not the load, which is why the
repeats found nothing. The scenario now cuts at the switch, with a rule that the kernel ends on time.

**Left, and stated in the manual.** A call took 5.17 s when its own machine was frozen for 1.9 s of the wait. Ctrl-C to a `--self` launcher whose engine is stopped ends only that host.
A host that just misses the end of a successful job lists the others as crashed.
