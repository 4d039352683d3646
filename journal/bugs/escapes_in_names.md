# The tool sent control characters in a program's name to the terminal

**Found by** a tester (a model).

**How it showed.** `tidelock jobs` and `tidelock status` printed the escape characters in the name of a job's program as they were.

**Cause.** Only members' names and reports went through `printable`.

**Fix.** The program's name does too. So do the names of checkpoints in `status` and `checkpoints`, where JSON's quoting had let DEL and the high control characters through. `--json` is unchanged.

**Cost.** None in a job.

**Test.** `test_control_characters_in_the_name_of_a_program_are_spelled_out`.
