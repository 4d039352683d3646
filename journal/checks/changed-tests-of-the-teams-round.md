# The tests that changed after 4e57cece

A reader who wrote none of the changes went through `git diff --diff-filter=MDR 4e57cece -- tests` up to `cf7e4c8c`, but for `costs.tsv`.
The verdicts are model-labelled. They come from reading, except where a run is named.

## Weakened

| Test | What was lost | Now |
|---|---|---|
| `guest_part write`, `unlock_part lost`, `lost all` and `orphan`, `late_change group_own_lock_iwrite` (`8d479c77`) | The writer no longer held an unrelated lock, or the scene was removed. With no lock its part is refused whatever became of the guarding lock, so no test showed the lost write below | The old forms are expected failures: `guest_part write unrelated`, `unlock_part lost unrelated` and `late_change group_own_lock_iwrite`. `lost all` and `orphan` have the same cause, and got no twins |
| `tail_lock` (`8d479c77`) | The refusal is the new rule, but the limit went from 10 s for one call to 60 s for all | Each refusal has 10 s again. It takes 3 |
| `readers_behind_claim` (`e20b0527`) | It got its 7 s for 21 reads back, and lost the bound of 5 s on one read | It has both |
| The checkpoints' unit stories (`b3051f5e`) | Their data went from compressible to noise, to keep the exact count of memory. Only three stories still asked for compressible data, and none of those of the folder, the census or the turnover | They run with both kinds, without the sanitizers for the second. All pass with the old data, but the one that needs noise to fill its memory |

**The lost write.** In a nonblocking collective write, rank A guards the file and has lost its lock. Rank B holds an unrelated one, and its part replaces what the next holder wrote.
All three old forms passed once each on `4e57cece`, and failed ten times of ten after the change. In `unlock_part` the request does give `MPIX_ERR_LOCK_LOST`, but after the bytes have landed.
[The simpler rule](../files-one-simpler-rule.md) was meant to give up that guard, but also to refuse what it cannot order and change nothing. Here it does neither, and a program that followed the released manual can lose a write.
B cannot tell within its call whether its own lock is the file's. A fix must either refuse every holder's part in a group of several, or wait for the others' calls again.

## Rightly outdated

| Test | Why, and what it requires now |
|---|---|
| `guarded_iwrite`, `rival_iwrites exclusive`, `late_change group_iwrite` | A rank with bytes and no lock is refused beside a holder. `iwrite_unlock` requires that error, that the part changes nothing, and that the blocking call works. `group_iwrite` now shows only that refusal |
| `iwrite_unlock`, `unlock_behind_parked` (now `unlock_beside_absent`), `beside_iwrites`, `unlock_naps` (removed) | No file lock outlasts a call, so their staging cannot arise. The first three keep their checks and limits. Nothing replaces the fourth, since an unlock does no file work |
| `queue_behind locked` | It was an expected failure. A holder writes within its call, so its first write is refused |
| `program_locks tail`, `lustre_tail_lock.sh`, the end of `lustre_late_change.sh` | A guarded change beside a lock to the file's end is refused. They require the error and an unchanged size |
| `late_change within_endless_*`, those scenes of `lustre_late_change.sh`, `moved_folder_gone`, `the_programs_own_file_lock_keeps_no_holder_waiting` | The same rule. They lock a range, with the same faults and checks |
| `kept_lock_unmarked.sh` (now `kept_lock_lifted.sh`), `lustre_locks.c` | Nothing uses attributes. The check is the same |
| `term_kills_packer control` | A step that a signal cuts short must fail, so the control's input ends by itself. The other three scenes are the same |
| `checkpoint` in `members/test_attempts.py` and `faulty.c` | Members may now save. `state/test_members.py` tests that. The other nine failures stay |
| The simulator's membership checker | The earlier limit on an expulsion applies only with teams. It allows that limit for any expulsion there, so it does not check the conditions for an early one |

## As strict, or stricter

| Test | Why |
|---|---|
| `data_limit`, `drop_after_shrinking`, `drop_keeps`, `never_remade`, `passing_shortage` | Copies of constant bytes would now take no memory, so noise keeps the load. Sizes, limits and the byte that is checked are the same |
| `churn/job.py` | It keeps the new event `save` apart from the call of that name |
| `churn/run.py`, `log.hpp` | They gained loads and fields for the new records |
| `churn/rules.py` | It allows one more cause of a replacement, only in a job that had `SIGTERM`, and only after a death by signal 15 on that rank's host. It matches the host and not the rank, which is a little wide |
| `python_extension` (`e20b0527`) | Stricter: 1.5 s of wall time for all three forms, and 15 s for the job |
| `released_spare`, `stale_held`, `empty_machine` (`e20b0527`) | They wait for turns or a state, and for no less time. The checks are the same |
| `alias_in_write`, `attached_alias`, `handed_tile`, `many_mappings`, `queue_behind` (`e20b0527`) | New scenes. The old ones keep their limits and checks |
| `cases/open` | Only new scenes were added. Nine older entries left, and must now pass |
| `late_part`, `unlock_part away`, `recovered` and `resting`, `test_plain_demo.py` | Only comments differ |
| `test_stalls.py`, `test_joining.py`, `harness/evidence.py` | They pass over the new records of time and restarts, and compare the same events |
| `test_recipes.py` | It was changed, and changed back |
| `health/faults.py`, `contract/stagehand.py`, `harness/window.hpp`, `conftest.py`, `preload` | New parameters and fixtures, with the old defaults |
| `harness/test_cases.py` | It exempts a new program whose test runs all its cases |
| The other simulator files, `test_storm.py`, `test_fortran.py`, `test_python.py`, `test_lifetime.py`, `test_worlds.py`, the lists of cases | They only grew, or follow a renamed type. Old scenarios draw the same plans |

## New tests that changed after they landed

| Test | Verdict |
|---|---|
| `test_the_time_limit_leaves_the_last_save_on_disk` | `9b754a13` **weakened** it, by keeping ranks out of MPI to avoid a real loss. `37de9ed0` fixed that loss and restored the test. `9c2c8df9` keeps them out again for `errors=return`, where the program's own check would fail. So no test has a rank answer a peer's `SIGTERM` with `MPI_Abort`, which that commit fixed. `fatal` meets the race only by chance |
| `engine/test_compression.py` (`fa34f2a7`) | The staging was wrong: a burst of 64 KiB made the path fast for a strip. The assertions are the same. A slow path with such bursts may stay uncompressed, and has no test |
| `test_a_thin_link` (`6143d352`) | It gained a rate. At 5 Mbit/s it sends more, and accepts any text about the link, where it required "is full" |
| `test_shares_agree_with_the_programs_own_timers`, `test_hosts_that_share_no_folder…` | The same bounds, on shared cores and on more hosts. `d9f48cdd` took `steps polls=1` out of the sanitized pass, and does not say why |
| The simulator's mirror checker (`a6ef163c`) | Stricter: it excuses a window only if its name was lost too |
| `fortran/teams.f90`, `mirrored.f90` | The same kill and checks, in a form that flang takes |
| The teams' and mirrors' other tests | Additions, formatting, and one message's wording |

**Runs.** The scenes of `guest_part` but for its control, those of `unlock_part`, the two nonblocking ones of `late_change`, `tail_lock`, `readers_behind_claim` and the stories with compressible data each ran ten times, with the same result every time. None ran under the delays or the sanitizers.

## Tests whose data now compresses

A second reader looked for tests whose fault needs the bytes of large puts or of checkpoints' copies. These verdicts are model-labelled too.

**`health/work.cpp` (`b7018dba`) is rightly outdated, and as strict.** A machine is named for `bandwidth` if packets queue on its link and it holds up its ranks. Compressed zeros need do neither.
With noise, each put takes its 16 KiB again. No size, limit or check changed. It also gives the test of a hot target its full link back. This verdict is from reading.

These passed CI with constant data, which no longer had to meet their fault. They now send noise, with the same sizes, limits and checks.

| Program | What needs the bytes |
|---|---|
| `links/roles.c` | The full link of `sick_holder`, `full_blamed`, `shared_uplink`, `failed_alibi`, `no_witness`, `lossy_pair`, `full_pair` and `bad_uplink`, and the large packets of `bad_uplink`, `no_witness` and `deaf_sender` |
| `links/full_link.c`, `network/busy_host.c`, `busy_sender.c`, `epochs/doubt_in_queue.c` | A full link |
| `network/sick_host.c`, `contract/slow_paths.cpp` | A long put on a late or throttled path |
| `checkpoints/small_rack.c`, `small_rack_saves.c` | Copies that count against a limit on memory |
| `checkpoints/frozen_source.c` | A restore that is still under way when its source freezes |

**Runs.** Fifty tests ran three times each, several at once, and without delays or sanitizers. They are all that use these programs or `noise.h`, but for the two scenes of `full_link` that send messages.
Forty-four passed every time. The other six are known issues: `doubt_in_queue`, `deaf_sender`, `full_pair`, `large_rack`, `no_witness large` and `sick_holder late roomy`. Each reached its own verdict of `ok=0` every time, and none failed in its staging.

These were left as they are, from reading alone.

| Test | Why |
|---|---|
| `behind_reads`, `reset_reads`, `count_starves` | Gets fill their links, and are not compressed. The last two have a scene `puts`, which is run only by hand and still sends zeros |
| `accounts/test_a_thin_link`, `wrong_culprit`, `other_link` | They send messages, or puts of under 6 KiB |
| `engine/test_streams.py` | Its data is random already |
| The simulator's thin paths and full links | It gives no link a rate, so none compresses. So it does not test compression either |
| `test_groups_and_their_queue_leave_a_machine_with_a_thin_link`, `health/sick_cost.py` | They run the example on its own fields. The test requires that the ranks leave, so it cannot pass without its fault |
| The audit's cargo, `checkpoints/saver.c` | Their words rise by a constant, so they compress. No link there has a limited rate, but a fault may now strike fewer bytes in flight. **Possibly weaker** |
| `size_but_changed`, `stale_copy_partner`, `srun_quick_exit` | They save constant bytes, and race with a save or restore whose length may have changed. No link has a limited rate. **Possibly weaker** |
