# Quiet tools

Found by a tester of the launcher (a model).

**How it showed.** Jobs hung in receives from any rank, or in `MPI_Finalize`, showed no stall, and a crash between two handovers was missing from `--events`.

**Cause.** Waits with nobody named were dropped, and events were kept for the next teller only 5 s.

**Fix.** Open waits are held up by all that do not wait, time in `MPI_Finalize` counts, ended ranks show as such, and losses are kept for good.

**Cost, and what is left.** An idle worker's long receive now counts as a stall.

**Tests.** Cases `operator/quiet_alert`, `untold_crash`.
