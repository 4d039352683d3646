# SIGTERM by name

Found by a tester of the launcher (a model).

**How it showed.** After `pkill -f mpiexec` no rank was signalled, and all were killed 25 s later without having saved.

**Cause.** An agent that had had `SIGTERM` assumed that its ranks had too, as under a scheduler. But agents have `mpiexec`'s command line, and ranks do not.

**Fix.** The agent passes the signal on to the ranks that still run 5 s later.

**Cost, and what is left.** A rank that a scheduler has signalled, and that takes over 5 s to save, gets a second `SIGTERM`. Passing it on at once would do that to every rank, and kill those whose handler works only once. Nothing tells afterwards whether a process has had a signal; a witness process with another name could, at the price of one more process a machine.

**Tests.** Cases `operator/term_by_name`, `tomorrow/wall_time`.
