# MPI_Dist_graph_create succeeded at only some survivors

**Found by** a tester of messages (a model).

**How it showed.** In 5 to 11 of 55 deaths during the call, survivors got different results.

**Cause.** It agreed on the new communicator first, and then routed the edges by an ordinary collective, which may fail at some ranks only.

**Fix.** The edges are routed on the parent, and the agreement comes last and carries each rank's result and the failures that it knows of.

A second agreement after the routing would also be uniform. But ranks would wait on a child that nobody else can revoke, and it costs a round more.

**Cost.** A routing that fails for memory now ends the parent's collectives, like any other collective on it.

**Tests.** `cases/messages/graph_split`.
