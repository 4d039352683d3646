# The tests that changed after 1e9a6021

A reader who wrote none of the changes went through `git diff -M --diff-filter=MDR 1e9a6021 -- tests` up to `16f6f7e0`.
The verdicts are model-labelled. They come from reading alone: nothing was built, and no test was run.

## Weakened

| Test | What was lost | Now |
|---|---|---|
| `queue_behind locked` (`ba785e52`) | The program went back to its form in 0.5.0, which has no window and ignores its argument. So the line repeated the plain case. The locked form was an open bug before `8d479c77` | It has its window again (`2ae2da60`), exactly as in `e20b0527`, and must pass |

## Rightly outdated

| Test | Why, and what it requires now |
|---|---|
| `iwrite_unlock` | A holder's part no longer lands within its call, which was the cause of a lost write. It must now be absent until all have called, and a refusal must write no rank's part. Both are stricter |
| `checkpoint_that_finds_no_memory_keeps_the_old_one`, `KeepTheOldCheckpointWhenMemoryIsShort` | One short machine no longer fails a save, since its copies go elsewhere. The first starves three machines of four, and the second has only two. Their checks are the same, and `CopiesGoToMachinesThatHaveMemory` has the old staging |
| `NeverFinishesASaveThatWasRefused` | The same cause. Memory also comes back before the census, so a wrong one could now finish the save |
| `disk_format_test` | A catalog tells saves apart by their ids, so two terms of the model's author may no longer give the same one. The version that counts as later is one above the present. Seeds and checks are the same |
| `test_teams_save_and_leave_a_slow_machine` | It stopped slowing the machine once that was named, and a team may rightly go back to one that has recovered. The fault now lasts until both teams have started again, so they must save while it is slow. The checks are the same. The moves share the guard of 120 s, where they had 60 s of their own |
| `test_hosts_that_share_no_folder_print_the_whole_table` | The calm run now saves as the storm does, so its share of saving is no longer 0. Nothing replaces that one check |
| `test_an_installed_tree` | The installed example runs on teams. It still kills rank 5, and requires the answer and the restart. The kill comes at the start, since a team may draw no member |
| `unseen_save` | A save now does without one silent machine after about 4 s, so one no longer makes it wait long enough to be seen. Two are silent, for the same 8 s, with the same check |
| `churn/sites.py` | Hosts with their own launchers save on `SIGTERM` and exit with 75, as other jobs do |

## The simulator

| Rule | Verdict |
|---|---|
| A joiner's partial replay | Rightly outdated: a welcome no longer has the whole history. Each decision in it must be one that others made, and from the latest on the old strict order applies. Neither the order within a welcome nor its completeness is checked directly. `check_kills` and the check of failed machines cover part of that |
| Failures by family | As strict. Numbers may skip none within a family, and every notice must now bring a new failure, also a rank's first |
| A machine that is set aside | No checker was loosened. The model's connections reset on close where the engine's do. The bound of 5 s on a bystander's call is new. The old rules allow a cut-off after long trouble, so they do not object that a last survivor which is aside is now cut off |
| A sponsor that gives no welcome | Only an expelled one does so. A calm join must still be answered in 5 s |
| A team's progress, and its stalls | Each rule is lifted where ranks also save, or use mirrored windows. No older test runs teams with either |
| `teams_plan` | It erases old attempts early. It draws no further number, so each seed has the same faults |
| Machines established | Each joiner counts once, so a return from an absence cannot fill the count |

## As strict as before

| Test | Change |
|---|---|
| `tests/ensemble` but for the storm, eight scripts in `cases/`, `test_reported.py`, `loss_cost.py`, `sick_cost.py` | Only the program's path. In `tests/mending`, the recovery code is the old example's but for one shared line of options. The places of faults and their delay are the same. `stop_undoes_member` no longer looks for its program with `find` |
| The storm's plan | 200 losses for 100, and 10 spares for 4, with the same checks |
| The storm's verdict and time limit | They run on teams. The verdict's test runs on the old design too |
| `guest_part write unrelated`, `unlock_part lost unrelated`, `late_change group_own_lock_iwrite`, `bystander`, `unnamed_at_grace`, `test_a_holder_cannot_save_after_its_queue_is_dropped` | They were expected failures, and must now pass unchanged |
| `unlock_part`, `test_strips_and_collectives_pass_through_rounds` | One more scene each |
| `test_a_members_saves_outlive_its_machine_and_end_with_it`, `test_an_expelled_host_joins_again_and_waits_longer_each_time` | Further checks |
| `test_no_order_to_drain_leaves_with_a_machine_that_retires` | It shows the status when it fails. The limit is the same |
| `checkpoint_disk_test`, `fuzz/folders`, the pacer's intervals, `task_queue_job`, `checkpoint_world`, `test_unit.py`, `offers.cpp`, the rest of `churn/` | They follow renamed or moved code, with the same values |

## New tests, read for failures by chance

No race was found. These looked like one, and are ordered:

| Test | Why it holds |
|---|---|
| `test_a_crash_during_a_silence_loses_no_checkpoint` | It waits for no repair. But a registrar repairs before it serves a restore, and each name is restored in two rounds before the crash |
| `test_a_name_passes_on_by_a_save_a_drop_or_the_end_of_its_team` | A drop first waits for its rank's background saves |
| `test_a_queue_shows_its_progress_and_a_finished_task_is_never_lost` | The job ends just after the restart, whose event is written at the attempt's end at the latest |
| `test_hosts_strike_themselves_and_the_answer_stays` | Its faults go by the clock, at 1 and 2 s of a run of at least 10. The seed gives them to different teams |
| The tests that list a folder while a job writes it | The folder has a catalog from the start, and the tool follows a save that moves |

Three rest on measured behaviour, which reading cannot settle: `test_copies_on_thin_links_get_no_machine_named`, `test_saves_take_turns_at_the_memory_of_the_job` and `test_teams_save_and_leave_a_machine_that_is_not_sick_but_sets_their_pace`.
The expected failure `saves_after_term` holds by luck only if 40 jobs in a row do. How often one does was not recorded.

`slurm/requeue` runs the example's batch script with the old design only.
