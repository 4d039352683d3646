# Two last survivors failed a good job

**Found by** a model, from reading the fix for [an early survivor](early-survivor.md).

**How it showed.** Two groups had each replaced all their first ranks. During a cut, each lost another rank, noticed that and finalized. The job exited with 137.

**Cause.** The job kept only the note of the best informed survivor, and neither note had both losses.

**Fix.** A note has a count for each machine, and notes merge machine by machine. The last loss must still be known to a survivor, which has then outlived all the others too.

At first a note had only 64 counts, which the machines of a larger job shared. Two losses on machines whose numbers differed by a multiple of 64 then still failed the job.
A note now has a set of machines for each binary digit of the counts. Sets are already sent in runs, so few losses take few bytes, and each doubling of the counts adds at most a bit for each machine.

| Other way | Why not |
|---|---|
| A word for every machine | It takes three packets at 1,000 machines |
| Each outlived loss becomes news | The progress that ends the job can overtake news |
| Exact counts for up to 64 machines, and shared ones beyond | The result would depend on the order of merging, so machines could disagree on the status |
| A short exact list beside the shared counts | It is a second mechanism, and only makes the bug rarer |

**Cost.** At 1,000 machines a note takes up to 130 bytes for each digit, where it took 320 in all. The progress fits one packet with 60 deaths on each machine. Far beyond that, it is fragmented.

**Tests.** `test_two_last_survivors_make_good_the_losses_that_each_knew_of`, and `unit/outlived_test.cpp`. `SurvivorsCoverLossesOnAnyTwoMachines` widens the test that was expected to fail. It shows the merging of the notes, and runs no job.
