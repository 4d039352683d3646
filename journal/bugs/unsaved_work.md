# `Work not saved` left out finished tasks

Found by a tester (a model).

**How it showed.** After 20 s of a full disk, the status said that under 2 s were not on disk. A loss of the job then cost 30 of 33 finished tasks.

**Cause.** The figure counted from the start of the present task, and knew nothing of the queue's image.

**Fix.** It is at least the age of the oldest change that a queue or a mirrored window has not written. A team that has finished a task since then also counts that task, from its checkpoint on disk or else whole. If it has finished several, the first is taken to have been as long as the last.

**Test.** `operator/unsaved_work`.
