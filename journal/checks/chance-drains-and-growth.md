# Two failures by chance, and the suite under overload

CI failed two tests at `1e9a6021`. Both had passed here. Neither test's limit was changed.

## An engine grew by 2,064 KiB, where 1,260 were allowed

The time accounts kept about 2 KB for each ended world until their next record, and each death postponed the trimming of the heap. So the growth followed the rate of deaths, which depends on the host. [The entry on age](../age.md) has the fix. A figure that drifts towards its bound shows in no green run.

## 23 drained machines were not all shown as retired within 15 s

The log kept only the first events, so the cause had to be inferred.

| Guess | Trial | Result |
|---|---|---|
| It repeats under load or delays | About 1,750 runs of the test | All passed |
| An order is lost, or an exit is taken for a crash | A new scenario, `simulator exodus`, with 8,700 seeds | The first machine saw every retirement |
| The tool asks the wrong machine | The same runs ended up to 15 s late | A retired machine waited out `--expel-after` for neighbours that had retired in a later view |

The tool took the answer with the most live machines, which is that of the machine that left first. So `tidelock status` could show an old picture for 30 s. The tool now prefers a machine that is in the job, and the needless stay is gone.

**That this was CI's failure is likely, and not proved.** In 621 chains on real processes, on an overloaded host, the old tool never gave a stale answer. A test that makes a retired machine stay, by pausing its neighbour, does fail with the old tool. The chain's test now prints the machines' states when it fails.

The lesson is that the simulator's statistics deserve reading when it reports no failure. The stay broke no rule of its checkers.

## The whole suite beside a load of 100 to 280

The suite ran twice on 32 cores that compilers shared. Eight of about 7,600 runs failed.

| Test | Cause |
|---|---|
| `test_a_copy_that_was_left_behind_is_not_served` | **The product.** Looking up a window's name made the job set a silent machine aside, in a race with the test's crashes. Fixed in `0c0e3e13` |
| `machines/stop_undoes_member` | **The test.** It took the first program called `ensemble`, and there are now two |
| `test_recoveries_wake_others_only_for_deaths_and_memory_levels_off`, `test_finished_members_are_kept_and_more_may_be_added` | A machine was rightly named slow, for the compilers' work |
| `test_other_work_a_quota_and_stops`, twice | It needs machines without other work |
| `windows/manywin` | It computes for 28 s on four idle cores, and had 75 |
| `slurm/srun_direct` | An aborting task was killed before it could exit with its own status. Probably it was starved; not traced |
