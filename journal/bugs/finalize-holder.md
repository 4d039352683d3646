# A holder that left through MPI_Finalize left no report

**Found by** a tester of the core (a model).

**How it showed.** A holder wrote one of two words and called `exit`, with `MPI_Finalize` as an exit handler, as in mpi4py. The next holder read the torn pair with success.

**Cause.** Finalizing closed open epochs with a release, which drops their ranges as an unlock does. So did `MPI_Win_free` after a failure.

**Fix.** Both now desert an epoch that is exclusive or has unsaved writes, and the target reclaims it as it would a dead holder's.

An unlock that has begun is first waited for. A tester of the fixes (a model) found that its release could overtake a write that the target was holding back.

The report says that the rank has failed, but no `End` fenced it, so its delayed put at another target landed on the redone work. A model found that by reading.
A rank that will leave a report now first waits for its other operations: of every window in `MPI_Finalize`, and of that one in `MPI_Win_free`. An epoch that is still queued is dropped, since a wait for its grant could deadlock.
An `End` would not do: after `MPI_Win_free` the rank lives on.

**Other ways.** Reporting every open epoch would end programs that merely forget `MPI_Win_unlock_all` after their last flush, while other ranks still work. So plain stores under a shared lock that is never released leave no report.

**Cost.** Two new purposes in the protocol's `Sync` record.

**Tests.** `epochs/finalize_holder`, on one machine and on three; `epochs/overtaken_unlock`; `late/reported_deserter`; `ServerTest.AnOriginThatLeavesWaitsForNoGrant`.
