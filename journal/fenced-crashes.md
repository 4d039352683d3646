# Placements that only the dead knew

**Problem.** The survivors of crashes need no majority, so a view is lost if all who knew it crash. A holder that such a view had left out then served its old copy of a mirrored window.
[Two guards](checks/tight-saves-and-late-holders.md) stood against that: a guess from pings and the clock, and a word from the host on a lifeline. A second paused machine could pass the proof on ahead of the word, in 4 of 100 staged seeds.
Reading showed more of the kind. A first open or a drop could be forgotten. An heir never warned a holder that its dead host had left out. And the word was sent by another thread, so a commit could overtake it.

## The choice

| Option | Verdict |
|---|---|
| Count every copy as lost when a minority decides a view | Safe and simple, but the crash of a domain with most machines loses the window |
| A holder trusts its copy only after its own proof of each holder's crash | A holder that it has never heard of may have left it out, and it has lifelines only to neighbours |
| Pass the doubt on with the votes | The doubter can tell of the crash and then die before it votes |
| Reset and dial all connections anew, as a [sponsor](joining.md) does | For a round trip nothing proves the crash, and every first open would have that gap |
| **No machine learns of a host's crash before it has the view under which that host committed** | Chosen, in `0666dffb`. [The design](../docs/internals/mirror-design.md#placements-that-only-the-dead-knew) has the three rules |

Survivors decide without a majority only if they know of every other member's crash. Each such piece of news began at a connection, which proves nothing without the view, and each later teller demands its own last placement. So some survivor has the view, and it is not lost.
Placements that only replace the dead need no fence, since all their old holders that live still have every commit.

`Absence` and its four times are gone. A survivor that was merely out of touch now keeps its window: on three machines, users of `brief-cut` found one lost 1,082 times in 2,000 seeds, against 261 in 300. A fifth of the new seeds begin their outage at the job's start, so the two are not quite alike.

## Wrong guesses

- **That the host's connections were enough.** A survivor that has the view can tell of the crash and die before it passes the view on. Hence the rule for news. No seed of 900 fails without it, so a unit test stages that.
- **That an ignorant survivor could simply be cut off.** Three tests with real processes showed that this ends jobs which used to go on. A last survivor has nobody to mislead, so it takes the crashes and gives up its windows.
- **That one lifeline of a pair would do.** A second reader saw that a paused host has the others' words unread on just that one, so its crash passed for silence. Recorded jobs with real processes met that 8 times in about 200. The other lifeline is now dialled anew, and 5,200 more seeds had no wrong history. One, `joins` 92116, has a call that waits too long, as its story did before.
- The same reader found that the survivor of two machines gave up its windows if one datagram was lost. It has voted for that view, and decides it again.
- **That only the last survivor needs to know of the loss.** A machine that joined it later made a name anew, as zeros, if neither had heard of it. The chronicle now records the loss among the placements, and a welcome replays it there.
  A flag on the welcome would not do: set before the placements or after them, it cannot tell whether a name was found lost before the loss or since. That would take a list of names as well. A unit test stages two joins in a row; no test with real processes does.

## Figures

| `brief-cut --mirrors` | Seeds with a wrong history, if fences are ignored | Now |
|---|--:|--:|
| 3 machines, one cut off or paused | | 0 of 2,000 |
| 3 machines, one paused with its clock | 28 of 300 | 0 of 2,000 |
| The same for 4 s, so that it is set aside | | 0 of 1,000 |
| 2 of 5 paused | 16 of 300 | 0 of 2,000 |
| 3 of 7, of which one then crashes | 3 of 300 | 0 of 2,000 |
| 5 of 11, likewise | | 0 of 1,200 |

Nor had any of 3,800 seeds of `worlds`, `joins`, `absences`, `storm` and the scenarios with teams. Two failed other checks, and their stories did so before too: a late notice of a silence in `absences` 90169, and a slow checkpoint call in `worlds` 91276.

On an idle host of 32 cores, `e73fe83d` and `e9c3fd57` ran in turn, four times each:

| | Before | After |
|---|--:|--:|
| `hot_mirror rate`, 500 origins on 25 machines, thousands a second, in 12 rounds | 187 to 276 | 198 to 274 |
| The longest wait of 200 origins when the host is killed, ms | 10 to 42 | 15 to 40 |
| When it is frozen | 310 to 336 | 298 to 333 |
| `task_queue`, the first takes of 1,024 teams, ms | 52 to 71 | 51 to 73 |

## What stands in the way

- Two or more survivors that all lack the view are cut off, where they used to go on without the window.
- Links that a host had before its fence prove nothing afterwards. So its crash can pass for silence if all its neighbours die with it.
