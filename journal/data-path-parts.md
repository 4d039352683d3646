# The data path in parts

**Problem.** `DataPath` was one class over seven files, with 90 methods that could all reach every table and five levels of locks. Later worlds, `MPI_Win_lock_all`'s new records and disk checkpoints each had to edit its header, and each change rebuilt the engine and the simulator.

| Option | Why not, or why |
|---|---|
| Parts that each hold a reference to the whole | Any part could still reach any other, so only the file names would change |
| Parts behind virtual interfaces | Adds indirect calls to each record's way, for seams that no test needs |
| Keep `DataPath`'s methods, as forwarders | No caller changes, but each new feature still edits the class |
| **Plain classes that name the parts they use, and a table of handlers by kind** | Chosen. Constructors are long, but they are the dependency graph. It has two cycles: servers send through the router, and relays hand frames back to the input |

Requests, replies and messages do not go through the handlers' `std::function`s. They pay one lookup that misses, in place of five comparisons.

**One level of locks fewer.** The table of links was locked across each link's own lock while a machine was given up, so that no new link could make a promise meanwhile. Now the links are examined first, and the new link generation is set only if no link has been opened since.
If one has, the next tick tries again. The table's lock is thus a leaf, like those of the log, the relays and the chores.

**How we know that behaviour is the same.** The simulator's fingerprint covers every event of a run. It was equal before and after for seeds 1 to 500, `relays --machines 56 --seeds 3` and `crowd --machines 64 --seconds 2`.
It runs one thread, so it says nothing of the locks: `tests/engine` does. One difference is deliberate: a `Revoke` no longer counts as serving a rank, when a thread decides whether it is idle enough for a checkpoint's slice.
