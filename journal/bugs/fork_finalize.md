# A forked child that finalized got its parent killed

**Found by** a tester of clients (a model).

**How it showed.** With `atexit(MPI_Finalize)`, a helper that left by `exit` made the engine kill the healthy rank at its next call.

**Cause.** The child shares the rank's mailbox, and wrote to the outbox. The parent then published from its older position, which the engine takes for corruption.

**Fix.** A fork handler marks the child. There `MPI_Finalize` does nothing, `MPI_Finalized` says true, calls that use only the process's own memory work, and the rest give an error that names the cause.

Refusing every call would have been shorter, but workers of Python's `multiprocessing` commonly ask for their parent's rank.

The first list of such calls lacked `MPI_Win_shared_query` and `MPI_Win_sync`, which a child needs to read a shared window. A tester of the fixes (a model) found that.

**Cost.** A child can no longer allocate MPI memory, set a handler or free a communicator.

**Tests.** `cases/local/fork_finalize` and `forked_reader`, and `a_child_can_ask_but_not_communicate` in `tests/create`.
