# A job whose window was lost unwritten exited with 0

**Found by** a tester (a model).

**How it showed.** Three holders crashed within 10 s of a write. The job said that the window was lost, and the next one opened the older image. An ensemble also exited with 0 when a host was drained just after its last write had failed.

**Cause.** Only the holders knew that the window was unwritten, and only the host that it had given up.

**Fix.** Every machine enters a lost window in its record of unwritten names, until the name is dropped. Giving up is part of the window's replicated state.

**Cost.** The job also fails if the lost window was in fact written, since nobody is left who knows.

**Test.** `test_a_window_that_is_lost_fails_the_job_unless_it_is_dropped` forces the three crashes to coincide, and `operator/lost_window_status` leaves that to chance. The drained host has no test.
