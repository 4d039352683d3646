# A missing interpreter failed every member

Found by a tester (a model).

**How it showed.** The status was 1, where `mpiexec` gives 126, and the members needed `--retry-failed`.

**Cause.** A rank that could not be started only aborted its attempt.

**Fix.** That is now the machine's trouble, like a full disk. If it leaves no machine, and no member was done, the status is 126.

**Cost.** A host that cannot start the program twice in a row takes no more members in that run.

**Tests.** `ensemble/unrunnable`, `test_a_program_that_cannot_be_run_fails_no_member`.
