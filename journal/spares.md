# Spares and replacements

## The problem

`MPIX_Comm_replace` must give every survivor the same communicator, give a spare to one group only,
and use none up when there are too few. `MPIX_Comm_spare` must end when nobody is left to need it.
Any rank may die at any step, and no machine may be special.

## Who keeps the list

| Option | Why not |
|---|---|
| The pool's lowest rank | A rank that computes answers nothing, and its silence would stall every replacement for 30 s. |
| The lowest machine's engine | The same stall, and a list to rebuild when it dies. |
| Nobody (chosen) | A wait is one item of news, which travels with the failures. A spare is idle in the library, so it can be its own lock. |

Leaders reserve in the pool's order and queue at each spare. That is ordered locking: no deadlock, and
two groups that each need both of two spares cannot both fail. The price is that rivals are served one
after another, a few round trips each. News costs each machine one item for each call of each rank, like
an allgather. Jobs without spares send none, and that is why a rank's `MPI_Finalize` is announced only
once some spare has been heard of.

The members run their own `Consensus` instances and not the library's series, so that the simulation
runs all of it, and so that a call which gives up for want of a majority can go on unseen.

## What the simulation found

`tests/unit/spares_test.cpp` kills or silences each rank at each step of a schedule, and then runs random
schedules with up to 8 deaths. Both faults below were in my first version, which I believed right.

1. **A new leader waited for itself.** The old leader reserved a spare and died. Its successor planned in
   the same round, and queued at that spare, which was waiting to hear how the round had ended. A leader
   now answers at once that no earlier leader's plan can win.
2. **Half the spares joined.** The leader told one of two spares, and then the whole group died. The other
   released itself, so the first had a communicator with a live rank that would never come. Telling both in
   two phases only moves the gap. Now each spare takes the outcome only from the nearest survivor among the
   spares reserved before it, and from the group only if there is none. A spare that has joined is then always
   found by those after it.

After those, 150,000 random schedules and 20 exhaustive ones pass. The tests keep 3,000 and 3.

Two more were avoided on paper. The consensus is not uniform: a root can decide, tell a spare, and die
before any member hears. So a third round proves that all survivors have the plan before a spare is told.
And "everybody is waiting" can be a stale view, because news has no order: the pool closes by a vote on a
digest of each rank's view.

## A wrong test

A test had each mended group wait as spares at once, and expected `MPI_COMM_NULL`. A slower group took one
of them, which is right: a rank that has finished is a spare. The ensemble has to allow for the same, and so
seats its ranks anew for each round.
