# Which moves paid, at full size

**The problem.** A calm run of [the dense job](dense-storm.md) moved 372 teams, and no team is to be moved to no gain. We expected to delete a rule. So we went through each move in the recorded runs.

## What each move gained

The promise is the busiest machine's load over that of the busiest that was not relieved, just before. Rates are the pod's steps a second. Pods that nothing befell drifted by 5 to 20% meanwhile.

| Run, and second | Machines relieved | Promise | Rate before, and after | Paid |
|---|--:|--:|---|---|
| Calm, 62 | 1 | 1.62 | 390, 840 | Yes |
| Calm, 78 | 2 | 1.30 | 620, 1,100 | Yes |
| Calm, 157 | 1 | 1.34 | 840, 880 | Unclear |
| Calm, 36 | 1 | 1.19 | 690, 700 | No |
| Storm, 42 | 1 | 1.24 | 670, 700 | No |
| Calm, 192, the run's last pod | 13 | 1.8 | 570, 960 | Yes: by arithmetic the run ended 9 s sooner |
| Storm, 249, near the end | 15 | 1.8 | 650, 780 | Little, and it was not the last pod |

So spreading stays, and the least promise is a quarter again (`84461100`). That agrees with the two weak moves on [two pods](spreading-teams.md).
The other 64 teams left a machine that lost 12% of its packets, while the hypervisor took 26 to 41% of it. We had taken it for a busy machine that was named because the others went idle. Most machines that are named at a run's end have no ranks left, and lose 25 to 55% to the hypervisor even so. That moves nobody, and keeps the last teams off them.

## The moves came too late, and in a storm not at all

We replayed the recorded loads through the rule. It fired after 16, 22 and 26 s, where the real moves came after 36, 62 and 78.
In the storm on the same machines, the first row's machine was never relieved, and its pod did 430 steps a second throughout. Relief is worth 6% of the whole job's rate there. The calm run had it for half of its time, so by arithmetic that made about 3 of the storm's lost points. There was also no room from the 45th second to the 106th.

The leader plans only when it has no news waiting, and each machine's load is such news. Reading the cores of 128 ranks takes long enough for one to come. With 18 machines, 21 plans of 96 were skipped, and with 138 that would be seven of eight. The leader now takes its news just before (`3ab7ffcc`), and none of the 96 would have been skipped.
No test has that, since it needs a second thread and many machines.

| Least promise | Moves in the replays of two calm runs in which nothing had been spread: machines, promise, and what the next minute's loads promised |
|---|---|
| 1.15 | 3: 1.19, 1.19. 2: 1.17, 1.10. 3: 1.20, 1.52. 1: 1.37, 1.22 |
| **1.25** | 5: 1.48, 1.29. 4: 1.40, 1.62 |
| 1.33, and 1.4 | The same |

Each row leaves out one machine that health named a little later. A higher threshold takes more machines at once, for a gain that lasts. In a storm only one or two are free, so we took the lowest that sufficed.

On 16 + 2 real machines, the new code moved nothing among even machines. In two other runs it relieved one from which the hypervisor took a quarter to a half. In the calm one, that pod's rate rose by about 40%. These are single runs.

## A host that joined again was named for losing packets

That was no effect of its silence. Eight teams had waited for slots, and all their ranks started on the new machine. Teams on one machine never wait for the network, so 50 ranks were ready at any time, and the engine had 3% of the cores.
We made the same on one pod. The kernel there dropped 46 datagrams in two minutes for a full socket, which was too few for a naming. A job of 138 machines has far more news.

Such a machine is no longer named for loss (`86cdb95b`), since its ranks cannot be waiting for its paths. A larger socket would be the better cure. We did not try it, because every paused machine would then wake to more old heartbeats.

## Left as it is

Teams take 10 to 33 s to save and leave a machine that is stopped nearly always. Leaving without a save would lose about as much.
