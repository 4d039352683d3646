# A model under timeout outlived its machine

Found by a tester (a model).

**How it showed.** After the agent was killed, the model ran on.

**Cause.** `timeout` founds a process group, and so left the one that the lifeline kills.

**Fix.** A second lifeline is aimed at the group that the rank would found.

**Cost.** One more descriptor in each rank.

**Tests.** `ensemble/timeout_orphan`.
