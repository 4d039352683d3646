# A scheduler's signal cut a leftover's output, and the status was 0

**Found by** a tester (a model).

**How it showed.** A rank's script left `gzip` running. `scancel` then killed that, and `mpiexec` exited with 0 and said nothing. It took two machines, or `SIGUSR1`.

**Cause.** Once one machine has reported the job's end, a signal to `mpiexec` no longer changes the status. And an agent noted only the leftovers that it had killed itself.

**Fix.** An agent notes the signals of which leftovers die. If it has had one of those too, or gets it within 250 ms, it fails the job.
A `SIGTERM` from while its ranks still ran does not count. At first it did, and a tester (a model) showed that a script's own `kill` of its monitor then failed the job (`signals/own_monitor_after_term`).

**Not chosen.** To fail the job for any death by a signal would fail a script that kills its monitor as it ends, whenever the monitor is slow to die. To fail it for any signal would blame a leftover that ignores a warning.

**Cost, and what is left.** A job ends 250 ms later if a leftover dies of a signal that only it got.
Leftovers that die while other ranks still run are not judged, since a monitor that died long before its script is adopted then too. `signals/leftover_dies_early` shows that, and is expected to fail.

**Open at the time.** A later tester (a model) showed the other side of that rule: a step that a scheduler's `SIGTERM` cuts short while its rank still runs leaves the status at 0. The agent sees the same in both cases: its own `SIGTERM`, and later a leftover that exits with 143. `signals/term_before_rank_ends` is expected to fail.

**Test.** Case `signals/term_kills_packer`, in three forms. The tester's case under Slurm also held, with both signals.

**Since then,** [both open cases hold](../exit-records.md#steps-that-are-left-running).
