# A folder that hung on one host held up the whole ensemble

Found by a tester (a model).

**How it showed.** While it hung on the leader, no member was marked as done. On any host, the run never ended.

**Cause.** Only the leader recorded, and a machine was given up only for silence.

**Fix.** An attempt's first machine marks the member if the leader has not. Each machine syncs the folder now and then. While that does not return, it asks one other host after another to write and sync there. It leaves the run once one has kept doing so for `--expel-after`.

The first form took a member that was done elsewhere for that proof, so the last member waited for ever. The question goes to the port that `tidelock status` uses. Gossip would have had every machine report its syncs all the time.

**Cost.** Each machine syncs the folder five times in each `--expel-after`. A host on which one sync merely takes that long leaves too.

**Tests.** The tests of hanging folders in `tests/members/test_bad_hosts.py`.
