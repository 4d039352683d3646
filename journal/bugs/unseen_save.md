# `tidelock status` showed ranks that were stuck in a save as running

Found by a tester of the operator's tools (a model).

**How it showed.** Ranks waited in `MPIX_Win_checkpoint` for a silent machine. No long wait was listed, and `tidelock_stall_seconds` was 0.

**Cause.** The wait for a vault posted no notice.

**Fix.** It posts one, as a collective. The rank does not know which machine its vault waits for, so it names none.

**Tests.** `recovery/unseen_save`.
