# With checkpoints, one silent machine stops every group of the ensemble

**Open.** Found by a tester of recovery (a model).

**How it shows.** Eight groups have a machine each, and one machine is silent for 10 s. The whole job does nothing for 9 s. Nothing is lost.

**Cause.** Each member has its own name, and so its own registrar and two successors. A call waits for all three, so every group soon meets the silent machine.

**Why no fix was made.** These fail on paper, and none was run.

| Way | Why it fails |
|---|---|
| Skip checkpoints while some rank is unreachable | A silence is known after 3.6 s, and by then every group is inside a call |
| Wait for only one successor | One name in eight has its registrar there, and groups meet one of those as surely |
| Pass over a silent registrar | It may be alive, and two would serve one name. Only an expulsion rules that out |
| One name for each group | Up to half of the groups still stall, and a member whose whole group died can no longer find its checkpoint |

What would do is a checkpoint call that does not block. A shorter `--expel-after` shortens the stall.

**Test.** `recovery/ensemble_all_stall`, expected to fail.
