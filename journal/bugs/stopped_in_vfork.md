# A stopped machine was never expelled, if a rank was just starting a command

**Found by** a fixer (a model), who repeated a test of `tests/launch` with random delays at system calls. It failed so in 2 of 78 runs.

**How it showed.** A machine's process group had `SIGSTOP`. Nobody called it unreachable, and calls that needed its rank waited for as long as it was stopped.

**Cause.** The rank was in `vfork`, as in `system()`, and its child was stopped before its `exec`. The kernel then shows the parent as busy, and not as stopped.
The agent took that for a running rank with a stopped engine, and resumed the engine.

**Fix.** The agent counts a rank with a pending `SIGSTOP` as stopped with its machine.

**Cost, and what is left.** Nothing on a hot path changed. The engine still takes such a rank for a running one, if the signal has reached it and its child but not the engine. That is by reading, and has no test.

**Test.** `launch/stopped_in_vfork`.
