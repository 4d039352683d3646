# A member that finished during a stop was neither counted nor saved

Found by a tester (a model).

**How it showed.** A member that offers its state was stopped or drained within a second of its end. It exited with 0 before its next meeting, and its next attempt began from nothing.

**Cause.** Without `--check`, no attempt counted once it had been warned, since `SIGTERM` may have cut it short. But such a member gets no signal.

**Fix.** It counts, unless some machine says that the signal may have reached it after all. That is so if it made its first State or Queue call too late to be spared, or if a scheduler signalled every process and it has a script or a handler of its own. Such a member still goes back to its last save, unless it has a check.

**Test.** `state/finished_unsaved`, for `SIGTERM`, a drain and a hold.
