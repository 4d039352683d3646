# Under `ulimit -d`, a save aborted the engine

**Found by** a tester (a model).

**How it showed.** The engine died of an uncaught `bad_alloc`, where the save should have given `MPI_ERR_NO_MEM`.

**Cause.** Copies left room under every limit but this one.

**Fix.** They leave 32 MiB of it too.

**Cost.** One more system call for each 8 MiB of new copies.

**Test.** `checkpoints/data_limit`. It tries eleven limits, of which four failed without the fix.
