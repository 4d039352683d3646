# Start surroundings

Found by a tester of the launcher (a model).

**How it showed.** A warning of `scontrol` stopped every job, an absent controller outlasted `--start-timeout`, the umask and stack limit did not reach ranks started by ssh, and a kernel built for over 1,024 processors aborted `mpiexec`.

**Cause.** Both of a command's streams were parsed, planning had no limit, the plan lacked the two settings, and a static initializer threw.

**Fix.** Standard error is kept apart, planning has a deadline, agents take on both settings, and the launcher offers a larger mask.

**Cost, and what is left.** On such a kernel the engine still cannot start, but says why with status 1. Installing now also removes a source of 0.1.0 that broke the example, which has no test.

**Tests.** Cases `system/slurm_warning`, `operator/absent_controller`, `many_processors`; `test_the_umask_and_the_stack_limit_are_forwarded`. `remains/many_processors_run` shows that no job runs on such a kernel, and is expected to fail.
