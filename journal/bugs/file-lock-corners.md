# Four corners of the file locks and the shared pointer

Suspected from the code by a tester (a model), and then reproduced.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rank waited for the stopped rank of the same number in another job, though their bytes did not overlap | The byte that stands for a holder depended only on its rank | It depends on the job's id too, which ranks get in `TIDELOCK_JOB_ID` | `remains/two_jobs_one_file` |
| The shared pointer's file was unlinked at the open, while a rank used it over NFS | Only the rank that unlinks was asked whether it is local | It keeps its name until the close if it is remote to any rank | `remains/served_pointer`, which fakes the file system's type |
| In atomic mode a size was read, or set, in the middle of a write | Neither call took a lock on a local disk | Both lock the whole file | `sizes_are_atomic_too` |
| A thread's claim vanished until its next nap | Another thread's release unlocked every byte of the handle | Claims lie past all that a release unlocks | `a_thread_leaves_anothers_claim_alone` |

**Left as it is.** A read that meets the end of the file moves the pointer by the whole request. As we recall it, that is the standard's formula, and a nonblocking call must move the pointer before it knows more. The manual now says so.
