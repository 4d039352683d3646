# A filter that has read all its input is killed before it writes

**Open.** Found by a tester of the launcher's fixes (a model). No fix was tried.

**How it shows.** A rank's script runs `exec > >(shuf > out)`. The job exits 0, and `out` is empty.

**Cause,** from reading. `kill_all_but_filters` judges each leftover process by its present input, and `shuf` closes its input at the end of the file.

**What is left to try.** Remember a process that was once seen as a filter, looking before the ranks end too. Or wait for every leftover that holds a file open for writing.

**Tests.** `operator/drained_filter`, and with `steps`, expected to fail.
