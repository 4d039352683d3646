# With `--linger 0`, members were done with a cut log

Found by a tester (a model).

**How it showed.** A script had a monitor, and wrote through `gzip`. In 2 of 8 members the archive was cut.

**Cause.** An ensemble killed all leftovers at once. Only `mpiexec` gave the readers of pipes their 2 s.

**Fix.** An ensemble does so too. It first waits 50 ms, since a filter that has just been forked has no pipe yet.

**Cost.** Up to 2 s for an attempt whose reader never ends. The 50 ms fall within the wait that each attempt has anyway.

**Test.** `test_a_filter_may_finish_when_nothing_else_may_linger`.
