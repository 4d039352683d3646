# Journal

These entries give the reasons for Tidelock's design: each problem, the options with their numbers, and what failed. An entry tells of the time when it was written, so [the manual](../README.md#manual) is the place for today's behaviour.
Older entries use old names and old folders of cases, to which [names](names.md) is the key. The [glossary](../docs/glossary.md) has today's terms.

## Epochs, locks and reports

| Entry | Subject |
|---|---|
| [01-epochs-and-failure](01-epochs-and-failure.md) | How passive-target epochs and news of failures interact |
| [02-flush-against-reclaim](02-flush-against-reclaim.md) | Settling the race between an acknowledgment and a reclaim |
| [03-leases](03-leases.md) | Keeping abandoned requests from landing late |
| [asking-the-origin](asking-the-origin.md) | The same promise without trust in a clock |
| [ends-before-news](ends-before-news.md) | Why news of a failure never overtakes a write |
| [unanswered-unlocks](unanswered-unlocks.md) | An unlock that was applied, and whose answer was lost |
| [completing-calls](completing-calls.md) | No success for a write that was not saved, also with threads |
| [intents](intents.md) | The turns of `MPI_Win_lock_all` and exclusive locks |
| [round-trips](round-trips.md) | The two assertions that take a step from four round trips to one |
| [fewer-questions](fewer-questions.md) | Dating locks in gates, and counting the echoes of every link |
| [short-steps](short-steps.md) | When a worker runs on a core that several computing ranks share |
| [patient-jobs](patient-jobs.md) | Why an unchanged program waits out a silence |
| [04-ranges](04-ranges.md) | Exact ranges, paid for only at a reclaim |
| [range-tiles](range-tiles.md) | Ranges in batches, and long jobs in slices |
| [report-digests](report-digests.md) | Noticing a plain store into a report's bytes |
| [one-write-path](one-write-path.md) | One function records every write to a window |
| [suspicions-cleared](suspicions-cleared.md) | Suspected bugs that reading ruled out |

## Within a machine

| Entry | Subject |
|---|---|
| [06-same-machine](06-same-machine.md) | Epochs through the engine, or by the rank itself |
| [gates](gates.md) | Direct stores for every kind of epoch |
| [gate-lines](gate-lines.md) | Taking turns for a gate's lock |
| [gate-steps](gate-steps.md) | Writing through a gate in steps |
| [single-stores](single-stores.md) | One store at a time, which replaced those steps |
| [wide-sweep](wide-sweep.md) | The slowest rows of a sweep over all one-sided calls |
| [08-lanes](08-lanes.md) | Local messages that go round the engine |
| [boards-and-shelves](boards-and-shelves.md) | Shared buffers for collectives, and send pools for messages |
| [delegation](delegation.md) | An owner that is inside MPI makes the copies to and from its own arrays |
| [win-create](win-create.md) | Moving a program's pages to speed up `MPI_Win_create`, since removed |
| [isolation](isolation.md) | Keeping one rank's overrun from other ranks' memory |
| [halted-processes](halted-processes.md) | Finding a rank that a debugger or a freezer has stopped |

## The engine and the network

| Entry | Subject |
|---|---|
| [07-waiting](07-waiting.md) | Waiting when engines have no core of their own |
| [13-engine-threads](13-engine-threads.md) | One engine thread, and attempts at a second |
| [workers](workers.md) | A worker on each core |
| [bounded-turns](bounded-turns.md) | Why heavy work does not pass for a fault |
| [data-path-parts](data-path-parts.md) | Splitting `DataPath` into parts |
| [09-packet-loss](09-packet-loss.md) | The hot queue under packet loss |
| [lossy-paths](lossy-paths.md) | What one host's packet loss costs, and repeating frames |
| [14-short-cuts](14-short-cuts.md) | Resuming a stream between two cuts |
| [11-large-copies](11-large-copies.md) | Copies of large puts, on two kinds of host |
| [12-packets](12-packets.md) | Transports compared, and merging requests |
| [bypass](bypass.md) | Short frames as datagrams |
| [postcards](postcards.md) | Messages straight between ranks, since removed |
| [early-copies](early-copies.md) | Their safe successor, and a worker that keeps the core |
| [crowds](crowds.md) | Relays for a target that a thousand machines want |

## Membership and worlds

| Entry | Subject |
|---|---|
| [failure-detector](failure-detector.md) | Gossiping evidence of life |
| [expulsion](expulsion.md) | Agreeing on who has failed |
| [slow-machines](slow-machines.md) | Naming a machine that is slow, and no other |
| [final-cut-off](final-cut-off.md) | Why being cut off is final |
| [start-and-end](start-and-end.md) | The last message of the roll call, and the first close at the end |
| [directory](directory.md) | A directory of machines, ranks and worlds that can grow |
| [new-ranks-in-engines](new-ranks-in-engines.md) | Choosing slots, using them again, and the status of a job with several worlds |
| [attempts-as-worlds](attempts-as-worlds.md) | Where an ensemble's scheduler runs, how an attempt gets its cause, and what a slot's turn-around costs |
| [news](news.md) | Telling only those who take part, and dropping what all have heard |
| [joining](joining.md) | Machines that join and retire, and why the small quorums stay safe |

## Checkpoints and recovery

| Entry | Subject |
|---|---|
| [checkpoints](checkpoints.md) | Who decides, where the copies are, and how changes are found |
| [checkpoints-in-a-changing-job](checkpoints-in-a-changing-job.md) | Stores by slot, failure domains, drains, saves in the background, and saves that every list forgot |
| [smaller-saves](smaller-saves.md) | Compressing the copies that cross machines |
| [checkpoints-in-a-storm](checkpoints-in-a-storm.md) | Handing names to machines that join, and captures that wait for no other machine |
| [checkpoints-on-disk](checkpoints-on-disk.md) | One catalog, packs by machine, and keeping late writers out |
| [spares](spares.md) | Spares and replacements |
| [respawn](respawn.md) | Respawning and spawning in the library, and when a rank of a later world may end |
| [agreement](agreement.md) | Agreement, and creating communicators with it |
| [ensembles-of-programs](ensembles-of-programs.md) | The scheduler and the folder of `tidelock ensemble` |
| [ensemble-recovery](ensemble-recovery.md) | The ensemble's first design for recovery |
| [storm](storm.md) | 16,384 ranks on real machines, while one is lost every minute |
| [ensemble-that-heals](ensemble-that-heals.md) | How it outlives its ranks and its job, and measures goodput |
| [ensemble-at-scale](ensemble-at-scale.md) | Its waits, queues and greatest possible speed |

## The MPI library

| Entry | Subject |
|---|---|
| [api-description](api-description.md) | One description for every binding |
| [handles-and-errors](handles-and-errors.md) | Checked handles, and error codes |
| [datatypes](datatypes.md) | How a datatype is stored and walked |
| [messages](messages.md) | The message protocol |
| [collective-algorithms](collective-algorithms.md) | How the collectives are built |
| [costs-of-large-communicators](costs-of-large-communicators.md) | Splits, groups, all-to-all calls and idle links at thousands of ranks |
| [collectives-under-failure](collectives-under-failure.md) | When a collective gives up |
| [files](files.md) | MPI-IO |
| [file-lock-around-the-check](file-lock-around-the-check.md) | Ordering a paused holder's file write |
| [fortran](fortran.md) | Modules of interfaces over C++ entry points |
| [fortran-descriptors](fortran-descriptors.md) | Passing buffers by the compiler's own descriptors |
| [fortran-check](fortran-check.md) | Refusing wrong Fortran calls at build time |

## Launching and installing

| Entry | Subject |
|---|---|
| [launcher](launcher.md) | An agent for each machine |
| [binding](binding.md) | Binding ranks when there are cores to spare |
| [leftovers](leftovers.md) | One rule for what ranks leave running |
| [reserved-spool](reserved-spool.md) | Room for the output of a host that has lost `mpiexec` |
| [slurm-and-other-mpis](slurm-and-other-mpis.md) | Fitting in with Slurm and other MPIs |
| [step-for-each-node](step-for-each-node.md) | A Slurm step for each node |
| [record-of-a-run](record-of-a-run.md) | Reading events that several machines wrote, and counting messages |
| [unchanged-models](unchanged-models.md) | MITgcm and ROMS through faults under Slurm |
| [srun](srun.md) | Starting ranks with `srun`, through PMI-2 |
| [ipv6](ipv6.md) | Which version of IP a job uses |
| [old-systems](old-systems.md) | Building on the systems that clusters run |

## Measurements

| Entry | Subject |
|---|---|
| [05-baseline](05-baseline.md) | The first commit that did the whole job |
| [benchmark-fairness](benchmark-fairness.md) | Configuring the other MPIs fairly |
| [figures](figures.md) | Every run behind the manual's comparison with them |
| [figures-before](figures-before.md) | Earlier figures |
| [speed](speed.md) | What went wrong in taking those |
| [call-timings](call-timings.md) | Every family of calls, before workers and shared buffers |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The speed that the fixes cost |
| [10-real-machines](10-real-machines.md) | The first runs on separate machines |
| [real-machines-2](real-machines-2.md) | The second set of runs |
| [real-machines-3](real-machines-3.md) | The third |
| [processor-quota](processor-quota.md) | What limits the ensemble on one-core machines |

## Testing

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | Checking from inside every window's memory |
| [history-checker](history-checker.md) | Judging histories without a shared clock |
| [audit](audit.md) | An independent audit of the promises |
| [audit-programs](audit-programs.md) | Varying the programs as well as the faults |
| [one-checker](one-checker.md) | Merging two recorders and checkers |
| [fault-tests](fault-tests.md) | How fault tests order their steps |
| [fault-runs](fault-runs.md) | Early runs of those tests |
| [chance-in-tests](chance-in-tests.md) | Tests that failed by chance |
| [shared-cores](shared-cores.md) | Letting tests that mostly wait share cores |
| [own-cores](own-cores.md) | Giving tests their own cores |
| [thread-sanitizer](thread-sanitizer.md) | The engine under ThreadSanitizer |

## Reviews

| Entry | Subject |
|---|---|
| [caveats](caveats.md) | Each caveat of the manual, and whether it hid a bug |
| [changed-tests](changed-tests.md) | Tests that changed when the engine was rewritten |
| [strictness-of-changed-tests](strictness-of-changed-tests.md) | Tests that changed with the later fixes |
| [checks/delegation](checks/delegation.md) | Trials of owners' copies under stops and kills, and of the library's fault handler |
| [checks/assertions-and-news](checks/assertions-and-news.md) | Trials of the two window keys, lossy hosts, revocations and spares |
| [checks/directory-and-simulator](checks/directory-and-simulator.md) | Trials of the directory, the data path's parts and the simulator |
| [checks/disk](checks/disk.md) | Trials of checkpoint folders under kills, power cuts, damage and rival jobs |
| [checks/ensemble-on-hosts](checks/ensemble-on-hosts.md) | Trials of `tidelock ensemble` under cuts, freezes and power losses |
| [checks/fast-paths](checks/fast-paths.md) | Trials of early copies, guarded loops, structs in gates and delegation under faults |
| [checks/healing](checks/healing.md) | Trials of new ranks and the ensemble under deaths, drains, joins and cuts |
| [checks/languages](checks/languages.md) | Trials of logs at an abort, Python's endings, freed receives and `mpifort`'s check |
| [checks/launcher](checks/launcher.md) | Trials of host lists, Slurm's steps, exit statuses and leftovers |
| [checks/leases](checks/leases.md) | Trials of dates in gates, other links' echoes and early copies, under cuts and still clocks |
| [checks/locks](checks/locks.md) | Trials of the promises under load, of intents, and of busy machines |
| [checks/protocol](checks/protocol.md) | Fresh seeds after joins and retirements, the strictness of the checkers, and the proof of the quorums |
| [checks/reports-and-files](checks/reports-and-files.md) | Trials of report digests, programs' file locks and late file changes |
| [checks/saves](checks/saves.md) | Trials of saves in the background, and of checkpoints while every machine is replaced |
| [checks/saves-in-a-storm](checks/saves-in-a-storm.md) | Trials of names that change hands, of the order of captured saves, and of spare blocks |
| [checks/second-look](checks/second-look.md) | Trials of the fixes that those checks made |
| [checks/smaller-saves](checks/smaller-saves.md) | Trials of compressed saves, repairs and restores |
| [checks/simulator](checks/simulator.md) | Two staged stories in place of seeds, a death that was never gossiped, and a review of changed tests |
| [checks/splits](checks/splits.md) | Trials of large splits, groups, all-to-alls and drains, and how long a lossy host stays |
| [left-out-of-the-manual](left-out-of-the-manual.md) | Timings and details that the reference pages and those on the design no longer carry |
| [layout-review](layout-review.md) | The source, read as a stranger would |
| [layers](layers.md) | Making the library's folders depend one way |
| [names](names.md) | Old names and their replacements |
| [lost-commits](lost-commits.md) | Hashes that the journal names and the history lacks |

## Bugs

Each entry in `bugs/` tells of one bug or a few related ones, with the cause and any fixes that were tried. The README lists [those that are open](../README.md#known-issues).

- **Epochs and locks:**
  [await-store](bugs/await-store.md), [class_changes](bugs/class_changes.md), [dead-segment](bugs/dead-segment.md), [early-unlock](bugs/early-unlock.md),
  [flush-within-a-put](bugs/flush-within-a-put.md), [freed-is-failed](bugs/freed-is-failed.md), [held-by-third](bugs/held-by-third.md), [idle-flush-all](bugs/idle-flush-all.md),
  [lazy-lock](bugs/lazy-lock.md), [lock-all-order](bugs/lock-all-order.md), [mixed-rejection](bugs/mixed-rejection.md), [mpix_call_bound](bugs/mpix_call_bound.md),
  [no_mem_epoch](bugs/no_mem_epoch.md), [overtaken-reader](bugs/overtaken-reader.md), [paused-sharer](bugs/paused-sharer.md), [polling-by-request](bugs/polling-by-request.md), [post_after_fence](bugs/post_after_fence.md),
  [revoked_creation](bugs/revoked_creation.md), [slept-through-cut-off](bugs/slept-through-cut-off.md), [starved_lock](bugs/starved_lock.md), [stuck-arbiter](bugs/stuck-arbiter.md), [traced-thread](bugs/traced-thread.md)
- **Late or repeated writes:**
  [applied_twice](bugs/applied_twice.md), [dead-write](bugs/dead-write.md), [reported-dead](bugs/reported-dead.md), [revoked-put](bugs/revoked-put.md),
  [split_put](bugs/split_put.md), [still-clock-post](bugs/still-clock-post.md), [still-clock-write](bugs/still-clock-write.md), [told-by-file](bugs/told-by-file.md), [told-while-holding](bugs/told-while-holding.md)
- **Reports:**
  [doubt-after-rejection](bugs/doubt-after-rejection.md), [failed-write-report](bugs/failed-write-report.md), [finalize-holder](bugs/finalize-holder.md),
  [masked-report](bugs/masked-report.md), [report_after_restore](bugs/report_after_restore.md), [second_window](bugs/second_window.md),
  [store_after_report](bugs/store_after_report.md), [store_in_long_report](bugs/store_in_long_report.md)
- **Window memory and limits:**
  [attach_threads](bugs/attach_threads.md), [clang_aligned_moves](bugs/clang_aligned_moves.md), [exec_zeroes](bugs/exec_zeroes.md), [file_limit](bugs/file_limit.md),
  [file_limit_leaders](bugs/file_limit_leaders.md), [file_limit_reuse](bugs/file_limit_reuse.md), [fork_finalize](bugs/fork_finalize.md), [no_thread](bugs/no_thread.md),
  [oom_order](bugs/oom_order.md), [page_moves](bugs/page_moves.md), [shrunk_cpuset](bugs/shrunk_cpuset.md), [stalled_file](bugs/stalled_file.md),
  [zeroed_shared](bugs/zeroed_shared.md)
- **Checkpoints and spares:**
  [drop-keeps](bugs/drop-keeps.md), [drop-twice](bugs/drop-twice.md), [late_drop](bugs/late_drop.md), [minority-restore](bugs/minority-restore.md),
  [never-remade](bugs/never-remade.md), [own_lock_refused](bugs/own_lock_refused.md), [rack_after_repair](bugs/rack_after_repair.md), [size-but-changed](bugs/size-but-changed.md),
  [spare-held](bugs/spare-held.md), [sparse-save](bugs/sparse-save.md), [stale-copy](bugs/stale-copy.md)
- **Network and membership:**
  [behind-reads](bugs/behind-reads.md), [busy_sender](bugs/busy_sender.md), [crash_in_cut](bugs/crash_in_cut.md), [engine_growth](bugs/engine_growth.md),
  [first_dial](bugs/first_dial.md), [healed_cut_off](bugs/healed_cut_off.md), [idle_firewall](bugs/idle_firewall.md), [late_expulsion](bugs/late_expulsion.md),
  [mass_silence](bugs/mass_silence.md), [membership_open](bugs/membership_open.md), [own_datagram](bugs/own_datagram.md), [relay_restart](bugs/relay_restart.md),
  [revoke_crash](bugs/revoke_crash.md), [sick_host](bugs/sick_host.md), [udp_blocked](bugs/udp_blocked.md), [udp_pairs](bugs/udp_pairs.md), [woken_cut_off](bugs/woken_cut_off.md),
  [wrong_culprit](bugs/wrong_culprit.md)
- **Messages:**
  [bsend_growth](bugs/bsend_growth.md), [cancel_freed](bugs/cancel_freed.md), [deaf_after_no_mem](bugs/deaf_after_no_mem.md), [disconnect_early](bugs/disconnect_early.md),
  [gives-up](bugs/gives-up.md), [last-messages](bugs/last-messages.md), [partition_revoked](bugs/partition_revoked.md), [partition_unintroduced](bugs/partition_unintroduced.md),
  [partitioned_tags](bugs/partitioned_tags.md), [shunned_late](bugs/shunned_late.md)
- **Collectives and communicators:**
  [board_slip](bugs/board_slip.md), [deserted_board](bugs/deserted_board.md), [funnel](bugs/funnel.md), [graph_split](bugs/graph_split.md),
  [groups_cut_off](bugs/groups_cut_off.md), [groups_twice](bugs/groups_twice.md), [in_place_bits](bugs/in_place_bits.md), [intercomm_hangs](bugs/intercomm_hangs.md),
  [no_mem_entry](bugs/no_mem_entry.md), [op_alignment](bugs/op_alignment.md), [persistent_late](bugs/persistent_late.md), [revoked_leader](bugs/revoked_leader.md),
  [team_leak](bugs/team_leak.md), [waitall_blind](bugs/waitall_blind.md)
- **Other calls:**
  [callback_lock](bugs/callback_lock.md), [calls_still_open](bugs/calls_still_open.md), [exit_handlers](bugs/exit_handlers.md),
  [external32-partial-item](bugs/external32-partial-item.md), [handler_longjmp](bugs/handler_longjmp.md), [small_still_open](bugs/small_still_open.md),
  [type_blowup](bugs/type_blowup.md)
- **Files under a window's lock:**
  [file-check-before-wait](bugs/file-check-before-wait.md), [file-fence-too-wide](bugs/file-fence-too-wide.md), [file-last-late-changes](bugs/file-last-late-changes.md),
  [file-lock-elsewhere](bugs/file-lock-elsewhere.md), [file-lock-left-out-shared-holders](bugs/file-lock-left-out-shared-holders.md), [file-holders-own-part](bugs/file-holders-own-part.md), [file-one-rule](bugs/file-one-rule.md), [file-other-late-changes](bugs/file-other-late-changes.md),
  [file-shared-holder](bugs/file-shared-holder.md), [holder_scratch](bugs/holder_scratch.md), [seek-before-grant](bugs/seek-before-grant.md), [unfenced-file](bugs/unfenced-file.md)
- **File locks:**
  [file-claim-behind-stopped-holder](bugs/file-claim-behind-stopped-holder.md), [file-lock-corners](bugs/file-lock-corners.md),
  [file-lock-outlives-holder](bugs/file-lock-outlives-holder.md), [file-program-locks](bugs/file-program-locks.md), [file-starved-writer](bugs/file-starved-writer.md),
  [file-stopped-resize](bugs/file-stopped-resize.md)
- **Other file calls:**
  [failed-call-moves-pointer](bugs/failed-call-moves-pointer.md), [file-device-read-all](bugs/file-device-read-all.md), [file-linked-input](bugs/file-linked-input.md),
  [file-many-files](bugs/file-many-files.md), [file-not-revoked](bugs/file-not-revoked.md), [file-view-blowup](bugs/file-view-blowup.md),
  [file-view-refused](bugs/file-view-refused.md), [late-merge](bugs/late-merge.md), [private-files](bugs/private-files.md), [shared-pointer-reset](bugs/shared-pointer-reset.md),
  [sync-flushed-nothing](bugs/sync-flushed-nothing.md), [unchecked-file-error](bugs/unchecked-file-error.md)
- **Fortran:**
  [flang-smallest-real](bugs/flang-smallest-real.md), [fortran-lookalike-buffers](bugs/fortran-lookalike-buffers.md), [fortran-missing-names](bugs/fortran-missing-names.md),
  [fortran-old-style](bugs/fortran-old-style.md), [fortran-second-module](bugs/fortran-second-module.md), [fortran-section-wrong-cells](bugs/fortran-section-wrong-cells.md),
  [fortran-send-copied-back](bugs/fortran-send-copied-back.md), [fortran-sync-component](bugs/fortran-sync-component.md),
  [fortran-wrapped-component](bugs/fortran-wrapped-component.md)
- **Python:**
  [python-allreduce](bugs/python-allreduce.md), [python-dropped-buffers](bugs/python-dropped-buffers.md), [python-uncaught](bugs/python-uncaught.md)
- **Starting a job:**
  [closed_descriptors](bugs/closed_descriptors.md), [half_scheduled](bugs/half_scheduled.md), [host_lists](bugs/host_lists.md), [large_stack](bugs/large_stack.md),
  [old_library](bugs/old_library.md), [one_host_listens](bugs/one_host_listens.md), [pbs_attach](bugs/pbs_attach.md), [silence_at_start](bugs/silence_at_start.md), [pe_one](bugs/pe_one.md), [pe_sockets](bugs/pe_sockets.md),
  [readable_key](bugs/readable_key.md), [silent_settings](bugs/silent_settings.md), [stack_lowered](bugs/stack_lowered.md), [start_surroundings](bugs/start_surroundings.md),
  [unlike_hosts](bugs/unlike_hosts.md), [wrapped_ranks](bugs/wrapped_ranks.md), [wrapper_descriptor](bugs/wrapper_descriptor.md)
- **Ending a job:**
  [abort_log](bugs/abort_log.md), [aborts_behind_a_cut](bugs/aborts_behind_a_cut.md), [after_finalize](bugs/after_finalize.md), [agent_orphans](bugs/agent_orphans.md),
  [closing_lists](bugs/closing_lists.md), [early-survivor](bugs/early-survivor.md), [exit_code](bugs/exit_code.md), [killed-in-finalize](bugs/killed-in-finalize.md), [late_handler](bugs/late_handler.md),
  [lost_group](bugs/lost_group.md), [session_end](bugs/session_end.md), [stay_after_end](bugs/stay_after_end.md)
- **Signals and suspension:**
  [follower_timeout](bugs/follower_timeout.md), [long_save](bugs/long_save.md), [lost_signal](bugs/lost_signal.md), [lost_suspend](bugs/lost_suspend.md),
  [scheduler_signals](bugs/scheduler_signals.md), [stale_save](bugs/stale_save.md), [stopped_engine](bugs/stopped_engine.md), [suspended_job](bugs/suspended_job.md),
  [suspended_shares](bugs/suspended_shares.md), [term_by_name](bugs/term_by_name.md), [term_status](bugs/term_status.md), [term_suspended](bugs/term_suspended.md),
  [term_twice_behind_env](bugs/term_twice_behind_env.md), [uneven_resume](bugs/uneven_resume.md)
- **Input and output:**
  [cut_input](bugs/cut_input.md), [dropped_output](bugs/dropped_output.md), [false_spool_loss](bugs/false_spool_loss.md), [full_spool](bugs/full_spool.md),
  [launcher_link](bugs/launcher_link.md), [stopped_backlog](bugs/stopped_backlog.md), [stopped_launcher](bugs/stopped_launcher.md), [tty_output](bugs/tty_output.md)
- **What ranks leave running:**
  [bursty_helper](bugs/bursty_helper.md), [chatty_leftover](bugs/chatty_leftover.md), [drained_filter](bugs/drained_filter.md), [filtered_output](bugs/filtered_output.md),
  [helper_input](bugs/helper_input.md), [monitor_holds_filter](bugs/monitor_holds_filter.md), [named_filter](bugs/named_filter.md), [polling_wrapper](bugs/polling_wrapper.md),
  [sleeping_helper](bugs/sleeping_helper.md), [slow_filter](bugs/slow_filter.md)
- **The `tidelock` command and events:**
  [event_log](bugs/event_log.md), [job_notes](bugs/job_notes.md), [quiet_tools](bugs/quiet_tools.md), [stale_job](bugs/stale_job.md), [unheard_stop](bugs/unheard_stop.md),
  [unseen_save](bugs/unseen_save.md), [wrong_target](bugs/wrong_target.md)
- **The guide and the ensemble:**
  [ensemble-all-stall](bugs/ensemble-all-stall.md), [ensemble-returns](bugs/ensemble-returns.md), [guide-recipes](bugs/guide-recipes.md), [guide-start](bugs/guide-start.md),
  [guide_no_answer](bugs/guide_no_answer.md)

## Paths not taken

`paths/` keeps designs that lost or were removed, and trial programs, as patches against the source of their time.

| Subject | Patch | What it has | Entry |
|---|---|---|---|
| Within a machine | [local-bounds](paths/local-bounds.patch) | The programs that timed bare copies | [gate-steps](gate-steps.md) |
| | [stepped-writes](paths/stepped-writes.patch) | Writes in steps | [single-stores](single-stores.md) |
| | [regain-gate](paths/regain-gate.patch) | A thread waits for another thread to finish its sync | [wide-sweep](wide-sweep.md) |
| | [delegated-long-writes](paths/delegated-long-writes.patch) | The owner makes long writes too | [wide-sweep](wide-sweep.md) |
| | [loose-words](paths/loose-words.patch) | A loop of guarded stores for indexed words | [wide-sweep](wide-sweep.md) |
| | [page-moves](paths/page-moves.patch) | Moving a program's pages | [bugs/page_moves](bugs/page_moves.md) |
| The engine's threads | [hot-socket-and-prefetch](paths/hot-socket-and-prefetch.patch) | Polling the busiest socket | [07-waiting](07-waiting.md) |
| | [sending-thread](paths/sending-thread.patch) | A thread for sending | [13-engine-threads](13-engine-threads.md) |
| | [workers-own-targets](paths/workers-own-targets.patch) | Workers that own their targets | [workers](workers.md) |
| The network | [transports](paths/transports.patch) | Transports on loopback | [12-packets](12-packets.md) |
| | [transports-across-hosts](paths/transports-across-hosts.patch) | Transports between hosts | [processor-quota](processor-quota.md) |
| | [streaming-and-sendfile](paths/streaming-and-sendfile.patch) | Large puts without plain copies | [11-large-copies](11-large-copies.md) |
| | [late-acknowledgments](paths/late-acknowledgments.patch) | Delayed acknowledgments | [ensemble-at-scale](ensemble-at-scale.md) |
| | [postcards](paths/postcards.patch) | Messages straight between ranks | [postcards](postcards.md) |
| Checkpoints | [checkpoint-parity](paths/checkpoint-parity.patch) | Parity in place of second copies | [checkpoints](checkpoints.md) |
| | [disk-writers-and-own-pieces](paths/disk-writers-and-own-pieces.patch) | Writing several packs at once, and a shorter way to restore | [checkpoints-on-disk](checkpoints-on-disk.md) |
