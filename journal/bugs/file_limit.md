# A lowered ulimit -f killed a rank that wrote no file

**Found by** a tester of the system (a model).

**How it showed.** `SIGXFSZ` in `MPI_Win_create` and `MPI_Comm_free`.

**Cause.** Both wrote to the arena's file, at offsets far past the rank's own limit.

**Fix.** The first went with [page moves](page_moves.md). A rank now leaves a board by a store to its mapping. One that could not map the board writes only if its limit allows.

**Cost.** In that last case the board stays until the job ends.

**Tests.** `cases/system/file_limit`, in both forms.
