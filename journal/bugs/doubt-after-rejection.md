# A write that had partly failed could be reported as in doubt

**Found by** a model that read the code.

**How it showed.** In a unit test. A rejection was told in the answer to a request for progress, as long calls and `MPI_Win_flush_local` make. The flush that followed fails at the origin, but after the loss of its machine the report called the bytes "applied in full".

**Cause.** The target looked only at the rejections since its last answer of any kind.

**Fix.** A flush says how many rejections its thread has been told of. The target takes it for a possible success only if those are all. A flush after a begun unlock shares the unlock's answer, so it fails for any rejection.

**A wrong fix.** The target first remembered a rejection until the next flush, and took that flush to fail. But it succeeds if the thread has asked `MPIX_Win_target_error`. Its saved bytes were then reported with flags 0, and a repair undid them. A tester of the epochs (a model) found that before the release.

**Cost.** None.

**Tests.** `ServerTest.AFlushThatFailsForAnEarlierRejectionLeavesNothingInDoubt`, `ServerTest.AFlushThatExcusesEveryRejectionMayHaveSaved`, `cases/epochs/saved_after_rejection`.
