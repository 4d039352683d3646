# A drained host came back undrained

**Found by** a tester (a model).

**How it showed.** An operator drained a sick host, which then dropped out for 7 s. It was expelled, joined again by itself, and got a team, in 4 of 4 runs.

**Cause.** The order belonged to the machine, and the host returned as a new one.

**Fix.** The sponsor admits a host that joins by itself as draining, if its last machine was. It then retires. The launcher could not decide this, since one with `--self` may have missed the order. The flag is part of the admission, because news of a drain could have come after the machine's slots had opened.
A host that is added by hand comes back undrained, as before: that is how one returns from maintenance.

**Cost.** None that was measured.

**Tests.** `teams/drained_host_returns`, and `test_a_host_stays_drained_if_it_joins_by_itself_and_not_if_it_is_added`.
