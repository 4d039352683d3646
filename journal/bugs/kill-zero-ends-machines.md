# One member's `kill 0` took out every machine

Found by a tester (a model).

**How it showed.** Each engine took the signal for its host's shutdown, and the member went on to the next.

**Cause.** A machine's engine and attempts shared one process group.

**Fix.** Each rank and command has its own.

**Cost.** Stopping the engine's group no longer freezes a whole stand-in; `tidelock fault pause` does.

**Tests.** `ensemble/kill_zero`, `test_a_script_may_end_its_own_monitor`, `test_a_scripts_children_pause_and_die_with_their_machine`.
