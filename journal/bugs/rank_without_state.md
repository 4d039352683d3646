# An output server took its world down before the last save

**Found by** a tester (a model). Three testers met it independently. The rank without State calls died of `SIGTERM`, and the others at their next send to it.

**Cause.** Only ranks that had made a State or Queue call were spared, and only they had a handler. A machine did not know whether ranks elsewhere saved.

**Fix.** A world's progress says whether any of its ranks saves, and all are then spared. `MPI_Init` installs the handler. A server that merely lived would still lose the steps in its buffer, which no later job computes again, so the stop also waits until it has come to wait in MPI and has flushed.

**Cost.** One more report for each attempt of a team, from its first machine. A spared rank that never calls MPI holds the stop for its whole grace.

**The first fix fell short.** A tester (a model) lost the output of a server that had protected an array, and of two servers that waited for each other in a collective with messages unread. A stop now awaits every rank that neither offers nor takes tasks, and one is idle only while it has no message to receive. `cases/lab/server_stop` shows both. [A move does the same](server_move.md).

**Tests.** `cases/operator/rank_without_state`, with `teams` and `timeout`. Every crossing in `state/test_stopping_crossed.py` has a server, whose file must be whole.
