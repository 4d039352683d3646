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

## Again at full size

These are all moves of four runs at `652e6de3`: calm, a loss each minute, one every 15 s, and calm again. Rates are the pod's, in the 16 s before the saves and from 14 to 34 s after the first team left. The last column is the other pods' median change.

| Run, and second | Machines relieved | Teams | Rate before, and after | Others |
|---|--:|--:|---|--:|
| First calm, 26 | 4 | 64 | 717, 1,080 | +6% |
| First calm, 32 | 1 | 64 | 423, 749 | −3% |
| Each minute, 25 | 3 | 64 | 643, 1,117 | −11% |
| Each minute, 135 | 2 | 64 | 718, 869 | −16% |
| Each minute, 227 | 3 | 64 | **843, 848** | +8% |
| Each minute, 267, the same pod | 1 | 64 | 827, 1,107 | −5% |
| Every 15 s, 24 | 2 | 64 | 760, 940 | −17% |
| Every 15 s, 27 | 3 | 64 | 802, 920 | −14% |
| Second calm, 20 | 1 | 64 | 779, 917 | +3% |
| Second calm, 22 | 3 | 64 | 603, 953 | +3% |
| Second calm, 143 | 3 | 64 | **800, 757** | −17% |
| Second calm, 144 | 2 | 64 | 704, 844 | −20% |
| *After the first teams were done* | | | | |
| Every 15 s, 212 | 3 | 64 | 645 before a loss, 802 | |
| First calm, 161 | 3 | 64 | **620, 666** | |
| First calm, 191 | Nearly all | 86 | **The pod ended no sooner** | |
| Each minute, 540 | Nearly all | 44 | **2 s sooner, and was not the last** | |
| Second calm, 187 | Nearly all | 67 | **No sooner** | |
| Second calm, 183, named for losing 16% of its packets | 1 | 59 | **No sooner** | |

An end is compared with the steps that were left, at the rate before. The storms also moved 128 and 8 teams off the machine that had been slowed, which more than doubled their pods' rates.

**Ten of the first twelve moves gained 15 to 77%.** A run's first now comes after 20 to 26 s, and in storms too. After one of the other two, another machine became the straggler. The second came as the whole job slowed.

**Most moves at the end gained next to nothing.** With 64 ranks to a core, the pod's mean rate over a move's first 20 s is about what it was before, and each moved team repeats 7 to 29 steps. The rule had expected 6 s in all. Where the end is known, it now adds 0.1 s for each rank that shares a core (`8f57f52f`), so the dense job needs about 40 s left.
We expect that to leave out these five spreadings, and the late ones of the first table. That gives up two which gained about 9 s. The large job's cost rises by under 0.5 s. Only a unit test has checked the change.

## Left as it is

- **A move can still gain nothing,** since nobody knows which machine the hypervisor will hold up next.
- **A machine that is named for its network counts as losing all of its time,** so its last teams leave with 9 s to go. That gained nothing that showed, twice. Both machines were losing 26 to 61% to the hypervisor.
- **Two to eleven machines that nobody slowed are named in a run,** nearly all at its end. Of 25 named for other work, 24 had no ranks then, and the hypervisor was taking 29 to 59% of each. Spares that never had ranks are among them. We do not know why idle machines lose that much. One more was named for a thin link. None of those moved a team.
- Teams take 10 to 33 s to save and leave a machine that is stopped nearly always. Leaving without a save would lose about as much.
