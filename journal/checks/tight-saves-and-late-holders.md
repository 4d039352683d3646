# A second reader on tight saves, absences and late holders

This covers `4528f119`, `9eac2c26`, `d424f575`, `3997c93d`, `b769e33d`, `1955c4c8` and `f950d25e`. All ran on one busy host, and nothing on real machines.

## Found: a saved write was taken back

A holder of a mirrored window is paused with its clock. The others leave it out, save writes, and all crash. It wakes, has proof of the crashes, and serves its old copy.
[Late holders](../late-holders.md) made that possible after 0.3 s. After 4 s in a job with checkpoints, such a machine used to be cut off. But `4528f119` lets it go on alone, and warned only its stores. `absences --mirrors --seed 70161` showed that.

| Option | Verdict |
|---|---|
| Count every copy as lost once most machines crash together | Safe, but the crash of a domain with most machines would lose the window |
| Trust a copy only after an orderly close of the partner's link | A link with unread pings ends in a reset, so plain crashes would lose windows |
| Every machine warns the holder, as when it is set aside | Each wrong guess would cost it a lifeline to every neighbour |
| **The new host alone sends that word, ahead of any proof of its crash** | Chosen, in `a901da02`. No view can do without the host until it has that proof |

| `brief-cut --mirrors --machines 3` | Seeds that lose a write, before | After |
|---|--:|--:|
| `--pause 0.1` | 5 of 100 | 0 of 300 |
| `--pause 4 --saves`, so that it is set aside | 19 of 100 | 0 of 300 |

A test with real processes fails in both forms if the word is ignored. Its first version passed either way: a stopped process finds the view among its datagrams, so the host must be cut off as well.

The fix has two costs.

- If most machines crash within 0.5 s after the word has arrived, the copies count as lost even if they are current. In 300 seeds of the plain `brief-cut`, users found a window lost 261 times, against 215.
- Afterwards only one lifeline of that pair proves the host's crash, until a machine joins.

**Still open:** a second paused machine can pass the proof on ahead of the word. That took 1 of 1,200 seeds with 5 of 11 machines paused, and takes 4 of 100 where it is staged. It has a test that is expected to fail, and a line in the manual.

## Tried without a wrong answer

| Question | How | Result |
|---|---|---|
| Can two drops, or a drop and a crash, leave no copy? | Reading: a commit needs every holder, and at least two. Three runs of the example on 8 stand-ins, each with 25 or 26 pauses of holders, one or two at a time, and 3 crashes | The calm run's answer. A drop and two crashes before the next copy is made do lose the window |
| Does it flap? | The same runs, at a load of about 100 | 7 placements in each, and 1 in the calm run. Slow answers make a holder more patient, so the 0.3 s hold only for the first pauses |
| Stale restores beside absences | New seeds: `team-silences` 600, `lone-silences` 200, `team-joins` 200, `teams` 650, `joins` 600, `worlds` 800, `absences` 1,900. Another 950 with teams, one silence that ends, and two or more crashes in it | None |
| Does a save outlive a machine while room is cleared? | 6,400 seeds of the stores' simulated job, with five saves each. Each meets a crash, silence, expulsion or absence, under random limits of memory, some with domains or a folder | 24,884 saves, 65 refused for memory, none lost or hung. A short form is now a unit test |
| The code for noisy numbers | Reading | Its bounds hold, and pieces are decoded before they are written, so folders are unchanged |
| Saves near a task's end | The example, about 2 s before the end of its second member: `tidelock save`, `SIGTERM`, a drain, and `--checkpoint-every 1` | Each saved, and gave the same answer. The pacer answers those before it weighs the task's end |
| Late drops | Reading, and the queues' tests | Nothing |

## Other failures of new seeds

These lose nothing that was saved, and `6e2ad70e` has all three. None is fixed. Each has a line in the manual, and a test in `tests/simulator/test_rare_stories.py` that is expected to fail.
A seed stops failing when timing changes, so the tests use `--story`, which keeps one seed's faults and varies the rest.

| Failure | Seeds | At `6e2ad70e` | Cause |
|---|---|---|---|
| Machines join while others are paused, and all who know both crash. The two groups are cut off, even where together they are a majority | `team-silences` 70349 and 70378, and 71128 with `--mirrors` | All three fail, with the scenario copied in | A machine ignores those that it has not heard of, as [joining](../joining.md) says. A fix must let it take views from a stranger, and keep that entry's proof |
| A machine that cannot send has not noticed the silence after 3.8 s | `teams --saves` 70291 | That seed fails too. With `--mirrors`, 2 of 3,000 seeds do, against 4 at `708474b4` | In the three seeds traced, it took its own backlog for a full path, which adds 0.6 s |
| A call waits for over 5 s after a pause, for a machine that has cut its own off | `worlds --saves --mirrors --story 70570` | 2 of 200 seeds fail, against 8 or more at `708474b4` | Not traced, nor why it may have become more frequent |

The same sweeps met four more failures, which have no test. All are of `teams --saves`, and all but the last with `--mirrors`.

- At `708474b4`, a checkpoint call takes over 2 s in seeds 70585 and 70738. The calls do end. Those seeds have calls of 2.6 and 5.1 s at `6e2ad70e` too, where the check passes. The second loses 1% of its packets.
- Only at `6e2ad70e`, a return is not seen in 71047, and a machine is cut off too soon in 70677.

## Not checked

Real limits of memory, the clearing of room under the whole engine's simulator, drops of queues beside machines that join, the sanitizers, and `f5fc014d` beyond 1,100 of the seeds above.
