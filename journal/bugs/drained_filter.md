# A filter that has read all its input is killed before it writes

Found by a tester of the launcher's fixes (a model).

**How it showed.** A rank's script runs `exec > >(shuf > out)`. The job exited 0, and `out` was empty.

**Cause.** Each leftover process was judged by its present input, and killed at once if that was no pipe. `shuf` closes its input at the end of the file.

**Fix.** Nothing is killed while any leftover works steadily ([monitor_holds_filter.md](monitor_holds_filter.md)): while a thread wants a processor or a disk, or a pipe has unread bytes for one or from one. After a second without work, those that were never seen
reading a pipe are killed, since they may hold a filter's input open, and an event names them. What is left after 30 s is killed, and fails the job.

**Rejected.** Waiting for every leftover and failing the job needs no judgment, but `vmstat 5 &` would cost 30 s and status 1. Failing only for those with a file open for writing does the same to `vmstat 5 > log &`.
No fact tells a monitor's sleep from that of a helper which will write and end.

**Cost, and what is left.** A job with an idle leftover ends 1 s later, with a line that says so. One whose leftover computes for ever costs 30 s and status 1.
A helper that sleeps for a second, and was never seen reading a pipe, is killed with that line and status 0. A monitor that is started from a here-document has a pipe as its input,
and so costs 30 s and status 1, which 0.1.0 did not; it looks just like a filter that has read everything and waits for a server.

**Tests.** `operator/drained_filter`, and with `steps`; `test_a_leftover_may_finish_its_output`. `operator/sleeping_helper` ([attempts](sleeping_helper.md)) and `heredoc_helper` show what is left, and are expected to fail.
