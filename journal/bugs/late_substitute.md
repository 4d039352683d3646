# The example gave the right answer, and exited with 1

**Found by** a tester (a model).

**How it showed.** A group lost its last regular near the end. Its substitute ended after everybody else had finalized, which is a death that nobody outlived.

**Cause.** The substitute waited for a slot in `MPIX_Comm_respawn`, only to stop afterwards.

**Fix.** The group first agrees on whether it has a regular, and asks for no rank if not.

**Still open.** A substitute that is paused until the regulars have finalized gives the same status. It cannot tell that they finished. They could say so in a checkpoint, but that adds a name to every folder, and was not tried.

**Cost.** One agreement in each mend.

**Tests.** `machines/late_substitute`. With `paused` it is expected to fail.
