# Failures by chance in the tests of the launcher, ensembles and folders

A fixer (a model) made about 10,000 runs of 1,065 tests in 45 minutes: shuffled, 20 to 60 at a time on six cores, and some 750 of them sanitized.
Most had a preloaded library that holds up random threads at system calls, for up to 40 or 100 ms. For some minutes the host had 6,000 processes, and its cores were grossly overloaded.
The fixer also read the tests in these folders that are new since b96f799d.

The folders were `members`, `launch`, `disk`, `ensemble`, `churn`, `spawning`, `worlds`, `news`, `audit`, `harness`, `python` and `abi`,
and the cases of `ensemble`, `launch`, `signals`, `output`, `slurm`, `checkpoints`, `recipes`, `tools`, `guide` and `machines`.
`ensemble`, `audit`, `news`, `abi` and the sanitized build got less than one whole pass. `signals/term_twice_behind_env` was left out.
About ten runs of a test cannot show that it fails less than once in thousands.

## The product

| Test | Failed | Cause |
|---|---|---|
| `test_a_reader_that_pauses_costs_a_leftover_no_time`, `test_a_filter_outlasts_the_linger_if_its_reader_is_slow` | 4 of 4, then 0 of 15 | [slow_look](../bugs/slow_look.md) |
| `test_an_expelled_machine_is_not_resumed_to_save`, with no expulsion | 2 of 86 | [stopped_in_vfork](../bugs/stopped_in_vfork.md) |
| `test_each_member_is_done_once_though_everything_is_killed_again_and_again` | 1 of 8, then 0 of 3 | The attempt without a folder that CI had shown |

## The tests

| Test | Failed before, and after | Cause, and the new staging |
|---|---|---|
| `test_a_restore_that_needs_a_damaged_pack_...` | 2, then 0 of 103 | Rank 2's empty window had the first pack to itself, so cutting that did no harm. It now picks a pack with bytes. The other failure was as in the next row |
| `test_a_later_job_on_other_machines_restores_...` | 1 of 15, then 0 of 67 | Another rank's line came between two of rank 0. It now compares the list of results |
| `test_a_pack_over_the_limit_on_file_sizes_...` | 1 of 7, then 0 of 29 | Two windows were over the limit only if they shared a pack. Now each is |
| `test_an_expelled_machine_is_not_resumed_to_save` | 2 of 86, then 0 of 64 | Its job had no handler, and so ended 1 s after the expulsion, just when the test sent its signal. The job now survives |
| `test_a_step_that_slurm_ends_...` | 1 of 2, then 0 of 29 | Presumably the agent saw its engine die, and ended before Slurm killed it. It is now stopped first |
| `checkpoints/lost_new_pack` | 1 of 9, then 0 of 24 | Presumably the script deleted the pack only after the sync. The disk now waits for it |
| `machines/late_substitute-paused` | 1 of 8, then 0 of 9 | One look through `/proc` missed a rank. It now looks until it has both |
| `ensemble/killed_packer` | By reading | An expected failure with 1 s to spare. The script now waits for the kill |

## One test harming another

| Where | Fault |
|---|---|
| The harness | Any process on the host whose name was not UTF-8 failed every test that ended meanwhile: 53 here. A test for this passed, but was dropped, since it fails runs of older checkouts on the same host |
| The harness, by reading | At a test's end it killed the sessions of commands that had long ended, whose numbers another test's orphans may have by then |
| The harness, by reading | It signalled a job's processes in the order of their numbers, which wrap around. 860 runs in rotated orders showed no failure for that |
| `launch/agent_orphans`, `signals/wrapped_orphan`, `ensemble/timeout_orphan`, by reading | Up to 10 s after a rank's end they killed whatever had its number, and failed. They now check its folder |

## The other failures

A second fixer (a model) read their logs. All but those of `output/slow_filter` came in the eight minutes of the worst overload. No bound was changed.

| Test | Failures | What the logs show | Bound, and its seconds in CI |
|---|---|---|---|
| `slurm/requeue` | 1 | A node's engine was killed from outside, most likely by the harness's second fault above. Slurm leaves a step in a session whose leader has ended, and two other tests ended in that very second. This was not repeated | |
| `ensemble/background_step` | 2 | Its time limit, with 39 and 48 of 60 members done, and no archive cut short | 120 s, 28 |
| `launch/next_share-lossy` | 1 | Its time limit. A run beside it passed in 137 s | 140 s, 8.9 |
| `output/heredoc_helper` | 2 | The job ended as it should, but after 10 and 15 s | 10 s, 2.5 |
| `output/tty_wrapper-bashrc` | 1 | The job's time limit, in a run that took 23 s in all. One rank's shell had yet to print anything, and the log does not say why | 10 s, 0.3 |
| `slurm/wall_time` | 1 | The script's own `timeout` struck before the ranks had finished their save | 18 s for each of three jobs, 10.7 for all |
| `test_finished_members_are_kept_...` | 1 | No hang: the sanitized job still made 660 epochs a second | 60 s |
| `output/slow_filter` | 2 | All lines came, but after 10 and 15 s | 6 s, 0.7 |
| `machines/frozen_spare` | 2 | Its time limit. It needs 14 s for the pause and then 8 s of steps, and its passes slowed with the load from 24 to 46 s | 40 s |

These were not looked into beyond their output.

| Test | Failures | Bound, and its seconds in CI |
|---|---|---|
| `machines/shrunk_never_saves` | 4 | 40 s, 6.6 |
| `test_an_engine_keeps_no_thread_descriptor_or_mapping_...` | 4 | 26 s, 7.0 sanitized |
| `test_the_news_of_a_death_waits_for_no_probe` | 3 | 60 s, 19.7 sanitized. A thin margin |
| `output/slow_reader` | 2 | 160 s, 14.9. It has 256 machines |
| `checkpoints/data_limit` | 1 | 60 s |

Another 24 failures came from the set-up: the loader's warnings while the preloaded library was missing, and a build under a running test.

## A second pass

That fixer then made over 2,300 runs with the same delays and no sanitizers, and none failed.
They were nearly three passes over `ensemble`, `audit`, `churn` and `news`, without the pool of 256 ranks, and five or more runs of most tests that are new or changed since 557bb63b.

| Test | By reading | Change |
|---|---|---|
| `slurm/requeue` | Slurm checks time limits every 30 s, and started the second job just after a check. With its controller stopped for 3 s, the check came just after the start instead. A model that began 2 s late was then stopped again, and the case failed | The second job gets a longer limit. The same trial then passed |
| `ensemble/killed_packer` | It could have held if gzip took 1 s to die, or if the kill missed | The script waits for gzip, and a missed kill ends the case |
| `ensemble/timeout_orphan` | The model had 1 s to die | It has 10 s, and would otherwise live for 100 s |
| `epochs/repair_unheard` | Its cut misses if the repairer is 0.15 s late | None. With a forced delay the call fails, so the plain case holds without showing anything, and `during` still fails as expected |
