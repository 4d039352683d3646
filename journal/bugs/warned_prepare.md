# A scheduler's warning during a prepare command failed the member

Found by a tester (a model).

**How it showed.** `scancel -s USR1` killed the command. The cause was `prepare`, for which there is no budget by default.

**Cause.** A warning was ignored until the ranks had started, so that it would cost no attempt.

**Fix.** It is remembered. If the prepare command then fails, the cause is `killed`.

**Cost.** A command that fails by itself after a warning is tried again.

**Test.** `test_a_warning_that_ends_a_prepare_command_fails_no_member`.
