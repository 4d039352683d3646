# Moving teams off the machine that sets their pace

## The problem

A pod goes at the pace of its slowest machine. In [the first table](where-the-time-goes.md), one machine kept a pod working for 166 s after the first had ended, beside ten empty spares.
Teams already left a machine that health names, but that needs it to lose over half of its time. One that loses 45% held its teams up for good.

## What counts as evidence

| Option | Verdict |
|---|---|
| The time accounts: the machine's ranks hardly wait, while their teams' other ranks do | It sees every cause, slower processors too. But with `--team-span` a machine has the same seat of every team, so a model whose rank 0 has more to do looks exactly like a slow machine. Its teams would move to no gain |
| The same, and a team that is no faster after one move never moves again | With equal machines, every such team would still move once |
| A probe that times a fixed loop on each machine | It would tell the two apart. We expect a loop that is bound by latency to miss what a busy twin thread takes, and any other to be noisy. Not built |
| **Time that the machine measurably loses, beyond its neighbours:** to other work or a hypervisor, to a quota, or to stops | Chosen. Health already measures it and gossips it. It cannot mistake uneven work, and it misses slower processors |

The lost time matters only if the ranks would use it. So they must run, or be ready to, on 85% of their cores. Stops always matter, since they hold up the engine too.

## How the others hear of it

The machine could end its attempts and name itself as their suspect. Then the scheduler, the count of free room and the placing of copies would each need to remember suspects.
As a lesser degree of *slow*, it needs none of that: the gossip, the dealing of room, the save before the move and the events all exist. The price is that such a machine is called slow in a job with teams, and good in any other.

## When it pays

- **A third more than is typical.** In the dense job, every pod had a busiest machine with about 28 points more other work than the rest. Its teams would gain only until the next slowest sets the pace, on a spare whose speed nobody knows.
- **Once the lag has cost as much as a move.** Nobody knows how long it will last, so that loses at most twice what foresight would. A move is taken to cost 4 s, which is what a restart of the dense job took on real machines, and 10 s for each GB of state, which is a guess.
- **At least 12 s,** in which a calm second takes back two. Single pauses, however long, then name nobody.
- **Ten minutes of calm before it is good again,** doubling each time. A hypervisor takes time only from a busy machine, so with health's 4 s two such machines would pass their teams back and forth.

## Measured

One team of 16 ran on 16 stand-ins, with steps that sleep 25 ms. From the first second on, one machine was stopped for 45% of every 250 ms. The first two rows ran side by side and the third afterwards, at `7229abad`, on four cores of a host with a load of 100 to 200. All gave the same answer.

| | Three runs, s | Over the first row |
|---|---|--:|
| No machine is slow | 76.0, 74.8, 75.1 | |
| One is, and there is a spare | 81.7, 80.4, 80.9 | **1.08** |
| One is, and there is no room to move to | 116.5, 119.6, 119.4 | 1.57 |

The machine was named 12 s after its stops began, and the team ran elsewhere 2 s later. The target is 1.15. Other work and quotas have unit tests only.

On 16 + 2 real machines, two calm runs and two storms of the dense job moved no team. The hypervisor took up to 23% of a machine there, beside a typical 5 to 7%, and that stays under the rule.

## Not done

- Slower processors, and the end of a run, are left to [spreading](spreading-teams.md).
- Other work on a host that several machines share is seen only in jobs of up to nine, as for health.
- The rule has unit tests and a test on a running job. The simulator's ranks offer no saves, so it does not run there.
