# Last saves, and standing still

**The problem.** A stop or a move treated its save as any offer. It was captured, throttled and sent in the background, while the ranks computed steps that the kill then threw away. A review (by a model) timed a stop of sixteen ranks of 64 MiB on four cores at 6.5 to 9.6 s, against 1.7 to 3.1 s with ranks that slept. A move over a thin link lost 481 steps. And a move judged a whole team by one rank of one machine.

## When may a group stand still?

Making the save block is one line. The hard part is what follows it, since another group may need this one's messages to reach its own next meeting.

| Option | Verdict |
|---|---|
| Stand still at once | It deadlocks a coupled model, whose groups meet at different steps |
| Only if the group is the whole world | A model with an output server never would. And the kill still needs to know of all groups |
| The ranks tell each other | No rank knows which others offer, and a server makes no call in which to say so |
| A flag in the attempt's progress | Those flags only rise, and merge by "or". This needs "and", and a move can be called off |
| **Notes between the world's machines, which are repeated and lapse** | One mechanism for moves, members and stops, and nothing to clean up after a loss |

Just after a group's save, the sum that its machine has heard is old, and still has that group's own debt. Going on would compute a few steps in vain, and print their lines twice. Waiting for a fresh sum takes three notes, or 0.3 s, which 64 coupled groups would pay one after another. So the sum has the lowest and highest hash of the names that are owed, and a group overlooks its own for 2 s.

A wrong guess: that a group may overlook its own name for good. Machines are asked a moment apart, so one can be asked after the save that another caused. It then owes that name, and the rest would wait for it for ever. Hence the 2 s, and the members agree before they stand still. A blocking save that is under way also pays a new debt now, since its rank has computed nothing meanwhile.

`tests/unit/last_saves_test.cpp` runs the real decision, pacers and musters with model ranks, in 500 random worlds with up to 40% of the notes lost. It demands that each move ends, and that each name is saved within two intervals. The whole simulator still has no offers.

## A lock on a mirrored window

A team that stands still with such a lock can keep another from its save. Releasing it would show half-made changes with no report. So a group that holds one computes on, and stands still at a later meeting, or when the job's stop seals it. `MPIX_State_save` no longer stands still at all, which the seal has made needless.

## One copy for the last save

The last save of a stop is wanted on disk, and its second copy would live for seconds. It is now committed with one, by the path that a job of one machine takes, and is copied only if its write fails.

A commit frees the old copies. So this is done only if the old save is on disk. If that is being written, the new one waits, since a name has one write at a time anyway. If the rank's machine has no room, the save starts again in the usual way, which can use other machines' memory.

What this gives up: a machine that is lost between the commit and the sync takes the last save with it. The job names it, and the folder has the one before.

With both changes, from `SIGTERM` to the exit took 2.0, 2.1 and 2.9 s, against 6.1, 10.0 and 11.1 s with 0.6.0. That was sixteen ranks of 64 MiB of random numbers, on four stand-in machines that shared four cores of a busy host, in alternate runs. The two were not timed apart, nor at full size.

## Steps that become slow

Meetings are agreed by count, so after a million quick steps the next could be hours away. [The first design](state.md#which-offers-meet) rejected asking for an earlier one, because a rank that waits in an offer can hold a neighbour that has yet to reach its own.

That objection falls if the neighbour can answer from within any MPI call. The first rank asks for counts, and each member answers wherever it is, and makes no further offer until it has heard the highest. Only then does anybody go to a meeting. The price is a look at the coarse clock in each offer.

A wrong guess: that every waiting rank is in some MPI call. A tester (a model) had one spin on a shared window with plain loads, and the first form hung. The first rank now gives up after as long as has passed since the last meeting, and tries again eight times as much later. Such a program keeps its late meeting.

## A name that has been offered once

It may be offered seldom, or never again, and no call tells which. A stop gave it 3 s from its offer, and so nearly always none. To wait for the whole grace would leave no time to write. To save each name at its first offer would add a save to every task. It now gets 15 s from the stop, which is a guess that fits the default grace.

## One clock for each name

The clock, and the save under way, belonged to a communicator. Both now belong to the name.

- Two names may be saved at once, as they already could on two communicators. Taking turns was tried on paper: a name whose saves outlast the interval still starves a seldom one, unless that blocks.
- A save that finds no memory resets the clock too. Otherwise a job whose saves cannot fit would try them without a break.
- A restore sets the clock to the save's age, so work that keeps being lost comes due. A task that has no save yet gains nothing from that.
