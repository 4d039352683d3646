# Respawning and spawning in the library

**Problem.** The survivors of a communicator must get one result from a call that starts processes, whoever dies during it. New ranks must never run with a communicator that no
survivor has, and nobody outside the communicator may be involved. [docs/new-ranks.md](../docs/new-ranks.md) has the rules. None of the alternatives below was built unless it says so.

## One asker between two agreements

The first agreement names the failed ranks and a fresh context, which is also the world's token. The lowest survivor asks the engines, sends each new rank the list of members, and waits
for their answers. The second agreement carries its result. If it has died, that agreement has no result, everybody calls its token off, and the same decision begins the next attempt.

The others vote in the second agreement at once, and the asker is the root of its tree. So after the last new rank has answered, only one trip down the tree is left.
A decision can die with the asker's machine, so the token and a third agreement [came later](bugs/asker_decides_alone.md).

| Alternative | Why not |
|---|---|
| The amendment carries the members | Every machine keeps every amendment for ever, and the list of a large communicator is 64 KB |
| Engines report that all new ranks have reached `MPI_Init` | A later world's progress is gossip, where an answer to the asker is one hop |
| New ranks take part in the second agreement | The other survivors learn their numbers only from that agreement |
| Every survivor admits every new rank | 2 million messages for 128 new ranks among 16,384. Instead new ranks ask the next caller if the asker dies |

`MPI_Comm_spawn` may meet a revocation, after which some parents never make the call. It first makes a private duplicate in the way that a window does, which either all survivors have or none.
That costs two more agreements, and from there on it is a respawn with the root as its asker.

## When a rank may end

An engine holds a rank in `MPI_Finalize` only for its own world. A respawned rank is often a world by itself, and so could end at once. But it may hold the only copy of an agreement's decision,
and a rank that has ended in good order never counts as failed, so whoever turned to it would wait for ever.

- **Each world tells the family that it has finalized.** This was built first. A new rank then keeps its slot until the whole first world ends, and 16,384 worlds of one rank would each wake all the others.
- **Each rank asks every rank that it has known.** That is 55 million questions for 5,000 children of 11,000 parents.
- **A last agreement on each communicator.** One that was made during a revocation may exist at only some members. Two ranks can then each wait for the other's vote.
- **A last agreement on each communicator that brought worlds together,** shared by all that is made from it. This is what is there, since those few exist at all survivors or at none.

Its first round shows that all have finished, and its second that all know so. No number of rounds lets the last one survive a death, since the member to ask again may have ended.
So a rank that has the first decision and then sees a new death revokes the agreement, which releases all.

## What the tests found

- **ULFM's programs did not compile.** Six of them define an `MPIX_Comm_replace` with two parameters, and `mpi-ext.h` declares one with three. A macro now renames the former, in C99 and later.
- **One respawn in twenty took 0.55 s, where the others took 15 ms.** `tests/spawning/storm` showed it on three machines. We suspected a missed wake-up, since a rank sleeps for at most 0.5 s.
  But it was the news of a death, which waits until the dead rank's last records are acknowledged. Nothing made a machine acknowledge them once it had acted on them, so the next probe had to, 0.5 s later.
  It now does so at once. In 200 rounds there were 11 such delays before, and none after.

## Measurements

All ran on three cores of one busy host, with stand-in machines.

| Run | Result |
|---|---|
| `storm storm keep=1 rounds=2000`, 6 ranks on 3 machines | 3,675 deaths. The median respawn of each 400 rounds took 16 to 24 ms, with the news of the death, and the longest 93 ms |
| The same with 32 ranks on 32 machines, `rounds=30 within=0.2` | Medians of 24 to 40 ms, and at most 145 ms |
| 512 ranks spawn 1,024 on 48 machines, merge, and respawn every seventh; one run | 1.4 s, 0.11 s and 0.85 s |
| 321 jobs of 12 ranks with random kills, crashes and revocations, also in `MPI_Init`, `MPI_Comm_disconnect` and `MPI_Finalize` | None hung, and the survivors never differed in a result |
| The guide's model for 3,000 steps, with 242 random kills and crashes in 53 jobs | Each gave the fault-free answer |

## What is left

- A rank that outlives all others grows by about 70 bytes of its own for each death, and 130 with the machine's table of ranks. Probably most of the 70 is the context of each freed communicator
  that had a failed member, which it keeps in order to drop late messages.
- One call can replace about 18,000 ranks, which is what a record holds.
