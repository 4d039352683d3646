# Nonblocking collective writes under a window's lock spun for ever

**Found by** a tester (a model).

**How it showed.** With no fault, `MPI_Waitall` for 64 such writes to one file took over 20 s.

**Cause.** A rank has one lock on a file at a time. Each write took it from the one before, which noticed that after two meetings, and took it from the next.

**Fix.** A write does not try for the lock while an earlier call on that file has it. That order is the same at every rank, so the earliest always ends its turn.

| Other way, on paper | Why not |
|---|---|
| A later write skips its turn, and goes on meeting | The meetings grow with the square of the writes |
| A later write waits until the earlier ones have ended | Behind a stopped holder, each would take its own 3 s to fail |

**Cost.** One test of a pointer in each round of every collective.

**Tests.** `files/rival_iwrites`.
