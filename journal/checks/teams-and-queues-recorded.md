# Teams, State, mirrored windows and queues, recorded under faults

The list of promises, the rules and the verdicts are model-labelled. Their author wrote none of the product's code.

**In 44 runs with 1,001 faults, no confirmed write or result was lost, no restore was wrong, and no task was stranded.** One run failed, on a bound that is not built for jobs without teams.

## Method

`tests/churn/taker.cpp` works through a queue, saves and restores each task's state, and uses two mirrored windows between steps. It writes a line before and after each call, with one `write` each.
`takers.py` runs it once calmly, and then in one to three jobs on one checkpoint folder, which end by `SIGTERM`, by `SIGKILL` of every process, or by themselves. There are 12 ranks on 6 machines, in teams of 1 to 4.
A round has one to three faults. The first is aimed at a recorded save, restore, take, result, open epoch or the last task, and the others at the takeover, restart or restore that follows. Lost machines are replaced between rounds.

```sh
cd tests && python3 -m churn.run teams teams-on-hosts lone-takers --seed 70 --seeds 2 --keep
python3 -m churn.forgeries FOLDER...
```

A seed fixes the shape and the draws, but not the timing. The host was overloaded throughout, with up to seven runs on four cores.

| Commit, installed | Seeds | Runs |
|---|---|---|
| b8d5f097 | 20, 21 | 4 |
| 47a25557 | 30 to 33 | 8 |
| 5582c195 | 40 to 43 | 8 |
| a0f2274c | 50, 51 | 6 |
| d9f48cdd | 60 to 66 | 14 |
| cf7e4c8c | 70, 71 | 4 |

21 runs had teams on stand-ins, 21 had teams in network namespaces (with three failure domains for even seeds), and 2 had no teams. Drains, cuts of a pair and resets came in from seed 40.

The faults were 293 crashes, 130 freezes, 104 silences, 53 cuts, 37 one-way cuts, 7 cuts of a pair, 23 spells of reset connections, 27 drains, 166 kills and 161 pauses of a rank.
169 rounds had two machine faults. 22 jobs ended by `SIGTERM` and 21 by `SIGKILL`. There were 192 events of expulsion and 2,953 of a window's placement.

## Promises

Counts for queues, State and sums include the calm runs, and count each rank's call.

| Promise | Checked | Verdict |
|---|---|---|
| **Mirrored windows** | | |
| A read has each confirmed write once, and nothing else | 94,070 | held |
| Never two holders | 94,070 | held |
| No ticket is drawn twice, and tickets follow real time | 562,479 | held |
| No draw is applied twice (gaps against draws in doubt, by job) | 87 | held |
| A report has exactly the unconfirmed writes that were applied | 112, of which 78 had ranges | held |
| No confirmed write is given as safe to undo | 94,068 | held |
| A lost holder leaves a report with its number in the job | 91 | held |
| Only a rank of a struck team gets an error | 120 | held |
| It starts as zeros | 44 | held |
| An image is of one instant, and has all up to a sync or the job's end | 43 | held |
| After one fault, others' calls wait at most 5 s (crash, kill, pause) | 1,047 | held |
| After one silence, at most 6 s | 1,066 | held |
| **State** | | |
| A restore gives a whole save, or changes nothing | 118,598 | held |
| All ranks restore one save | 65,937 | held |
| It gives what was offered, and never a former taker's late save | 28,147, of which 1,799 were another taker's | held |
| It is no older than the last confirmed save | 26,757, of which 143 were owed by a former job | held |
| A save that two losses took is reported | 1 | held |
| A save after the result is discarded | 17,693 | held |
| One fault delays others' saves and restores at most 5 s | 907 | held with teams, **broken without** |
| **Queues** | | |
| All ranks get one task | 56,721 | held |
| A task has one taker whose calls work | 101,253 | held |
| A task that is done is not handed out | 102,337 | held |
| A taker gets its undone task again | 24,902 | held |
| A team's next attempt gets its task | 700 | held |
| The first result counts, is whole, and stays | 147,482 | held |
| A result is never lost | 147,036 | held |
| The last task finds all results | 42,661 | held |
| Status 0 means that the last task counts | 88 | held |
| Without teams, a take waits for the last task | 45 | held |
| **Teams and sums** | | |
| The same bits as in a calm run | 91,639 | held |
| A former attempt's calls are fenced | 937 | held |
| Only a team that was struck for over 2 s starts again | 954 | held |
| Only a machine that was struck for over 2 s is lost | 628 | held |
| A lone silent machine or domain is expelled after 3.9 to 5.5 s | 13 | held |
| The status is 0 at the end | 88 | held |
| After `SIGTERM` it is 75, or 143 where each host has its own `mpiexec` | 22 | held |

The bounds count only calls that took over 50 ms and met a fault.

## Finds

1. **Open.** Without teams, a silent machine holds up the saves of ranks elsewhere until it returns or is expelled: 6.6 s in a silence of 6.5 s (9b754a13), and 8.5 s in a freeze (a0f2274c). The specification says 5 s in any job, and the manual does not. `lone-takers` fails on this at times, as it did with seed 50.
2. **Mended in 33fbfe9f.** After `SIGTERM` to every host's own `mpiexec`, the hosts idled for 28 s. Run again, that took 1 s.
3. **Mended in 67121e64, and not run again.** `restarted` charged a whole attempt as lost (106 steps, for at most a few) when a team had finished tasks and its new one had no save.
4. **Harmless.** A task can come out of order, after all new ones. It was seen in a job with faults, and after a `SIGKILL` of the job for a task that had a save on disk. That fits the design's repair of a ticket that was drawn and not claimed, but the manual's order has no such exception.
5. **Harmless.** With a folder, a restore straight after `MPIX_Queue_done` can give an older save from the disk, which is dropped only later.

## The checker can fail

`forgeries.py` changes a sound record in 19 ways, such as a lost epoch, a report that is a word short, a second result that wins, or a former taker that goes on. Each broke the promise that it should, on the runs `teams` 30 and 20.
Two needed the second run: `slow_takeover` and `former_taker_goes_on`. Why the first missed them was not looked into. No defect was planted in the product itself.

Sixteen earlier runs, which are not counted above and of which some were cut short, served to correct the driver and four rules:

- One rank's `done` was taken for the whole team's, which made a sound restore look late.
- A restore after `done` may find the disk's save (find 5). It may still never give the late save.
- A bound now runs from when a cut is complete. Making one took 0.6 s once, and gave 5.3 s with teams.
- Hosts with their own `mpiexec` exit with 143 after `SIGTERM`, as the manual has it.

## Not checked

- The loss of all copies of a window or queue, of a majority, or of the job's one `mpiexec`. So also the statuses 1, 124 and 137, and 75 for other reasons.
- The 5 s and 6 s bounds when faults overlap. 55 of 12,363 such calls took over 6 s, and none over 20 s.
- That a report outlives a next holder that dies, and that a retired one never returns. The rules exist, but no run met them.
- That an undone task comes before a new one, apart from a taker's own.
- Whether early expulsion waits for a pending repair, and in which domains the copies lie. Any round with two machine faults excuses a lost save that is reported.
- Drops, names that serve again, growing windows, windows over 1 MiB, raised `tasks`, `MPIX_State_read`, `--checkpoint-keep`, `--restore-before`, `tidelock save`, `--timeout`, `MPIX_Comm_evict` and slow machines.
- Full or damaged disks, a power cut under the folder, scarce memory, ensembles' members, Fortran and Python, sanitized builds, real machines, and more than 12 ranks.

There is no pytest entry, since a run takes minutes.

## Repeated after the last fixes

`teams` and `teams-on-hosts` passed with the seeds 901 and 902 on `6682819a`, which has the mends to dropped queues, to repairs across domains and to saves of several names.
