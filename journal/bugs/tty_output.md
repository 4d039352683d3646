# No /dev/tty for ranks

Found by a tester of the launcher (a model).

**How it showed.** `echo progress > /dev/tty` in a rank fails with `ENXIO`. It worked in 0.1.0.

**Cause.** Machines give up the terminal, since one helper that read it stopped its whole machine ([stopped_engine.md](stopped_engine.md)).

**Fix.** None. Write to the standard error instead.

**Cost, and what is left.** Keeping the terminal, with the agent in a new session so that the machine's process group is orphaned, was tried and undone. Writes worked, but a tester (a model) found hangs:
a `/bin/sh` wrapper with `set -m` spun for ever, sending itself a `SIGTTIN` that the kernel discarded, and under `timeout`, which makes a group that is not orphaned, `bash -i` and `stty` were stopped.
Ignoring `SIGTTIN` and `SIGTTOU` was considered and not tried. Background ranks could then change the terminal's modes, and a password prompt that catches the signal and tries again would spin where it now fails.

**Tests.** Case `operator/tty_output`, expected to fail. `tty_wrapper` has the hangs.
