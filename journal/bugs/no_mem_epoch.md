# A rank with no memory left its epoch half done

**Found by** a tester (a model).

**How it showed.** A rank had no memory for an early message, so its waits gave `MPI_ERR_NO_MEM`. A lock that failed so was granted all the same, and never released. `MPI_Win_complete` failed without telling its targets, which waited for ever.

**Cause.** The calls cleaned up after MPI's errors, but not after `std::bad_alloc`.

**Fix.** A lock that fails so gives up its place. An unlock, a fence, a start or a completion can be neither undone nor repeated, so the rank ends with a message, and the others learn of a failure. A question to a target, and a flush that waits for another thread's call, no longer leave their traces behind.

**Cost.** Such a rank ends, with its windows, where it once got an error and its peers hung.

**Test.** `cases/epochs/no_mem_epoch`, with `lock` and `complete`.
