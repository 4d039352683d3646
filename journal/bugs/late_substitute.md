# The example gave the right answer, and exited with 1

**Found by** a tester (a model).

**How it showed.** A group lost its last regular near the end. Its substitute ended after everybody else had finalized, which is a death that nobody outlived.

**Cause.** The substitute waited for a slot in `MPIX_Comm_respawn`, only to stop afterwards.

**Fix.** The group first agrees on whether it has a regular, and asks for no rank if not.

**A paused substitute** gave the same status, if it woke after the regulars had finalized. It could not tell that they had finished. They now say so in a checkpoint, and a substitute that finds it finalizes.

**Cost.** One agreement in each mend. A job that has lost a regular saves 8 bytes at its end.

**Tests.** `machines/late_substitute`, also with `paused`.
