# One member's link to another file system closed every machine

Found by a tester (a model).

**How it showed.** Each run gave that member to one machine after another, and exited with 75.

**Cause.** An attempt's folder is renamed into place, so that an old run can start nothing. That fails with `EXDEV`, which was taken for the machine's fault.

**Fix.** It is the member's own failure, and the others run. To make the folder without a rename would let an old run in.

**Cost.** That member cannot run until its folder is back.

**Test.** `ensemble/linked_member`.
