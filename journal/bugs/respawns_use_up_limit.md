# Under `ulimit -f`, each new rank used up 5 MiB of the limit

It is fixed for ensembles, and **open** for respawns.

**Found by** a tester (a model).

**How it showed.** With a limit of 1 GiB and no fault, an ensemble finished 25 members, and every later one failed for good. `MPIX_Comm_respawn` fails for ever after about 100 new ranks on one machine. The tester saw 13,000 further tries end the engine, once.

**Cause.** A later rank's mailbox took offsets of the arena that were never used again.

**Fix.** Where offsets are scarce, a mailbox goes to a later rank once its whole family has ended.

**What remains.** A respawned rank's family lives on, and a survivor that is stopped in a send may still write to the old mailbox. Reuse would put that into a stranger's. Survivors would have to tell the engine that they have unmapped it, which was not tried. Nor would it be enough: a survivor drops a dead neighbour's mailbox only when it meets the slot's next rank, so one that computes keeps it for as long as it likes.

**Cost.** None without a limit.

**Tests.** `windows/members_use_up_limit`, and `windows/respawns_use_up_limit`, which is expected to fail.
