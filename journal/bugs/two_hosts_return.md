# Two hosts were expelled as they returned from a short cut

**Found by** a tester (a model).

**How it showed.** Two of six hosts were cut off for 6 to 8 s, with `--expel-after` at 30 s. Of 56 jobs, 20 expelled a host as the cut healed, and 7 lost saves.
The same tester saw Ctrl-Z expel a host in 9 of 12 runs, with a cut of 1.9 s at the suspension and another at the resumption.

**Cause.** The rule asked whether a machine was the only silent one at that instant, and counted its 4 s from the start of the silence. When one host was heard first, the other was overdue at once. The second proposer could then expel the first too, since it had not heard it yet.
A suspension is left out of every clock, so the two cuts around it made one silence.

**Fix.** The 4 s begin again with each return, and when the proposer wakes. A machine that has had a last copy is spared for 3 s more. See [last copies](../last-copies.md).

**Cost.** A dead machine is expelled up to 4 s later if another returns meanwhile, or both proposers are stopped for 0.85 s.

**Tests.** `teams/two_hosts_return` has the race. `test_machines_that_return_one_after_the_other_both_stay` and `test_a_suspension_does_not_join_the_silences_on_both_its_sides` force it. The simulator has `team-last-copies`.
