# Under `ulimit -f`, only a shared window's leader reused its room

**Found by** a tester of the epochs (a model).

**How it showed.** With one shared window of a fifth of the limit at a time, the third failed with `MPI_ERR_NO_MEM` if each had another rank 0.

**Cause.** The [list of freed room](file_limit_reuse.md) is private to the rank that reserved it.

A tester (a model) showed that a plain ensemble meets it too: with 1 GiB, 30 of 40 members were done that each made and freed a window of 16 MiB.

**Fix.** The machine's ranks share one list. Each stretch is one atomic word, so nobody waits for a stopped rank, and a dead one loses only what it had in hand.

**A first fix** let another rank of the window lend its room. Room that a process outside the window held, or a dead one, stayed out of reach. Lending has been deleted.

**Cost.** Only under such a limit: each allocation reads the list's 64 KiB. It was not timed.

**Tests.** `windows/file_limit_leaders` and `windows/members_freed_windows`.
