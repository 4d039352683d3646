# A job failed for lost output, though every line was shown

Found by a tester of the launcher's fixes (a model). It came with the fix in [full_spool.md](full_spool.md), and was in no release.

**How it showed.** `mpiexec` was stopped for 12 s, and no host could write a spool. It showed every line afterwards, and exited 1.

**Cause.** An agent spooled a copy of what it had already sent, and took the failure of that copy for a loss.

**Fix.** A host that is short of room keeps those records for `mpiexec`, while its host acknowledges them, and until newer output has to be spooled. A real loss is now also remembered after the spool is closed at the job's end.

**What failed.** At first it kept them through a cut too, and dropped them at the end, with status 0. A tester (a model) showed that.

**What is left.** If the room runs out during the stop, a failed copy still fails the job.

**Tests.** `operator/false_spool_loss`, and `late_spool` with `lingers`.
