# A host among firewalled neighbours was expelled in their place

**Found by** a model, in reading [an earlier fix](walled_newcomers.md). With every other host behind a firewall that admitted no connections, the one open host was expelled, among 4 hosts and among 12.

**Cause.** Trials went only to live neighbours, and counted only for the dialler. Both ends of the stuck pair got the lowest grade, and the later host went.

**Fix** (`14fe1065`). Each end also tries a few strangers, and the other end. A machine that answers a run of 8 outranks one that can only make such a run.

Having the walled host dial the link itself was rejected. It would stay in the job, and each new peer would first wait for a complaint.

**Cost.** Up to four more runs of trials twice a second, while a complaint stands.

**Test.** `cases/links/walled_neighbours`.
