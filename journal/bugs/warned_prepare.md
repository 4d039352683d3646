# A scheduler's warning during a prepare command failed the member

Found by a tester (a model).

**How it showed.** `scancel -s USR1` killed the command. The cause was `prepare`, for which there is no budget by default.

**Cause.** A warning was ignored until the ranks had started, so that it would cost no attempt.

**Fix.** It is remembered. If the prepare command then fails, the cause is `killed`.

**Cost.** A command that fails by itself after a warning is tried again.

**Test.** `test_a_warning_that_ends_a_prepare_command_fails_no_member`.

## Other warnings

The same tester warned a model by `SIGXCPU`. It exited with 0, and was done early. The engine had not watched that signal, which its own limit can raise too.
It now counts `SIGHUP`, `SIGALRM`, `SIGURG` and `SIGXCPU` if a process sent them, and `SIGQUIT`, which a later tester (a model) found missing. `test_any_warning_from_a_scheduler_needs_a_check` fails without it.
