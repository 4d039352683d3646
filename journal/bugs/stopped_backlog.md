# A job that ended while mpiexec was stopped gave status 1

Found by a tester of the launcher (a model).

**How it showed.** `mpiexec` was stopped, and ranks on other hosts printed more than the connection holds and exited 0. Resumed later than `--expel-after` plus 20 s, it exited 1. The output was whole in the spool files.
On the launcher's own host a backlog of 1 GB came through whole, with status 0.

**Cause.** The status waited behind the output, and the agent gave up as it does in a cut.

**Fix.** TCP ends such a connection after 10 s, and the agent calls again. It now waits for as long as the launcher's host holds that call unanswered. Keepalives tell that from a cut.

**Tried.** Looking for a closed TCP window, which is gone with the first connection.

**Cost.** Such agents stay until `mpiexec` is resumed or killed.

**Test.** `operator/stopped_backlog`.
