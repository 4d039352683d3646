# One failed read lost a window for the rest of the job

**Found by** a tester (a model).

**How it showed.** After one `ESTALE`, every open said that all copies were lost, although the image was whole.

**Cause.** A window that could not be read stayed so until its name was dropped.

**Fix.** Each later open places it anew and reads again, as each restore of a checkpoint does. A queue that cannot be read still ends the job.

**Cost.** A view for each open of a damaged window.

**Test.** `operator/image_read_once`.

**Still open.** A queue ends the job with 1 at the first failed read, so a script that looks for 75 does not submit it again. `operator/queue_read_once` is expected to fail.
