# A signal that was forwarded during a reset was lost

Found by a tester of the launcher (a model).

**How it showed.** `SIGUSR1` to `mpiexec`, while its connection to a host was broken, never reached that host's ranks.

**Cause.** The order was sent once. Those to warn and to abort were already repeated after a break.

**Fix.** The latest order for each signal is repeated too, with a serial number so that an agent passes it on once.

**Cost, and what is left.** Several of one signal during one break arrive as one. For Ctrl-Z, see [lost_suspend.md](lost_suspend.md).

**Test.** `test_a_signal_passes_once_through_resets` in `tests/launch`.
