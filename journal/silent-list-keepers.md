# Lists beside a silent machine, in an old job, and among many names

**Problem.** A stress test by a model found three cliffs in checkpoints' lists.

- A list is committed only when all its holders have it. So one silent machine with no rank held up strangers' saves and restores for 26 to 30 s, and its copies were not made again. A crash 15 s into a silence lost four checkpoints.
- Once a job had replaced twice its machines, every new name took a census: 64 ms, and 5 s at worst, against 2 ms.
- A tick walked all names: 33 ms a save among 72,000.

The aim was one mechanism for lists and mirrored windows, which would replace successors, recorders and the census. **That was not built,** and the known issues about lost lists remain. Only the chosen options below were built.

## The choice

| Option | Why not, or why |
|---|---|
| Fixed shards that commit by majority, and are handed over whole | A shard whose three holders fail takes all its names, even where both copies of every segment live. The census finds those today, and `lost_listers` requires it. So the census and recorders would stay beside the shards. A majority of three also stops at two losses, where a list now outlives all but one holder |
| Shards as mirrored things | The mirrors' `Replica` does not commit by majority either. It needs every holder, and a *view* replaces a silent one. That is the idea worth sharing. The log and snapshots are not, since each commit replaces a list whole |
| Each name commits on two of three, with ballots for its takeover | Every caller and holder would have to follow a term for each name. A lone survivor could not know whether it had been passed over, so losing a large rack would lose the list that the small rack holds |
| Expel the machine early | It kills ranks that `--expel-after` promises to wait for |
| Expel only its stores, and give it fresh ones when it returns | The least code, since every wait ends as it does for a failure. But it throws copies away, so a silence and one crash would lose a checkpoint |
| **A view takes its seat in the lines away, and its copies stay listed** | Chosen. For lists that is an expulsion, which terms already fence |

So lists and windows now share the rule, *all holders commit and a view replaces a silent one*, and share no code but the views.

## Seats

A term counts the dead at the head of a line, so it only rises, and hearsay can carry it. Giving a machine its old place back would lower it. A third number would need bits that a serial does not have, and two stores that each knew one of two changes could not be ordered.
So a seat is lost for good, and the machine returns to a new one, as if it had joined. The news rounds establish it, and names stay evenly spread. The directory keeps the changes, since all machines must number the seats alike.

**One at a time.** An expelled registrar may commit with successors that were expelled with it, which is harmless since its ranks are dead to the job. The ranks of a machine that is aside are not. With only one aside, each of its commits needs a successor that is either told first or inherits the list.

**Not too many in a row.** I thought that enough. Seed 1,151 of the simulator's new scenario then set three machines aside one after another, each before it could hand its lists on, and lost a checkpoint with no crash at all.
A machine is now set aside only if at most one other has been lost since the last [write-off](#writing-failures-off), and an established one is left. That alone made the third of three silences in a row wait, since write-offs take seconds. But a machine that had the only list would be its registrar, and would know. So each heartbeat now says after which loss its sender's lists were last at rest, and a neighbour that heard the latest may ask too.
A machine that falls silent in the same instant as two others are lost is still waited out.

## What else waited

The takeover was the smaller half. Each of these also held a name up, and each has a line in `absences.cpp` or near it:

| Wait | Now |
|---|---|
| A listed copy's settling, before any other call | Skipped. It is settled again on return, and a save that is under way then starts again, since its base may still be merging |
| A drop's doubting and freeing | Skipped |
| An order to write, and the cataloguer | The other copy is written. The cataloguer's line is one of seats too |
| A repair whose source is silent | Given up |
| A call that has a member there | Put back, so that other groups and the repair go ahead |
| A census | It does not wait if no other store has found anything |

The census's proofs rested on the first two waits. A Notice could not replace them, since two of the three proofs hold without the recorders. Instead each order says how many changes of seats its registrar knew of, and a census counts a holding as in doubt if its machine has been aside since.
That gives up a checkpoint whose list and other copy are lost within one silence, before the move is done, which is a known issue. Waiting for the machine would not help, since its word would still not count. A Notice before each passing over would, while most recorders live. Such a holding also no longer makes a name look lost, or every drop during an absence would have.

## What no design can give

Take a machine that is alone in its rack, and two runs. In one, the other rack crashes. In the other, the machine is frozen with its clock, the other rack saves without it, and then crashes. It sees the same in both.
It must restore in the first, and must not in the second. Today's wait for every holder was what ruled the second run out.

| Option | Why not, or why |
|---|---|
| Distrust a list once most machines are lost together | It breaks the promise about failure domains |
| Distrust it if the machine's clock shows a gap | A hypervisor stops the clock, and no other safety here rests on one |
| Write a word on the lifelines, ahead of their close | The machine could go on, without its lists. It needs a way to set oneself aside, and links' closes can overtake the word |
| **Let connections to it end with a reset** | Chosen, as for an expulsion. In the second run it sees no crash, and is cut off |

The price is that run's job, which used to go on, and so a released promise: that all who have not crashed may decide. It cannot hold with the old lists, as the two runs show. The word on the lifelines keeps it without them, and [was built later](overlapping-silences.md#a-silent-machine-that-outlives-the-others).
At first any call made a job ask for absences, even the look-up that opening a mirrored window makes. A test of windows with no checkpoint then met this price by chance. Now only a save, a restore or a copy does.
 Resetting the connections at once would have been simpler, but then the silent machine's own crash could not be proved.
At first I forgot the dials that are made during the absence, which a frozen machine's kernel accepts. The simulator gave stale restores in 7 of 320 seeds, so the second run is no mere argument.

## Writing failures off

A call needs a census only because it may overtake the holders, which report to a new registrar unasked. So a holder now joins no news round until its registrar has answered, which that does only once it has a whole list.
After four calm rounds, every list that can be made again has been, however many machines had failed. Each machine counts those for itself, so there is no new message, and one that joins starts with nothing written off.

My first idea was to write failures off only if fewer than three came between two calm spells. A quick series of replacements would then have left its names suspect for good.

A sync still counts all failures. It asks about a save that left no copy, of which the rounds prove nothing.

## Figures

All are from four cores of a busy host, with `bench/first_saves`, as the median and the slowest of 101 first saves. The released build was not timed beside them, so the figures at the top come from another host.

| | In the new job, ms | Later, ms | Runs |
|---|--:|--:|--:|
| Among 72,000 names, on 3 machines | 0.27, 1.5 | 0.29, 4.5 | 1 |
| After 1,080 replacements among 32 machines of 16 slots | 10, 84 (beside running tests) | 1.6, 5.8 | 1 |

A new job of 32 machines with 128 slots took 0.93 ms, and 210 at worst. Its 1,080 replacements did not finish in the time that I had. Another run among 72,000 names did not finish in 60 s, beside tests on the same cores.
A store that is first needed in an old job still compares the names of all pairs of machines (`Layout::learn_of`), which may show with 128 slots.

In the simulator's `absences`, the longest call of a bystander took 3.7 s. About 4,000 seeds passed on the final rules. On stand-in machines it took 3.6 s.
