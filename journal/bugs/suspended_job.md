# Suspended job

Found by a tester of the launcher (a model).

**How it showed.** Suspending a job ended it: under `salloc` after 40 s, or at `fg` if any host had been cut off before. Ctrl-Z to one `--self` launcher got that host expelled. Ranks under `timeout` ran on, and a suspended job whose `mpiexec` was hung up stayed stopped.

**Cause.** The launcher took silence for the end, and a minority's old verdict for a present one. Only the launcher resumed, and only the engine's process group was signalled.

**Fix.** Silence ends nothing: the launcher waits until the job's ports are closed or `srun` has ended. A minority's verdict is void once others report that machine lost, and an ordered stop is not reported as one. Agents resume when the launcher is gone, and signal ranks that left the group. With `--self`, the other agents stop their machines until the first one's engine answers again, since a stopped engine cannot be told to resume.

**Cost, and what is left.** If every host loses power outside Slurm, `mpiexec` waits, and says so, until Ctrl-C. A minority's verdict still ends the wait when the rest are silent; otherwise the loss of two hosts of three would hang `mpiexec`.

**Tests.** Cases `operator/suspended_allocation`, `suspend_after_cut`, `suspend_share`, `suspend_wrapped`, `answers/suspended_orphan`.
