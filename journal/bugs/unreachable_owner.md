# A job that could not reach a living one took its checkpoint folder

**Found by** a reading of the code (by a model).

**How it showed.** After `--expel-after`, the living job's syncs failed, and its later saves were lost.

**Cause.** A job showed its life only at its ports, or by a lock that other hosts may not see.

**Fix.** The first live machine of a majority changes the date of the owner's file every second, and a new job watches that, as it does an ensemble's writes. That has a thread of its own: a tester (a model) showed that a slow restore held up the disk's threads for long enough to lose the folder.

**Cost.** One change of a date each second. A job whose first host is not that of the killed job before it waits 3 s.

**Test.** `test_a_living_job_keeps_the_folder_from_one_that_cannot_reach_it`. The test of a silent job had relied on this bug, and now stops that job while the folder is taken.
