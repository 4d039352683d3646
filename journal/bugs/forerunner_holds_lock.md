# One silent machine ended a job whose team had a netCDF-4 file open

Found by a tester (a model).

**How it showed.** Rank 0's machine was silent for 10 s, and was expelled after 4. The next attempt could not open its history file, on which the old rank still had HDF5's `flock`. The model aborted, and that ended the job.

**Cause.** Only the attempt that had the fault was excused. The next one begins at once, although its forerunner may run on for `--expel-after`.

**Fix.** Each machine notes when a team loses ranks by expulsion. If an attempt of that team fails within `--expel-after`, its machine holds its end back for as long again, plus a second, and puts the failure down to the lost machine. Starting again at once would fill the time with failures. We first waited for the whole of `--expel-after`, which made the tester's silence of 10 s cost 34. Always waiting before the first restart would undo the early expulsion for every program.

**Cost.** A program's own failure in that time ends the job up to `--expel-after` later, after up to five more attempts at the default. A machine that stays frozen for longer with its locks still ends the job.

**Test.** `test_a_failure_beside_an_expelled_forerunner_is_tried_again`.

**Still open.** `teams/frozen_forerunner` keeps the machine frozen past `--expel-after`, and is expected to fail.
