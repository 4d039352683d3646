# Saving arrays in place

**The problem.** A checkpoint was a copy of one window. A real model's state is hundreds of separate arrays, so it had to keep a packed copy beside them: the ensemble held 2.3 times its state before any copy was made. And the program chose the interval. A fixed 20 s cost the dense job a tenth of its rate.

## How the engine reaches the arrays

| Option | Verdict |
|---|---|
| The rank packs them into a window | One more copy of the state, which is what had to go |
| The rank compresses them into shared memory, and the engine adopts that | It needs no `process_vm_readv`, but it is a second data path, and a paused rank could still write a committed copy |
| **The rank gives a table of runs, and the engine reads through it** | About 70 lines that make scattered memory look like a window. Everything behind that is shared |

The table is built at each save and not at `_protect`, so protecting again is a look-up in a map. The engine copies the table 2,048 runs at a time, so a false count takes no memory.

## Where the labels go

A mismatch must change nothing at any rank, and the message must name the label.

| Option | Verdict |
|---|---|
| A hash of the labels in the list of copies | The replicas, the census and the catalog would all have to carry it, and the folder's format would change. A hash also names no label |
| The library reads the table, agrees, and then restores that edition | Two calls for each restore, and a repair can get in between them |
| **The table leads the segment, and a restore first compares that many bytes** | One more round inside the call that the registrar is already serving. The folder stays at version 1 |

Only on a mismatch does one rank read its saved table, to word the message. `MPIX_State_read` needed such a read anyway. It is the same fetch with a range, and names the edition that its table came from, so that it never mixes two saves.

What this gives up: a window of exactly the segment's size can restore a state, table and all.

## Which offers meet

Ranks drift apart between collective calls, and a save needs them all at one step.

- **Each rank looks at its clock, and asks the others to stop.** A rank that stops at its next offer can hold a neighbour that needs its next halo, and some rank may be past the step already.
- **Agree on the next meeting's count at each meeting.** An offer is then a look-up and a decrement. The stride aims at a second, and grows at most eightfold, because a model's first steps are often quicker than the rest.

The second was built. Its weakness is a model whose steps suddenly get a thousand times slower: the next meeting is then a quarter of an hour away. Counts are kept for each name, and a new name starts from a stride of one, so a slow task does not inherit a quick one's stride.

A rank keeps its call open until a later meeting shows that all have their result. If it left sooner, and the registrar failed, the others would join at the successor and wait for it for ever.

## The interval

It is Young's, √(2 × cost × time between losses). The pacer is in the engine, since only that knows the job's losses, the machine's memory, and its own work on a save.

- **With no loss so far,** one is assumed an hour before the start. A save of 1 s then comes every 85 s at first, which costs 1.2%. Assuming ten minutes would cost 3%.
- **With losses,** the rate is their number over the job's age plus a minute. Keeping the assumed hour was tried on paper: ten minutes into a storm of a loss a minute, the interval would be 2.5 times too long.
- **Only lost machines count.** A job that loses only ranks, as to the kernel's killer, saves too seldom.

## Turns

A group asks for its turn only once a save is due, in a second round. Asking in the meeting's own round failed on paper: near the boundary some ranks are due and others not, so some would save without a reservation. A group never waits for itself, and a refused group computes on, so there is no deadlock between machines.

The first version gave the turn to whoever asked while memory was free. With four groups that saved every offer, one made no save in eight steps. Refused groups now keep their place in a line. A grant uses the place up even if another machine refuses the group, so two machines with opposite lines do not block each other for ever.

## The end by SIGTERM

The job must end as soon as all is on disk, and no one machine knows that.

| Option | Verdict |
|---|---|
| Kill each group once it has saved, and let the ordinary end wait for the writes | Without teams, the first death aborts the groups that have yet to save |
| **Each machine tells the launcher whether it has anything left to write** | If the launcher is gone, the job only waits out its grace |

Two things keep that condition from flickering. No paced save follows the last one, and `MPIX_Queue_take` hands out nothing more, unless the rank has a state that it has yet to save.

Slurm signals the ranks too, so sparing them in the engine is not enough. Ignoring `SIGTERM` outright would make `kill PID` do nothing. So the handler waits up to a second to see whether the job has had it too.

## Two faults found by reading

**A restore as the repair ignored failure domains.** The lost copy went to the restoring rank's store if that was on any other machine, so both copies could lie in one rack and be announced as two. The home must now be among the fittest, like any partner. Nothing is given up, since the next review moved such a copy anyway.

**One debt for each rank.** A rank that offered two names in turn answered `tidelock save` and `SIGTERM` with one of them. The debt is now kept for each name, and a name that is asked for waits for the other's save. The hard part is that no call ends a name.

| Option | Verdict |
|---|---|
| Wait for every name ever offered | A finished spin-up would use up every grace |
| Count the other names' meetings | With slow steps that takes minutes, and a name's first meetings come in a burst |
| **A name lapses when another meets and it is overdue by the pace of both** | A rank that hangs keeps its debts. A name that was just given up costs about 5 s |

Two gaps remained at first. A name that is offered seldom has no pace until its second offer, so `tidelock save` now allows it ten minutes, and names it if it does not come. The end by `SIGTERM` still gives it 3 s, since a finished spin-up looks just the same and would use up the grace. And the end of a task lapsed all of a rank's names. It now lapses only the task's, and the rest only when the rank stands by for the job's end.

## A model from elsewhere

MITgcm's barotropic gyre, with 4 ranks and 3,000 steps, ran as a member on six stand-in machines. It had 11 calls of `_protect`, one `_restore` and one `_offer`, through `mpif.h`. Two machines were killed, and the attempts went on from steps 941 and 1,419. The final `U`, `Eta` and pickup files had the same bytes as a run without losses. That was one run.

The first try gave other numbers, with status 0. It began the loop later but left the model's clock at the start, which the model takes as the sign for its first, special step. A clock is state too.

## What is not built

- **No save waits more than 5 s for a silent machine.** A list is committed only once *all* its successors have it, which is what lets any one of them take over. So a silent registrar or successor holds a call until it returns or is expelled. With teams that is about 4 s. In other jobs it needs lists that commit on a majority. [That was done later](silent-list-keepers.md), in another way.

Two running teams that offered one name restored each other's arrays. [A later entry](who-may-save.md) has the guard.

Kept saves, members' saves on disk and the end without one launcher came [later too](last-saves.md).
