# A check passed because its program was not found

Found by a tester (a model).

**How it showed.** `--check '! timeout 60 ./blew_up.sh'` marked a member that had blown up as done. So did `! ./my\ tools/blew_up.sh`, and such a path was not found as a first word either.

**Cause.** Only the first word of each simple command was taken for a program, and only if it was quoted whole or not at all.

**Fix.** Words are unquoted as a shell does. The program behind `timeout`, `env` and the like counts too, and so does an interpreter's script. One that the command removes afterwards does not.

To refuse every word that names a program in the starting folder would refuse `echo ./model > list`. The text alone refused a check that tidied its script away (`ensemble/tidy_check`). So the command's output must name the program too, unless the text redirects errors. That list at first lacked `>&`, as another tester (a model) showed.

**Cost.** It is still a guess from the text. It knows a list of such programs, and does not look into scripts.

**Tests.** `ensemble/quoted_command`, `ensemble/bare_sh_check`, `ensemble/hidden_errors`, `test_a_check_cannot_pass_for_want_of_its_program`, `test_a_command_that_finds_its_programs_is_not_refused`.
