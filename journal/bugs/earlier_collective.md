# A failed collective failed an earlier, sound one

**Found by** a tester (a model).

**How it showed.** A pending `MPI_Igather`, whose dead member had done its part, failed with a later barrier.

**Cause.** The first failure closed the communicator to all its collectives.

**Fix.** After a member's failure, it is closed only from the failed collective's place in the order. Earlier ones run on, for at most 2 s of waiting. Other errors still end all of them, since nothing else would bound their waits.

**Cost.** None.

**Tests.** `messages/earlier_collective`.
