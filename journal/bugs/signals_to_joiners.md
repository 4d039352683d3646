# Signals missed the hosts that had joined by themselves

**Found by** a model that read the code, and a tester (a model).

**How it showed.** Ctrl-Z, `SIGUSR1` and `SIGTERM` to the first `mpiexec` did not reach ranks on a host from `--join`. A member there lost its save.

**Cause.** `mpiexec` gave orders only to its own agents.

**Fix.** It gives the signals to those hosts' engines, and repeats each until it is answered. Its own hosts pass on Ctrl-Z, as they do to a host behind a cut.

**Cost, and what is left.** `mpiexec` does not wait for such a host to confirm Ctrl-Z. A user signal to both commands reaches those ranks twice.

**Tests.** `signals/joined_host` in four forms, and `joined_warning`.
