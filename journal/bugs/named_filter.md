# A filter on a named pipe

Found by a tester of the launcher (a model).

**How it showed.** `mkfifo p; sort p > out & ./model > p` left an empty or partial file, with status 0. 0.1.0 did too.

**Cause.** Only a leftover's standard input was looked at to tell a filter.

**Fix.** A leftover that has been seen with a named pipe open for reading is a filter too, whatever became of the name. `sort` closes the pipe before it writes, but is then [at work](drained_filter.md).
The first fix looked for the pipe among the arguments, and missed one that had been removed.

**Cost.** A daemon that reads a named pipe, and ignores its end, costs 30 s and status 1.

**Tests.** Case `operator/named_filter`; `test_a_leftover_may_finish_its_output`.
