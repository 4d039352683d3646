# A report omitted writes to distant regions of a dynamic window

**Found by** a tester (a model).

**How it showed.** A holder added to 128 words in two regions that lay over 64 TiB apart, and was killed. Its report named none of them. By the same cause, another rank's saved writes lacked `MPIX_RANGE_REWRITTEN`, and the documented rollback destroyed them.

**Cause.** The engine read a gate's log with a tighter bound on strides than the writers had, and skipped what it refused.

**Fix.** Both sides use `wire::is_sane_up_to`. An entry or an interrupted write that still makes no sense can only come from a stray store. It now spoils the target's reports and its holders' accounts, so `MPIX_Win_reclaim_ranges` refuses them.

We first thought of reporting the whole segment with `MPIX_RANGE_DIRECT`. A dynamic window has no segment, so that report would have been empty again.

**Cost.** None that we expect; it was not timed alone.

**Tests.** `epochs/far_regions`, and `GateLog.AnEntryThatMakesNoSenseSpoilsTheReport`.
