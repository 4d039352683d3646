# Start surroundings

Found by a tester of the launcher (a model).

**How it showed.** A warning of `scontrol` stopped every job, an absent controller outlasted `--start-timeout`, the umask and stack limit did not reach ranks started by ssh, and a kernel built for over 1,024 processors aborted `mpiexec`.

**Cause.** Both of a command's streams were parsed, planning had no limit, the plan lacked the two settings, and a static initializer threw.

**Fix.** Standard error is kept apart, planning has a deadline, agents take on both settings, and the launcher and the engine use masks of 8,192 processors.

**Cost, and what is left.** On such a kernel, which was only imitated, ranks do without guarded stores, as on one without restartable sequences. Installing also removes a source of 0.1.0 that broke the example.

**Tests.** Cases `system/slurm_warning`, `operator/absent_controller`, `many_processors`, `remains/many_processors_run`; `test_the_umask_and_the_stack_limit_are_forwarded`, `test_an_installed_tree`.
