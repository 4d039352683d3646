# Spreading teams over empty machines

## The problem

In [the first table](where-the-time-goes.md), the large job took 1.55 times its limit, since one machine kept a pod at work while spare and finished machines stood empty. [Moves off a slow machine](moving-teams.md) see only time that is measurably lost. They miss a slower processor, and do nothing at the end of a run.
The questions for real machines were whether idle time predicts a move's gain, what a move costs, and whether the run comes within 1.2 of its limit.

## The design

One rule serves both cases. It asks only how busy each machine of a pod is, and never why. A saturated machine gives **half** of its teams to an empty one, and the pod can then speed up until the next machine is as busy.

| Question | Options | Choice |
|---|---|---|
| All teams or half | All gain only if the empty machine is faster, which nobody knows. In a storm, 124 teams left a machine that lost 68% of its time for one that then lost 63% | Half. That gains unless the other is twice as slow, costs half as much, and leaves as many free slots |
| Who decides | Each machine, from gossiped loads; the teams, in the meetings of their offers; or the leader | The leader. Gossip keeps every item, and a team sees only its own machines. It costs each machine a datagram a second. A lost plan costs nothing, since a move is only a restart |
| Which half | Ranks are bound by their slots, so the upper half would free one core and leave the other full | Every second team, and the same teams for all machines of a pod |
| Going back and forth | Timers; or a rule that makes it impossible | Teams go only to empty machines, and leave none empty |
| When | By the steps that are left, if tasks are as long as those that have ended. Otherwise once waiting has cost as much as the move | The first only after some team is done, since the queue may have more tasks until then |
| Spare machines | Lost ranks would fill the relieved machines up again, and tie pods together | Half of them stay empty until the end. Lost ranks take a relieved machine only in place of a slow one |

## Measured

Two pods of the large job, `--tile 440 --steps 600 --members 16`, on 32 virtual machines of two cores, with or without four spares. The limit is the steps over the bare program's rate on both pods, just before the run.
For a slow processor, the ranks of one machine burned as much time again as each step had taken them. Every run gave the same answer. Each figure is one run, and the code changed between most of them, so only the pairs marked * differ in nothing but the moves. The other pod's end varied from 172 to 199 s for no reason of ours.

| Seconds | Without moves | With moves |
|---|---|---|
| A slow processor, and spares: the whole run | 253, 227 | **186, 199** |
| The end of that machine's pod | 253, 227 | 186, 154 |
| A slow processor, and no spares, so only the end of the run is spread | 253, 227* | **224, 214*** |
| The machines as they came, and spares | 192* | 198, 190* |
| That over the limit | 1.33* | **1.33, 1.29*** |

The runs without moves are the same two in the first three rows. A run of 1,000 steps, in which no move seemed to pay, took 1.30 times its limit. **The target of 1.2 is missed.**

A moved team lost 2 to 6 s of steps, which it made while its save became safe, and stood still for 1 to 3 s. In the first run that was 4 to 8 s. The rule expects 9 s in all.
The two moves among the machines as they came were barely worth making by the rule, and were made after 107 and 122 s. The pod's other machines then became 15 to 25% busier, but the run ended 70 to 90 s later, with no gain that we could measure. The least gain was first 25%, then 15%, and [is 25% again](moves-that-pay.md).

## What the runs corrected

- **Finished machines were hardly used.** A machine's cores are those of its ranks, and its last rank has one. So it seemed too small to take any team. We first blamed cloned machines that share a kernel's name, which they did not.
- The first empty machine that fitted was the slowest of the other pod. Machines now remember how busy they were.
- At the end of the dense job, teams left slow machines 4 to 40 s before their last step, to no gain that we could see. A team on its last task now stays unless it would save half as much again as the move costs. Its earlier moves had gained: from 130 steps a second to 270 and more, and from 45 to 250.
- A hypervisor also takes time when an idle core wakes. Machines that were a quarter idle were named for it, so they must now be busy too.
- A team that restarted went back to its slots on a slow machine, and had to move again.
- With 8.8 GB to a machine, a save is safe after 130 to 290 s. So state beyond the first GB counts three times as much.

We did not let a team give up its save on a machine that is stopped most of the time. In a dense storm such teams left after 9 to 21 s, which is less than they would have lost.

## What stands in the way

- **The pods' own bounds differ,** by 28 against 37 steps a second, and the limit adds them up. The slower pod ran within 1.10 to 1.22 of its own bound. Its machines had no single straggler: their loads fell evenly from 99% to 50%, so two spares gain about 15%. Only swapping machines between busy pods could even that out.
- The teams of a pod end up to 20 s apart, and its machines are not empty before the last has.
- Teams that have cores to themselves are not spread, nor those that lie side by side on different cores of a machine.
- The simulator, whose ranks offer no saves, does not run these moves.
