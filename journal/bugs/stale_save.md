# SIGTERM woke an expelled machine, whose ranks saved old work

Found by a tester of the launcher's fixes (a model). It came with the fix in [term_suspended.md](term_suspended.md), and was in no release.

**How it showed.** A machine was stopped and expelled. `SIGTERM` then went to every process, and its rank saved step 6 while the others saved step 710.

**Cause.** An agent resumed its machine on its own `SIGTERM`, before `mpiexec` could say that it was expelled. By reading, a warning did the same under `--self`, after a reset, and if the agent had been stopped too.

**Fix.** The default is turned round. A machine that stopped alone is resumed only if `mpiexec`'s warning says that it is a member, which takes hearing every host that is not lost. Otherwise it is killed.
An agent that has `SIGTERM` waits 1 s for such a warning. What it suspended itself, it resumes.
Ctrl-Z kills a stopped machine that is expelled, since `kill %1` would wake it. Another tester (a model) found that way, which 0.3.0 has too.

**Cost, and what is left.** A stopped member does not save under `--self`, while a host is silent, or if only its agent has the signal, as in 0.3.0. Whoever sends `SIGCONT` to an expelled machine, as a scheduler may, still lets its ranks run until it hears of that.

**Test.** `test_an_expelled_machine_is_not_resumed_to_save` in `tests/launch`.
