# Two last survivors failed a good job

**Found by** a model, from reading the fix for [an early survivor](early-survivor.md).

**How it showed.** Two groups had each replaced all their first ranks. During a cut, each lost another rank, noticed that and finalized. The job exited with 137.

**Cause.** The job kept only the note of the best informed survivor, and neither note had both losses.

**Fix.** A note has a count for each machine, and notes merge machine by machine. The last loss must still be known to a survivor, which has then outlived all the others too.

| Other way | Why not |
|---|---|
| A count for every machine, however many | It takes three packets at 1,000 machines |
| Each outlived loss becomes news | The progress that ends the job can overtake news |

**What is left.** Machines whose numbers differ by a multiple of 64 share a count. Two losses on two such machines still need one survivor that knew of both.

**Cost.** A note grows by up to 320 bytes.

**Tests.** `test_two_last_survivors_make_good_the_losses_that_each_knew_of`, and `unit/outlived_test.cpp`. For what is left, `test_two_last_survivors_cover_losses_on_machines_that_share_a_count` is expected to fail. It shows the merging of the notes, and runs no job.
