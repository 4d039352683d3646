# A complete ensemble gave 75 on a host that had been cut off, while another was silent

Found by a tester (a model).

**How it showed.** The host heard the run's end before the last results.

**Cause.** While a machine is silent, the leader's last word travels as an abort, which was not trusted.

**Fix.** An abort with no reason is the leader's.

**Cost.** None.

**Tests.** `test_a_host_that_hears_the_end_before_the_last_results_has_the_runs_status`.
