# Are the changed tests as strict?

A test that was wrong, or that expected what the design no longer does, must be replaced by one as strict. A model that wrote none of the changes
compared each changed test with its form in `39e78e4`, up to `2b6f98f`. The verdicts are model-labelled, and come from the diffs unless a run is named.

## The random test of Paxos hides no disagreement that matters

Seed 3522 of `LivingMachinesNeverHoldTwoVersionsOfAView` failed, and the test then began to ignore some views. This is the seed's end:

| Machine | View 1 | View 2 |
|---|---|---|
| 0 and 3, since crashed | 0, 1, 3, 4 | 0, 1, 3 |
| 4, crashed | | |
| 1 | 0, 1, 3, 4 | 1 |
| 2 | never heard | 0, 1, 3 |

Machine 1 never heard the first view 2, and decided alone, as the last member that had not crashed. So two living machines do hold two versions.
But both versions remove machine 2, and a machine that a view removes takes only that from it (`Gossip::follow_expulsion`). Machine 1 no longer listens to it.
The old check fails on this one seed of 300,000. With the old rule for proposing it fails on none, so "a run that it had always allowed" is an argument, and was not seen.

The excuse was too wide: it also passed a removed machine that held a later view *with itself in it*, which would be a real split. It no longer does.

## Weaker, and restored

| Test | What had gone | Now |
|---|---|---|
| The test of Paxos | See above | Only a view that removes its holder is excused |
| The simulator's "cut off too soon", which guards the new excuse for a parted pair | It passed anything once any machine had gone | Only if the machine that is cut off has gone |
| The simulator's "has missed some news" | It skipped a healthy machine as soon as another had given up on it | It skips only those that gave up. News within such a side is still not checked |
| The simulator's `--true-time` | It excused late gets even for a still clock | The option is now `--late-gets`, and only the test of clocks 40% apart uses it |
| `test_ranks_may_tidy_up_but_not_linger…` | It sent a second `SIGTERM`, and I found no test that the first ends a rank that lingers | Both forms run |
| `epochs/freed_is_failed` | Nothing kept the job that was cut off from exiting 0 | Both hosts must exit 1 |

The stricter simulator passed its own tests, 5,000 random seeds, 2,000 with `--patient` and 1,000 with `--fatal-errors`. The last two rows passed ten times each.

## Weaker, and left

| Test | What has gone | To restore it |
|---|---|---|
| `checkpoint_calls_fail_without_a_majority` | That the refused save kept the old checkpoint. Nobody can restore after a cut-off | Not possible in that job |

Two more were left at first, and have [since been restored](checks/leads-in-messages.md#tests-that-had-been-weakened).

## As strict

| Tests | Why |
|---|---|
| Those that expected service after a cut-off: three in `contract`, `a_cut_off_outlasts_the_cut`, `ACutOffOutlastsTheCut`, `restart`, `healed_send`, `save_after_freeze`, `empty_machine` | The same faults and times. They demand an end, a status of 1, and all but the unit test "no majority". Those that had demanded a call's success now demand `MPIX_ERR_UNREACHABLE` |
| `replace_after_freeze`, with 3 tries and not 8 | Eight failures with 5 s between them cannot fit its unchanged alarm. It passed with any result, and now every rank must fail |
| The simulator's `check_settled`, and a rank killed after `MPI_Finalize` | A machine that is cut off can give no vote. Only the rank's own machine may name it |
| Dropped with postcards | They tested tokens, wake-ups and the post office, which are gone. Order, last messages, crashes, expulsion and threads are kept. The crash case flushes first, since only what has arrived is promised |
| Dropped with page moves | They tested moves, or writers during one. `live_through` now demands that no page moves. No window is made on read-only or keyed pages, or on a coroutine's stack, any more |
| `server_test`, `mailbox_fuzz_test`, `test_ssh.py`, `redials.py`, the audit's windows, key files of mode 0600 | They follow a changed rule or interface, with the same limits |
| `lock_all_tells_of_every_segment…` | It demands one more failure, for the dead owner's segment, and then the same success |
| `test_halts.py`, `engine_stop`, `test_datagrams.py`, `sparse_save`, the audit's `failed_lanes` | Stricter |

`minority_restore-pause-wide` and `section_put_undone-null` are new, and expected to fail only sometimes, so neither result fails a run.

## Tests that had been loosened before the release

An excuse that was "taken out" was run without it on seeds 1 to 2,500.

| What was loosened | Did it hide a fault? | Can it be restored? |
|---|---|---|
| 1. Seeds left out | Yes: 612007054 was [a late expulsion](bugs/late_expulsion.md) | That one is a test now. 3059, 811 and 259073 pass, but I know of no fix for them, so they have probably lost their stories |
| 2. Epochs dated by what their machine could know | Yes: [a lost write](bugs/still-clock-write.md) | **Restored** for writes, in every seed. Gets keep the old rule |
| 3. Loss, delay, close faults, stranded machines, 10 s for a pair | Yes: waits past 5 s, which are still open | No. The excuse for stranded machines now needs cold links or a second fault, and seed 2075 is a test. Without that for close faults, or for errors under loss, no seed failed, but no fix is aimed at them, so both stay |
| 4. Two more `--expel-after` for patient jobs | Yes: waits longer than the rule says | No. Taken out, `--patient` fails seed 2138, [for which no fix exists](bugs/membership_open.md), and 2488, which is not fully traced |
| 5. Rival aborts | No wrong status: only which reason is named, and when a minority leaves | No. The longer stay is itself a fix |
| 6. Epochs that began before a late report; ranks that catch `SIGTERM` | The first excuses an epoch that is not told of an abandoned unlock | No. Taken out, seeds 2142 and 2402 fail. Real ranks that catch the signal now have cases |
| 7. The audit's rule on `MPI_Win_unlock_all` | Very probably: it excuses just what [this bug](bugs/flush-within-a-put.md) did | **Restored.** An operation whose own call fails is never excused. A failed wait or flush is, only if a flush that saved the same target overlapped its round. A first form excused any later flush too, which the old rule had not, and would still have excused the bug. The five trials with threads passed on seeds 1 to 5 |
| 8. The audit's other excuses | None known. They allow for the harness's clock, or for what the contract leaves open | Not tried |
| 9. Soaks made milder | The piled-up resets showed real waits of 8 s, at a loss beyond the stated limit. `--expel-after 8` avoided overload | Not while those limits stand |
| 10. Tickets' named faults | None known | Yes, at a cost in time. The long trials draw them |
| 11. The true value in a failed read's buffer | No: the old test asked more than the contract | No need |
| 12. Waiting until the target knows of a death; paused captains | The first, probably: it stepped round the gap in which [a dead rank was granted a lock](bugs/dead-write.md) | Perhaps, where the asker has heard of the death. Not tried. `epochs/dead_write` and a new rule of the simulator cover the gap |
| 13. `MPI_THREAD_SINGLE`, and waits for page moves | It kept tests on a path that had faults | The waits went with the moves, and the level no longer chooses a path |
| 14. Cores of their own | Yes: overload expels live machines, which is still open | No |
| 15. Forging ended early | Yes: postcards could be forged | Restored, with their removal |
| 16. Six older changes | None known | The ensemble's deaths under locks and its victims could be. Not tried |
| 17. Tests that sanitized runs skip | None known. They run unsanitized | Only with more time for CI |

Rows 5, 8 to 14, 16 and 17 rest on the journal and on the list of known bugs, not on a fresh reading of those tests.

## The changes after `46b5e12`

Another model, which wrote none of them, read every change to an existing test up to `9eebe49`. These verdicts are model-labelled too.

| Weaker, and restored | What had gone | Now |
|---|---|---|
| The simulator's "has missed some news" | It took `RankLost` for `RankFailed`, which alone ends a receive. An engine that never sent the latter passed 250 seeds | It demands `RankFailed`, and that engine fails 32 of them |
| Its excuse for a slow first dial | A cut of any pair excused every other pair. All first calls left "longest call", even with no such cut | Only a cut of that pair does either. The longer wait there is [by design](bugs/first_dial.md), and stays |
| `remains/paused_write` | The write could take any time, and the control could be refused | An answer within 5 s, one report, and a retry and unlock that succeed. The refusal stays, since a stopped `pwrite` cannot be cancelled |
| `local/store_after_report` | Unchanged, but it held on any error, or with no report | It demands the report, and `MPI_ERR_RMA_CONFLICT` or the flag |
| `interrupted_puts` | The window's page became read-only, where it had been unreadable | Both run. The inverted assertion is as strict: the engine must not store, and the put must come within 64 cells of the page |

Two broken promises lay behind these. Each now has a case that is expected to fail.

- `paused_write` had also gained a handler on the communicator. Its old form, with one on the window alone, hung until it was ended after 20 s: the next holder waited for as long as the pause lasted, even past `--hold-limit` (`paused_write-window_handler`, [since fixed](bugs/file-lock-left-out-shared-holders.md)).
- If the owner stores the very value that the dead holder had put, a rollback undoes that saved store (`store_after_report-same`).

| Weaker, and left | Why |
|---|---|
| `clients/sync_component` | `MPI_F_sync_reg` no longer compiles on a `type(*)` scalar or assumed-size dummy, as it did. The manual never promised that, and says what to declare. What the case runs is unchanged |
| The simulator's gate: an operation is one store | Only a put of several operations is cut half way, and no longer an accumulate. `interrupted_puts` cuts real sums instead. Of 600 seeds, 6 catch an engine that always counts the store in doubt, 8 one that never does, and 26 one that halts nobody |

| As strict, or stricter | Why |
|---|---|
| The audit's `epochs.hpp` and `lane.hpp` | Each new excuse was an old one too. It now needs a flush that succeeded, on that target |
| `gate_fuzz_test` | Any store fails it, and so does a read outside the window, which guard bytes could not see |
| `membership_test`, `mailbox_fuzz_test`, `vault_world.hpp` | They follow an interface, with the same limits. Ranks that have not communicated have tests of their own |
| `turns` | The same order and faults, with the error from the lock. `lost_waiter_loses_its_place` still has it from the unlock |
| A rank's filter and daemon | The same output and time. Standard error must be exactly the line that names the daemon |
| `team_leak`, `revoke_crash`, `section_put_undone`, `minority_restore`, `still_clock_post`, `suspended_order`, `endings.c`, `random_types`, `boards` | New variants only. The old ones run as before |
| `test_relays_take_up_a_crowds_frames`, changed later in `13f5a95` | It no longer counts a dial to a machine that has exited. Seed 1 dials the target 2 ms after its exit. The old count was 32 in 8 seeds of 200 at `46b5e12` too; now all 200 give exactly 31 |
| `missed_end`, `reported_dead`, the excuse for stranded machines | Stricter |

The stricter simulator passed seeds 1 to 5,000, 1,000 with `--patient` and 1,000 with `--fatal-errors`. The last three restored tests passed ten times each, and the two new cases failed ten times each.
