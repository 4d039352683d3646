# A shared window was zeroed under a live rank

**Found by** a tester of the system (a model).

**How it showed.** On an expelled machine one rank freed a shared window, and its mate then read zeros from its own segment.

**Cause.** There `MPI_Win_free` cannot wait for the others, and the first rank out gave the whole block's pages back.

**Fix.** A rank whose agreement failed only unmaps the block.

**Cost.** The pages stay until the machine's ranks have ended.

**Tests.** `cases/system/zeroed_shared`.
