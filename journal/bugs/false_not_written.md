# A machine that retired during a stop named saves that were written

**Found by** a tester (a model). Two testers drained machines just before or during a stop. With `--self`, hosts that were signalled 1.4 s apart also ended with different statuses.

**Cause.** A machine could retire at any time, and then named what had been unwritten at that moment. One that was signalled early had drained and left before the job's stop was known.

**Fix.** No machine retires during a stop, or within 5 s of its own signal in a job that could stop. One that has retired names nothing.

**Cost.** In a job with a folder and savers, a signalled host stays for at least 5 s.

**Tests.** `test_hosts_that_get_sigterm_in_turn_end_together`; `StopTest.SignalsToAllHostsStopTheJobAndNoneLeavesMeanwhile`.
