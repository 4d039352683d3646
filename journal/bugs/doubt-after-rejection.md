# A write that had partly failed could be reported as in doubt

**Found by** a model that read the code.

**How it showed.** In a unit test. A rejection was told in the answer to a request for progress, as long calls and `MPI_Win_flush_local` make. The flush that followed fails at the origin, but after the loss of its machine the report called the bytes "applied in full".

**Cause.** The target looked only at the rejections since its last answer of any kind.

**Fix.** It remembers a rejection until the next flush or unlock.

**Cost.** None.

**Test.** `ServerTest.AFlushThatFailsForAnEarlierRejectionLeavesNothingInDoubt`.
