# A new mpiexec took an old job's agents for its own

**Found by** a tester (a model).

**How it showed.** A job had lost its `mpiexec`. The next one, with the same key file, got the same port. It ended its own job with the old one's status.

**Cause.** Agents proved only the job's key.

**Fix.** Each launcher draws a key of its own for its agents' calls, and sends it with the plan.

**Cost, and what is left.** None.

**Tests.** Case `launch/orphan_calls_next_job`.
