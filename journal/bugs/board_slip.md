# One mistaken count spoiled later reductions

**Found by** a tester of messages, and one of restores (a model).

**How it showed.** One rank gave `MPI_Allreduce` a count of zero, or 8 MiB against 4. Later correct calls succeeded, and added one rank's step to another's next.

**Cause.** Posts on a board were matched only by how many came before. A rank that skipped a meeting, or had one more, stayed out of step for ever. Messages carry their collective's number, and so only hang.

**Fix.** Every post and piece names its call, and how many parts a long reduction has. A rank that finds another call gets `MPI_ERR_COUNT`, and the communicator's collectives end at every rank. That covers every collective that uses a board.

Getting back in step was rejected. Meetings could be repeated by whoever is ahead, but the stream could then have two writers at one place.

**Cost.** Up to 40 bytes share a post's cache line, where 48 did.

**Tests.** `cases/messages/board_slip`, `reduce_slip`, `restores/piece_slip`, and `test_steps_that_slip_fail_everywhere`.
