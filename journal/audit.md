# An independent audit of the promises

The other checkers were written beside the system and may share its blind spots. `tests/audit` was written from the
brief, the contract and the manual. Its author read the source only after the first findings.

**It has run on one host only**, with stand-in machines and up to 32 network namespaces. The test cluster could not be
started, so the run on 32 real machines is still owed.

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

The audit does **not** check these promises, which rest on the other suites: first come, first served; the 50 ms in which
a request leaves; that an announced lock acts as if it had blocked; that each rank is told only once; that
`MPIX_RANGE_REWRITTEN` is never set needlessly; `MPI_MODE_NOCHECK`; shared and dynamic windows and `MPIX_RANGE_DIRECT`; suspension of
the whole job; the times of expulsion and of an expelled rank's end; failing exit statuses; fence and post/start;
messages, collectives and the ULFM calls other than agreement; launching, the tools and the other languages.

## Method

A record of every call would slow the same-machine path, which runs millions of epochs a second, and would not fit the 1 MB that
can be fetched from a host. So each round is made predictable from the one before, and a rank records a *burst*: the first and the last
thing that it read, ending at once on an error or a surprise. The price is that the middle of a burst is compared by the workload and
not by the checker, and that only the recorded tickets are compared between ranks. The record is a mapped file, so it is current at a kill.

After any error a rank takes a *census* before it writes there again: it records the reports and the window under one exclusive lock, and
repairs. The checker needs no log of faults. A thread in each rank notices the rank's own pauses, which are left out of its waits.
Records may be missing, and clocks may differ by 250 ms.

Every rank has three windows: allocated, created with its pages moved, and created without. Rounds are plain, fetching, strided, 48 KB, shared,
`lock_all` or direct, in whole epochs or between flushes, and most go to a few hot targets.

```sh
PYTHONPATH=tests /usr/bin/python3 -m audit.run     # 13 trials on one host, as root; 2 minutes

# On each real host, with 3 or 4 ranks a host. Strike from 2 s after "ready".
mpiexec -n N --hostfile F --self HOST --key-file K --expel-after 10 \
  build/tests/audit/workload folder=DIR seconds=60 rest=100
PYTHONPATH=tests /usr/bin/python3 -m audit.check GATHERED     # --longest 10 if faults overlap
```

## Can it fail?

`test_audit.py` plants eleven defects between the workload and the library, one at a time, and each is caught: a lock let go between
flushes, one lost put, one repeated and one torn accumulate, filled gaps, a refused epoch that was applied, a false death, a long wait, and
a report that is hidden, too short or too long.

To see whether faults really land inside a rank's own same-machine epoch, a copy of the library was built without the logging of an
accumulate's result, which matters only when the engine finishes such an epoch. `jostles` caught it in 3 of 4 seeds, and `massacre` in 1 of 2.

## Counts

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

## What it found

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

## After the last fix

The last change to the system is commit f27502d. On it, on one host: all 13 audit trials passed (seed 1), as did three fresh histories, every scenario but the soak,
and the test suite with and without sanitizers. The run on real machines is still owed ([10-real-machines.md](10-real-machines.md)).
