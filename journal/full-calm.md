# Why the calm Full job was half idle

**The problem.** [At full size](full-storm.md), the calm job ran at half of the bound, and half of its cores were idle. A faster job also has shorter members, so a strike costs it less.

## What the records showed

A team goes at the pace of its slowest machine, which explains the idle time of the other seven. But the slowest machine of each of the 16 teams was itself idle for 15 to 27% of the time in which its team ran.
That ranks waited for a core for 36% of their time means nothing: four share each core, so three wait while one computes. Spinning was not the cause either, since a rank polls for 200 µs of a step of 450 ms.

## The trial

One team of 256 ran on eight virtual machines of eight cores. [A patch](paths/calm-modes.patch) changed the setting every 16 steps of one run, so that all settings met the same machines. The figures are steps a second in three turns. The third slowed down as it went, and its columns should be read only in pairs. One machine was later seen to lose half of its time to the hypervisor.

| | Bound to one core | Free to move |
|---|--:|--:|
| A meeting at every second step, as before | 1.78, 1.80, 1.59 | 2.14, 2.29, 2.11 |
| At every fourth | 1.90, 1.94, 1.31 | 2.32, 2.13, 1.49 |
| At every sixteenth | 2.02, 2.05, 1.71 | 2.46, 2.64, 1.78 |
| Every second, with time slices of 100 ms | 1.62, 1.86, 1.65 | 2.23, 2.26, 1.72 |
| Every second, with the offer after the strips are sent | 1.98, 1.76, 1.60 | |
| Both of those | 1.80, 1.89, 1.44 | 2.27, 1.93, 1.56 |
| Every second, free within a pair of cores | | 1.96, 1.73, 1.34 |

**Binding cost a fifth of the rate.** Virtual cores differ in speed from moment to moment, and four ranks stayed on the slowest while others were idle. So the team went at the pace of the slowest of 64 cores, and not of eight machines.
**Meetings cost about an eighth.** After one, all ranks wait for strips together, and no core has work. At every fourth step, about half of that should come back. Bound ranks show it, and free ones do not.

**A wrong guess** was that short time slices make a core's ranks finish together, so that no strips travel beside the arithmetic. Long ones gained nothing.

## What was changed

- **A team's ranks may run on any core of their NUMA node,** if there are more than one and fewer than eight to a core, and the job has real hosts (`32ea8b88`). The workers stay bound, one to a core. `--bind-to none` would have left one worker for all.
- **Offers meet two offers later,** as far as that fits into 2 s (`126b34f0`). `tidelock save` promises 2 s and two offers, and steps of over a second meet at every offer as before.

Together they gain **27%**. Whole builds took turns on eight machines, with one member of 64 steps and the same answer: 1.73, 1.76 and 1.78 steps a second became 2.25, 2.15 and 2.31.

A vote that is begun at one offer and read at a later one would gain the other half of the meetings' cost, about 7%. It was not built, since it changes what an offer does when a rank fails.

## What it costs with short steps

The same eight machines ran these in turn, with `taskset` freeing the ranks. The figures are steps a second, with noise and no saves. Answers were not compared.

| Ranks to a core; tile; teams | Bound | Free |
|---|--:|--:|
| 4; 64; of 16, each on one machine | 3,264, 3,334, 3,440 | 3,079, 3,434, 3,454 |
| 4; 64; of 16, each over eight machines | 1,122, 1,178, 1,183 | 1,315, 936, 1,537 |
| 4; 64; one of 256 | 46.8, 47.3, 50.5 | 50.0, 49.8, 52.5 |
| 4; 200; one of 256 | 15.0, 17.0, 16.0 | 17.4, 16.7, 18.9 |
| 64, on two cores; 64; of 8, over eight machines | 1,149, 1,298, 1,389 | 1,159, 1,430, 1,469 |

So nothing was lost on average. The last row stays bound all the same: its gain is within the drift, and rounds count on a worker's ranks being on its core.
Jobs with one rank to a core, on one host, or without teams are bound as before. They were not measured, and 0.5.0 promised them equal shares.

## What stands in the way

[At full size](full-storm.md#the-second-run), the calm job went from 51 to 59% of the bound, in one run each on other machines. The slowest machine of a team was then idle for 2 to 20%.

The machines differ. By the bare program, the slowest of a team's eight has on average 74% of the mean speed, and tiles are all alike.
