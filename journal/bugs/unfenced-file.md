# A rank that had lost its lock, or been expelled, still changed files

Found by a tester of the clients (a model).

**How it showed.** A holder woke after its lock was reclaimed, and wrote over the next holder's synced record. An expelled rank that had been told took a record with `MPI_File_read_shared`, which the survivors then skipped.

**Cause.** Only writes checked anything, and only for an expulsion.

**Fix.** Writes, resizes, deletions and moves of the shared pointer share one check. It confirms each exclusive lock with its target, in the gate or by a round trip, and refuses while such an epoch has failed. [Shared locks](file-shared-holder.md) were left out at first.
A wait or a pause after the check is [a bug of its own](file-check-before-wait.md).

**Other ways.** Looking only at news already heard costs nothing, but a rank that wakes with its machine has heard none.

**Cost.** A round trip for each file write under an exclusive lock on another machine. A program that writes a file after such a lock has failed must unlock first, even if the two are unrelated.

**Tests.** `clients/unfenced_file`, `clients/expelled_pointer`; `no_file_changes_under_a_failed_lock` in `tests/files/overwrites.cpp`.
