# Right commands were said to miss a program

Found by a tester (a model).

**How it showed.** A command that copied a program in and removed it afterwards, or that went to the starting folder by a relative path, failed every member.

**Cause.** A missed program is guessed from the text, after the command has ended.

**Fix.** The guess allows for both forms, and passes over comments and quoted text. It does not look for the shell's message, which a command may redirect.

**Cost.** It is still a guess.

**Tests.** `ensemble/tidy_prepare`, `test_a_command_that_finds_its_programs_is_not_refused`.
