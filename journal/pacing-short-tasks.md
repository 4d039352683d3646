# Pacing the saves of short tasks

**The problem.** [The dense storm](dense-storm.md) lost 12 points to saves and to steps computed again, where arithmetic promised under 7. A save's pause was 0.3 s, and we guessed its whole cost at 1.5 to 2 s. So the pacer seemed to save far too often.
The questions for one pod were what a save costs, and which of the pacer's measurements shows that.

**In short:** a save costs 1.3 s, the pacer already measures most of that, and no rule for the interval can gain more than a point.

## What a save costs

The dense job ran calm on 16 + 2 virtual machines of two cores. A patch switched saves on and off by the clock, so that the machines' drift cancels. Each machine's time was then fitted to its steps and saves, in about 35 stretches. Each column is one run of about 220 s, without its first saves. Ranges are over the machines.

| | On for 12 s of 24 | On for 8 s of 16, for a third of the teams |
|---|--:|--:|
| Saves | 969 | 551 |
| **What a save costs, in seconds of one team** | **1.2 to 1.6** | **0.9 to 1.7** |
| The `pause` of its event, which is the longest capture, s | 0.40 | 0.29 |
| The pause that a rank measures for the pacer, with the turn and the agreement, s | 0.95 | 0.76 |
| The engine's work afterwards, ms | 3 | 7 |
| By how much the team's own steps were slowed, s | 0.17 | 0.01 |
| A machine's engine, for one rank's save, ms | 6.4 to 8.5 | 4 to 11 |
| All of its work, with the tunnel and the hypervisor, ms | 11 to 28 | Too noisy |

A step costs the machine 1.5 ms, so a save is worth about 11 steps. With 64 ranks to a core, other teams pay nearly all of that. The rank's pause is near it only because each of its rounds also waits for the whole crowd.
A profile of the engine showed no part of a save above 3% of its time. A job's very first saves cost 3.5 s each, by the dip in a calm run at full size. We put that down to fresh pages.

**The wrong guess** came from taking the event's pause for the pacer's. In the storm with a loss every 15 s, the median intervals were 17 to 25 s, where the best is 18.

## What other rules would gain

These figures are from a model, and no rule was run against another on machines. It follows 20,000 single teams through the storms' plans, eight neighbours included. A save costs 1.3 s and is safe a second later. A restart takes 4 s, and a restore 3 s more. It has no slow machine, and nothing slows the other teams.

| Goodput, in %, at a loss each minute and one every 15 s | Tasks of 20 s | Of 63 s | Of 200 s |
|---|--:|--:|--:|
| No saves | 96.8, 88.0 | 91.6, 70.9 | 76.7, 44.2 |
| The rule of the first full-size storms | 95.6, 85.3 | 91.5, 79.7 | 90.3, 78.5 |
| With [no save just before a task's end](full-saves.md) | 96.7, 87.1 | 91.8, 79.9 | 90.4, 78.5 |
| **And machines that are lost together count as one wider loss** | 96.8, 87.6 | 92.0, 80.0 | 90.6, 78.2 |
| And a machine that joins knows the job's age | 96.7, 87.5 | 92.0, 80.0 | 90.6, 78.4 |
| And a task is cut into equal parts, also in a new attempt | 96.8, 87.7 | 92.3, 80.5 | 90.7, 78.4 |
| And the rate of losses is known from the start | 96.7, 87.2 | 92.6, 81.0 | 91.0, 79.3 |
| The bold rule, with saves that cost half | 96.8, 87.7 | 93.3, 82.6 | 92.3, 81.4 |

Halving the minute that is added to the job's age, or leaving out the spread of first intervals, changes at most 0.2.

Only the bold row was built (`6c3fdc35`). Eight neighbours had counted as eight strikes of every team, and the storm's intervals then fell to 22 s, where 36 is best. Now *k* machines of *n* strike a group on *m* with a chance of (*k* + *m* − 1)/*n*. That matters more elsewhere: a quarter of 1,000 machines had counted as 250 strikes of a job that spans them all.
Equal parts would need the engines to remember a queue's last step, for 0.3 to 0.5 points.

## What stands in the way

Even a rule that knew the rate of losses would lose 7.4 and 19 points, so the targets leave 2.6 and 6 for all that the model leaves out. Only cheaper saves and restarts can widen that.
