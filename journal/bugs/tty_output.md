# No /dev/tty for ranks

Found by a tester of the launcher (a model).

**How it showed.** `echo progress > /dev/tty` in a rank fails with `ENXIO`. It worked in 0.1.0.

**Cause.** Machines give up the terminal, since one helper that read it stopped its whole machine ([stopped_engine.md](stopped_engine.md)).

**Fix.** They keep it, and the agent leaves the terminal's session instead. The machine's process group is then orphaned, so the kernel lets it write, and fails a read or a change of modes without stopping anybody.

**Rejected.** With `SIGTTIN` and `SIGTTOU` ignored, ranks could change the terminal's modes, and a password prompt that catches the signal and tries again would spin.

**Cost.** At a terminal, `SIGTSTP` sent straight to a rank does not stop it; `SIGSTOP`, and Ctrl-Z to `mpiexec`, do. Ranks on other hosts have no terminal.

**Tests.** Cases `operator/tty_output`, `tty_prompt`.
