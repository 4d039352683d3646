# A folder that hung on one host held up the whole ensemble

Found by a tester (a model).

**How it showed.** While it hung on the leader, no member was marked as done. On any host, the run never ended.

**Cause.** Only the leader recorded, and a machine was given up only for silence.

**Fix.** An attempt's first machine marks the member if the leader has not. Each machine syncs the folder now and then. It leaves the run if no sync has returned for `--expel-after` since a member was done elsewhere.

Still open: if no other member finishes after the hang began, nothing shows that it is this host's alone, and the run waits.

**Cost.** Each machine syncs the folder five times in each `--expel-after`.

**Tests.** The tests of hanging folders in `tests/members/test_bad_hosts.py`, of which the last is expected to fail.
