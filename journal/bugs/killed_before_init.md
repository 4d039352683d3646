# `SIGKILL` before `MPI_Init` ended the job if the model ran under a script

Found by a tester (a model).

**How it showed.** A model that was killed while it read its input gave 137, and its team did not start again. With `exec` it did.

**Cause.** The engine learns of a wrapped program only at its `MPI_Init`. Before that, it took the shell's 137 for an exit code.

**Fix.** In a team or member, a script's 137 counts as `SIGKILL` unless the program itself gave that code. That also covers a command that is killed after the program.

**Cost.** A script that means 137 as its own code starts again up to `--max-restarts`, and then gives the same status.

**Tests.** `teams/killed_before_init`, `test_a_command_that_is_killed_after_the_program_starts_its_team_again`.
