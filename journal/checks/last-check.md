# The last recorded check of the promises

This check was made before release 0.5.0, from outside: clients record what they send and get back while ranks and machines fail, and a checker judges the record afterwards.
It found no loss, wrong answer or hang. The list of promises and the sorting of the failures below are model-labelled.

Everything ran on one host, on four cores that other work often shared, at commits from 590504b5 to bed2d38d. Machines were stand-ins, except that many of the audit's trials use network namespaces.

## What is new in the method

The audit knew nothing of new ranks, joins, drains, checkpoint folders or ensembles. Each had tests of its own, but no record had them all meet. `tests/churn` adds two loads for that.

- **The model** has three groups of four ranks on eight machines. They put halos and draw tickets under one or both assertions, and they save, sync, drop, restore, evict and respawn. A run has four jobs on one checkpoint folder. The first three end by `MPI_Finalize`, by `SIGTERM` and by `SIGKILL` to every process, in a random order.
- **The ensemble** runs members of three ranks on seven machines of two slots, through three commands. Two members in eleven fail once by their own fault.

Calls take milliseconds, so faults at random times would seldom meet a restore or a respawn. The driver therefore follows the records, and strikes when a rank says that it is about to make a call. The checker counts the meetings that really happened.

These are the counts of 12 runs of the model, of which four had only faults in quick succession. A cell counts the events that overlapped such a call by any group.

| Event | In all | During a save | During a restore | During a sync | During a respawn |
|---|--:|--:|--:|--:|--:|
| A rank is killed | 335 | 235 | 56 | 33 | 23 |
| A machine crashes | 286 | 214 | 54 | 41 | 30 |
| A machine falls silent until it is expelled | 16 | 14 | 7 | 4 | 0 |
| A machine joins | 522 | 463 | 330 | 249 | 228 |
| A drain begins | 204 | 168 | 73 | 50 | 15 |
| A group respawns | 941 | 428 | 224 | 147 | |

Eleven joins came between 5 s before an expulsion and 1 s after it. Eight machines were made slow, and eight ranks were paused.

## The promises, and how each was checked

Every row held. The model's counts are from those 12 runs, and the ensemble's from eight runs with 64 crashes, 16 expulsions, 32 drains and 112 joins.

### Locks, writes and waits, from `docs/failures.md`

"The lock record" is the workload and checker of [the earlier check of locks](locks.md), which is kept outside the repository. It ran four jobs for a minute, and again with `mpix_assert_no_outside_news` on every window.

| Promise | Check | Count |
|---|---|---|
| Exclusive locks exclude, and a holder that lost its lock is fenced and told | The lock record and the audit | 1.28 million epochs through 82 faults; 35 trials |
| A saved write is never lost, and no element is split | The same | 1.88 million reads checked in full |
| The next holder learns who died, and the exact bytes | The same | 65 reports in the lock record |
| No wait passes 5 s, and a dead target's window is reported as lost | The same | The longest wait in the lock record was 4.12 s |
| A fault of up to 2 s causes no error | The lock record, and `cargo-gentle` | 36 faults and 290,000 epochs |
| `MPI_Win_lock_all` sees all of a nested update or none | The lock record | 167,000 reads of two targets |
| An unchanged program rides out longer faults | `stores-patient` | 3 runs |
| Grants follow arrival; messages, collectives and spares stay right | The audit's `tickets`, `manners`, `rally` and `relay` | 12 of those 35 trials |

| Failure at scale | Runs | Result |
|---|--:|---|
| Among 1,024 ranks on 64 machines, a holder or its machine is paused for 2 s, and later for 6 s | 4 | It kept its lock through the first pause. It lost it 3.0 to 3.5 s into the second, was refused when it woke, and changed no cell |
| 500 origins queue, and 30 ranks are killed or 30 machines crash or freeze at once | 9 | Every survivor was served. The queue stalled for at most 0.32 s after kills or crashes, and 3.6 s after freezes |
| 200 origins wait in a flush, and their target is killed, crashes or freezes | 9 | All got their error within 0.06 s, or 3.6 s after a freeze |

Two of the queue's runs missed the scenario's own limit of 0.25 s, with 0.31 and 0.26 s, while another job filled three of the four cores. Under that load, eight further runs gave 0.16 to 2.2 s, and eight alternate runs of 051b1842 gave 0.14 to 1.1 s.
A later series began on four idle cores, and gave 0.12 to 0.31 s against 0.13 to 0.31 s for 051b1842. So four cores are too few for that limit with 167 machines, in either version.

The simulator passed 20,000 fresh seeds of its kinds for epochs and worlds, from 890506666.

### New ranks, machines and health

| Promise | Checks |
|---|--:|
| All survivors get the same result from a respawn, which 48 times was `MPIX_ERR_NO_SPARE` and 48 times `MPI_ERR_SPAWN` at some rank | 941 |
| The new communicator has the old size and name, and one process in each place | 4,186 |
| Survivors keep their numbers | 1,585 |
| Only a rank that was struck is replaced, and it has ended by then unless its machine is silent | 983 |
| An evicted rank ends | 725 |
| No two processes share a slot | 236 |
| Deaths, evictions and failed starts do not change the job's status | 48 |
| Each join and each loss has its event, and no other machine is lost | 824 |
| No new rank starts on a draining machine | 1,009 |
| A drained machine retires, unless it is crashed first, and that is no loss | 204 |
| A machine that keeps stopping is named within 10 s, and no other is named except for other work | 8 |
| `MPIX_Comm_rank_health` shows only true drains, and none later than 10 s | 1.59 million |

### Checkpoints and assertions

| Promise | Checks |
|---|--:|
| A restore gives exactly the bytes that were captured, although the program writes as soon as `MPIX_Win_icheckpoint` returns | 28,098 |
| All survivors get the same result and step | 25,749 |
| A restore gives the last save, unless two machines were lost together; 636 restores went back for that or a drop | 27,891 |
| No single loss takes a checkpoint | 26 events of a lost checkpoint, each after a double loss |
| No restore goes back past a sync; 204 of these followed the kill of a whole job | 28,763 |
| A dropped save never returns | 25,993 |
| The last save outlives `MPI_Finalize`, and `SIGTERM` | 240 and 208 |
| Under the assertions, a saved halo is there and whole | 1.60 million |
| Under the assertions, tickets are unique and follow real time, and a holder reads what the last one left | 1.60 million and 801,000 |

### Ensembles

| Promise | Checks |
|---|--:|
| Each member is done once, with the right answer, by an attempt whose ranks all finished, and never runs again | 1,455 |
| An attempt has its own world and folder, and the right `$TIDELOCK_CAUSE` and `$TIDELOCK_PREVIOUS` | 5,821 |
| An attempt is cut short only for a true cause | 1,952 |
| No two attempts share a slot | 5,306 |
| `tidelock report --json` agrees with the folder and with the ranks' records | 1,455 |
| The status is 0 or 75, as members remain | 16 |
| A second command is refused | 32 |

## What no record checked

The suite has staged tests for most of these, which `docs/testing.md` lists. They were not part of this check.

- The new loads never ran on separate hosts or through a split of the network. So `mpiexec --join`, a host that joins under its old name, a side without a majority, Slurm and PBS are unchecked here.
- A killed job keeps the kernel's page cache, so it is no power cut. Damaged files, full or stuck disks, and two jobs on one checkpoint folder were not staged.
- Only one of the six causes of slowness was staged. `tidelock drain --undo`, the waking of `MPIX_Win_await` by health, and the avoidance of slow machines by new ranks were not checked.
- Named failure domains were not used. The checker excuses any two losses that come together, so it does not check the promise about a quarter of the machines.
- `MPI_Comm_spawn`, the death of all callers of a respawn, and an eviction from an expelled machine were not staged.
- An ensemble's budgets, `--stall-after`, `--attempt-timeout`, `--retry-failed`, `--members-from` and its choice of machines were not checked. Nor were the report's core-hours and web page.
- Fortran, Python, file changes under a window's lock, the ABI, the launcher's output, security, installing and all speeds are outside these records.

## The checkers can fail

`tests/churn/test_churn.py` forges a true record in 23 ways, and each must break the rule that it aims at. Four defects were also put between the model and the library, by a preloaded wrapper, in one short run each:

| Defect | Rule that failed | Times |
|---|---|--:|
| A sync does nothing | No restore goes back past a sync | 32 |
| One blocking save in four does nothing | A restore gives the last save | 36 |
| A drop does nothing | A dropped save never returns | 20 |
| Exclusive locks are shared | A holder reads what the last one left | 400 |

## Failures that were the tests' own

- **A restore seemed to go back past a sync.** A job had been killed with an unsynced save. The next job restored the one before, and synced that. The checker had taken the sync to cover the lost save.
- **Two ranks seemed to share a slot.** The host had reused a process id within 8 s. A process is now known by its record's file.
- **The driver failed twice** when an ensemble's last command ended before it had looked up the machines, which it did not need.
- **The audit's `stores-patient` lost a lock.** Its workload called `MPIX_Win_unlock_begin` and `MPIX_Win_reclaim_count`, which have turned on the 5 s bound since b45e542d. So it no longer stood for an unchanged program. It now makes no such call until its work is done, and passes with the same seed, faults and limits.

### A drop while a job ended

At 2b9a5522, `test_groups_that_save_and_respawn` broke two rules: "no restore goes back past a sync" and "the last save outlives a job's sigterm". A group had synced step 55 and saved step 63, and the next job got `MPIX_ERR_NO_CHECKPOINT`. The run's records show that this answer was right.

| Seconds after `SIGTERM` to `mpiexec` | Event |
|--:|---|
| 0.067 | The group begins its last save, of step 70 |
| 0.194 to 0.209 | Its rank 0 calls `MPIX_Checkpoint_drop`, which succeeds |
| 0.31 | The signal kills the ranks |
| 0.548 | The next job restores |

The checker ignored every drop, sync and restore from the moment at which the driver began to end a job. But ranks run on until the signal or the `stop` file reaches them, and MPI works for them meanwhile. A rank drops in one step of 1,000, drawn from its process id, so the fixed seed does not repeat it.

The rules now count those calls, both as excuses and as obligations. They still ignore calls from a machine that has fallen silent, and a sync may still fail while its job ends. In the rule about the last save, a drop used to excuse any older step, and now excuses only the lack of a checkpoint.
Keeping the model from dropping near the end would also have ended the failure, but would have left such drops unchecked. So the workload is unchanged.

| The failing run's records | Old rules | New rules |
|---|---|---|
| As they were | Both rules fail | Pass |
| With the drop removed | Both fail | Both fail |
| With the restore giving the group's first save | Both fail | Both fail, and so does "a dropped save never returns" |
| With the restore giving the dropped step 70 | Pass | "A dropped save never returns" fails |

`tests/churn/test_checkpoint_rules.py` has 14 made-up records of these kinds for each of a job's three endings. Under the new rules, ten short runs and two full runs of the model passed. The counts of the 12 runs above are from the old rules.

## The manual against that of 051b1842

The old and new pages on using and operating Tidelock were read side by side, and so were the README and the page on membership. The guide, the recipes, the example's page, installing and the other pages on the design were not compared. These were mended:

| Page | What had happened |
|---|---|
| README | It newly promised 5 s whenever "a machine dies". One that loses power is only silent, and an unchanged program waits for its expulsion |
| `window-memory.md` | It newly said that every kind of window gets the same promises. Shared windows cannot be fenced |
| `mpix.md` | It had lost that the wait for a count's reading does not count towards `--hold-limit` |
| `unchanged-models.md` | "Outlives any machine" had become "any one of its machines" |
| `unchanged-models.md`, `machines.md` | Neither version said that an attempt's folder is empty, that a late attempt's result never counts, that members share no slot, or that a retirement is no loss |

## The repeat at `8db3c018`

All parts ran again on 32 cores, from seed 825141676. Only `46894a67` has changed the product since. It closes a second, narrow race that a model found by reading for [the first one's](../bugs/envelopes-race.md) kind, and it has no test.

| Part | Verdict |
|---|---|
| The three failures at scale, 14 runs | Held |
| Locks and reports: 4.95 million epochs through 131 faults | Held. The longest wait was 4.15 s |
| New ranks, joins, drains, health and checkpoints | Held |
| Nine trials of the audit | Held |
| `tidelock ensemble`, 12 runs | **Two broke one rule,** three records each: an attempt is given the last one that was prepared |
| 20,000 seeds of the simulator | **Two failed,** since a sick machine was not expelled: `--seed 825149320`, and `--seed 825158640 --bypass` |

A second model read the changed rule for drops, and found it as strict as the promise.
