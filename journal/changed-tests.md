# Changes to existing tests, read by somebody else

A rewrite can pass by weakening its tests. So each test that changed between `b46cdb6` and the rewritten engine was compared with its old form, by a reader who wrote neither.
The verdicts are model-labelled, and come from the diffs. The changes to the dialler's, the connector's and the farewell's tests, to `flapping` and to the simulator's excuses had another reader.

## Looser, and restored

| Test | What had gone | Now |
|---|---|---|
| Tickets, on gathered records | The allowance for clocks had grown from 0.2 s to 0.25 s | 0.2 s |
| `test_ensemble.py`, a death under the queue's lock | It no longer said how many bytes the repair erases. The old 4 were a claim, and claims are gone | It expects 0, so a repair that zeroes the counter fails |
| `messaging/messages.cpp` | `MPI_Precv_init_c` had replaced the only call of `MPI_Precv_init` | Half the ranks call each |
| `test_mpif_h_refuses_wide_default_integers` | The refusal itself had been dropped from the header | `test_wide_integers_are_refused` covers `mpif.h` again. The header now judges three calls' arguments, not the option |
| `audit/tickets/timing.py` | A renamed field made the checker raise an exception for two silences within 1 s | Mended |

## Looser, and left

| Test | What has gone | Why it is left |
|---|---|---|
| Tickets' faults | Their kinds are named, not drawn, so no seed gives a new sequence. The three short runs have no expulsion, which the old ones could draw | The rules are the same, and the long trials expel. Drawing kinds needs the old care for a majority |
| `fuzz/input.hpp` | It sent random attachments and detachments. These now pass through `wire::RegionLog`, which no fuzzer writes to | It needs a new fuzzer, of the engine's side of that log |

## Required by a new rule

| Test | Rule |
|---|---|
| Tickets: a refused `MPI_Win_lock_all` counts for the rank's own window | That call now fails for an unseen report there. The refusal must still match a reclaim at that window |
| `abi/wrappers.c`, `test_binding.py`, `fortran/callbacks.f90` | `MPI_File_open` exists now. They make the same checks of another unsupported routine |

## As strict

| Test | Why |
|---|---|
| `test_tickets.py`, otherwise | The same shapes, 1,000 cells and 5 s. The limit of 30 s is beside the 5 s from each fault, not in its place. Forgeries skip the parser, but not a rule. An empty list of faults must now fail |
| `manners/sabotage.cpp` | The planted defect is narrower, and the same message is demanded |
| `messages.cpp`, `kLarge` of 1,600,000 | It must be too long to leave at once, which 300,000 no longer is. Sizes on both sides of the old limit remain |
| Ensemble: the queue moves to rank 5; all copies are killed | The deputy is now on another machine. `rank 3$` can match only the queue's move |
| Ensemble: the hand-in's second visit; rank 0 at the gathering and the report | They follow the only copy that is left, and the rank that now prints |
| Ensemble: the partition waits for "cut off" | That side now waits instead of regrouping. The answer and "no lost ranks" are still demanded |
| `contract/stage.cpp` waits until a frozen engine has stopped | The fault's time is still taken before the signal, so no bound grows. It no longer races a call against a freeze that is under way, which the audit does |
| `engine/spare_core` became `threads.cpp` | The engine no longer moves between cores. Exactly one worker must be bound beside each rank, in two layouts |
| `link_test` | Input is still cut at any byte, and a malformed frame still fails it. Partial writes have left `Link` for the transport, which `engine/test_streams.py` runs. It now also acts on part of a frame |
| `stall_test`, its stalls and leases | The same times and assertions, through the new interface |
| `mailbox_fuzz_test` lost its scribble on the journal | The journal is gone. `gate_fuzz_test` scribbles on what replaced it, and checks guard bytes and recovery |
| The simulator's model rank | It runs the library's own state machines. Old seeds tell other stories, so those that once failed now rest on the unit test that each also has |
| `ledger_test` | The same model, byte by byte, and the same check of merging, with more rounds, long and backward runs, and doubtful and direct reports |
| `harness/window.hpp`, `fortran/shrink.f90` | The same effect by another call |

## `dead_targets_window_is_reported_lost`

It failed once, under sanitizers at a load of over 100: an epoch that failed had left the true value in its buffer. A get through a gate is made at once, so the target can die between it and the unlock. The contract forbids made-up bytes, and the test had demanded no bytes at all. For that one racing epoch, on the target's own machine, it now also accepts the true value. A new check demands that a read begun after the failure leaves its buffer alone.

## Tests whose verdict depended on chance

[chance-in-tests.md](chance-in-tests.md) has the causes and the runs. A second reader's verdicts are [below](#since-143720d).

| Test | What was wrong | Now |
|---|---|---|
| `test_ensemble.py`, every test with a fault | A fault counted as struck if any rank had printed the same action and place, so one death passed for two | The rank must be one that the script names. Two cases that named a range now name each rank |
| The same | One group could draw every member before the other reached its fault | Each captain stops at its fourth ticket until every fault has struck. The members, steps and expected results are the same |
| `test_a_member_resumes_with_a_spare` | The death came 0.09 s into the job, and a spare may take 1 s to count as waiting | The group starts 1 s late |
| `test_both_sides_of_a_healed_partition_agree` | The job takes 0.3 s, and could end before the cut was made | The captains stop until it is made |
| `engine/test_datagrams.py` | Only a busy link sends datagrams, and on a loaded host 2 s could pass without one meeting the rule | The job goes on for 2 s after one has. Forging ends before the closing sums, which may travel as postcards |
| `test_grants_keep_their_order_when_waiters_die` | The holder unlocked once its own machine knew of the deaths. The target's did not yet, granted the lock to a dead waiter, and rightly left a report | The holder unlocks once the target knows. It still expects no report |
| `leave_report`, and five cases of `contract/reports.cpp` | The same assumption, found by reading: a rank that had heard of the holder's death asked the target for its report, without waiting for the lock | They also wait until the target has heard |

## `test_one_host_listens_on_loopback_only`

It counts the job's listening sockets, and each worker now has one for [frames](bypass.md). It expects six instead of four, all on loopback as before.

## Since `143720d`

Every change to an existing test, read from the diffs by somebody who wrote none of them. The verdicts are model-labelled.

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `test_ensemble.py`: which rank a fault struck | Yes: one death passed for two | Stricter |
| The same: captains stop until the faults have struck, or the cut is made | Yes: it raced the job's end | As strict. Every such run now has a pause too, so only `--seconds` runs meet a fault with no rank stopped |
| The same: a spare's group starts 1 s late | Yes: the contract gives a spare that second | As strict |
| `create/children`, `create/writers`, `create/threads` and the audit's programs ask for `MPI_THREAD_SINGLE` | No, but pages now move only at that level | As strict: they would otherwise test no move. New cases cover programs that ask for threads |
| `patience_ends` | It allowed a hold limit that began 3.6 s late | Stricter, by 2 s |
| `MachinesThatCannotHearOfTheFirstAbort…` | No | **Looser for the minority,** which gets 5.1 s and not 3. The longer stay is the fix for a lost abort, and two new tests bound it. The majority keeps its 3 s |
| `redials.cut_pair` counts sockets during the cut | Yes: it also counted files that were open for a moment | As strict for dials. All descriptors are still counted afterwards |
| `stall_test`, `link_test`, `gate_fuzz_test`, `spares.cpp`, the simulator's gate and sockets | No | The same times and checks through new interfaces. The crossed dials have a test again |
| `test_one_host_listens_on_loopback_only` | No | As strict. It does not see a rank's socket for postcards, which opens only after 16 messages |
| `test_datagrams.py` waits for a datagram; `interrupted_puts` moves its obstacle | Yes: each could miss what it stages. Both are new | As strict. Postcards are spared the forging, since only frames have a hash |
| The thread sanitizer builds only `queue_test.cpp` | No | The same two tests as the old filter chose |
| The sanitized simulator keeps two frames of each allocation's stack | No | The same checks |
| The simulator's `check_agreement` | No | **Looser:** a cut excuses two reasons from when a machine chose its own, not from its later exit. Both statuses must still be failures. Accepted, as the price of the longer stay |
| `contract/turns` and `contract/reports` wait until the target has heard of a death | Yes: nothing promises that one machine's news is another's | As strict: the same reports are demanded |
| `postcards.cpp` takes a zombie for ended; `post_office_test` has the new length of a burst | Yes; no | As strict |
| The audit's rules on `MPI_Win_unlock_all` with threads, and on a cut's last 0.25 s | Yes | **Looser,** by this reader, so [they](audit-programs.md#a-third-check) have had no second one |
| The audit's one list of faults | Its tickets could take a cut for a freeze | No rule is lost. Giving up on a peer now also needs that peer to be lost, and the kinds of fault can be drawn again |
| The audit's ambush stops with `SIGTSTP` | Yes: its own timers could leave a rank stopped | As strict. The stops still take effect: locks were lost in each of three ambushed trials |

The frame fuzzer sets neither of the header's new fields, and sends nothing as a datagram. The simulator and `link_test` do.

## The tickets' rule that a rank is told once

It failed in a whole run of CI: three ranks were told of a report at a target where, by the rule's count, no epoch had lost its lock. It counted epochs that ended with an error. The record shows a holder under `MPI_Win_lock_all` that was paused just after a `MPI_Win_flush_all` had saved everything: both its batches come before any other rank's, and the report is empty. Its lock was rightly reclaimed, and its `MPI_Win_unlock_all` rightly succeeded, since the contract lets that fail only for targets used since the last flush. The rule now also counts such an epoch, if it ended with a flush and lasted longer than a harmless pause. The failed run's record passes with that change alone.

## The audit's clock that leaves out pauses

`pauses-spread` once recorded a wait of 5.39 s, for 5.38 s of which the rank was itself stopped. `Diary::running_time` read the time and then the sum of pauses, so a pause between the two was taken off a time from before it. Both are now read under one mutex. No rule or limit changed. The cause is inferred from the record and the code, and was not staged. A second reader found the race gone and the check as strict.

## A dial to a machine that has just exited

`test_relays_take_up_a_crowds_frames` demands exactly 31 dials on 32 machines. A change to the job's end made its seed give 32: one machine redialled the target 2 ms after that had exited with 0.
`46b5e12` and the new code both do so on 2 of seeds 1 to 40. The test now counts dials to machines that are up, with the same seed and number.

## The tests that 0.4.0 changed

A tester (a model) who wrote none of them read each change. No limit, seed or workload was loosened, and no test that passed in 0.3.0 is expected to fail.

| Test | Verdict |
|---|---|
| `contract/patience.cpp` | Three cases wait for their grant before they count reports, since [counting now ends the patience](bugs/mpix_call_bound.md). Every check and bound is the same |
| `unit/standing_test.cpp` | The lease's test went with the lease. The majority's checks stay, and a new case pauses the minority of a large job |
| `operator/term_twice_behind_env` | **Easier timing.** It was expected to fail, and now waits up to 2 s before it signals. A signal just after `MPI_Init` is not tested |
| `late_change-lock_all`, `disconnect_early-finalize` | New, and passed with fixes that were undone for breaking correct programs. They are expected to fail |

## A failure of CI with no record

A commit that changed only pages of 0.3.0 failed CI near its end, which points to the plain suite. The output was not kept. We ran that suite again on the same code, beside heavy load, and the only failure was [one of our own making](chance-in-tests.md#a-batch-job-that-never-started).
We suspected a case that is expected to fail and held by chance, but five such cases failed in 60 runs of 60. The cause is not known.
