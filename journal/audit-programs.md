# Auditing the programs, and not only the faults

The [last audit](audit.md) passed 32 trials of 32, and missed a lost write with threads. It varied the faults and hardly the programs.
This one was made by somebody who wrote none of the system. The promises and both programs came from the requirements, the contract and the manual; the gates' source was read only afterwards, to aim faults.
All runs here were on one host, on 16 cores that others were using too, at loads of 35 to 240.

## Promises, and the rule that holds each

| Promise | Rule | Shown to fail by |
|---|---|---|
| No call waits past 5 s. Collectives, checkpoints and replacements may also wait out a silence | bounded waits | A planted sleep, in each program |
| Two ranks never both act under an exclusive lock | exclusion | A lock that is really shared |
| A write is saved by any thread's flush or unlock that covers it | saved writes | A dropped put; an engine that leaves an interrupted store unfinished |
| An element is added whole and once; no other byte changes | whole elements, untouched bytes | An addition made twice; filled gaps |
| Nothing of an epoch that gets `MPIX_ERR_LOCK_RECLAIMED` is applied | refused epochs | A false refusal; the real fault below |
| An epoch's error lasts until its unlock | lasting errors | A flush that fails alone |
| Reports list all unsaved bytes, and no saved byte or gap | exact reports | Three doctored records |
| Work and short faults cause no error; failure is true and final | live ranks, true causes | False silences and deaths |
| Every rank hears of a change of state within 5 s, and of no false one | rank states | Two doctored records |
| A collective, message, active epoch, wait on a window or file write that succeeds has the right data | right data | A flipped bit, a short file write, a dropped put |
| A restore gives the last checkpoint or a later one, through the loss of any one machine; a dropped one is gone | kept checkpoints | Stale, lost and undropped checkpoints |
| A restore is whole, and a missing checkpoint changes no byte | whole checkpoints | A flipped bit |
| Survivors get the same result from checkpoint, restore and replace | same results | A doctored record |
| Survivors keep their numbers; no refusal while spares wait; no early dismissal | spares | Three doctored records; the real fault below |

Each rule can fail, but not each of its branches has a defect of its own. The order of grants, the 50 ms, the hold limit and an expelled rank's memory stay with the older workloads.
Not audited here: debuggers, overruns and running out of memory. `tests/contract` and its neighbours stage those. [A third check](#a-third-check) added shared names and open reports.

## The programs

Both are in `tests/audit/programs`, and write the audit's usual diaries.

**`stores`.** Mates, remote ranks and their threads fight over the same targets. It draws among six kinds of memory, three lock modes, nine ways to transfer (plain stores too), three shapes and every completing call.
Threads join each other's epochs, and whichever call succeeds marks all earlier writes as saved. Half the windows never repair their reports.
A round is noted only if it fails or reads something that the last note does not imply, so a machine's record fits in 900 KiB.

**`relay`.** Groups of mates and remote ranks run twelve kinds of call between checkpoints, and take spares and restore after any error. Every word sent is a stamp of its sender, place and step.

**Faults from inside.** A kill from outside seldom meets a store of microseconds, or a replacement of a millisecond: 21 kills left three lanes in reports.
So a rank can set a timer to stop or kill itself up to 100 µs into a transfer (`ambush`), or die up to 4 ms into a stage of recovery (`jinx`).
To see that this reaches the fence, I built an engine that does not finish an interrupted store. All three ambushed trials caught it, within 14 s each.

## Faults found

| Fault | Found by | Now |
|---|---|---|
| **A store applied twice.** On a shared window, locking a mate's segment that had an unseen report succeeded. The rank loaded torn data and stored, the unlock said that nothing was applied, and the redone epoch stored again. It was in `b46cdb6` too | `stores-128`, seed 21; then 12 lines of C | Fixed in `2b1c82b` |
| `MPIX_Comm_replace` gave `MPIX_ERR_NO_SPARE` when the caller's own machine was cut off for 5 s, though six spares waited | `relay-cuts`, seed 1 | Fixed in `71741c0` |
| On a machine that had just learnt of its expulsion, two ranks acted under one lock | Simulator, seed 770028175 on `89cb951` | Its author had fixed that in `e40801b`; the seed passes |

## Faults of the checks

| What failed | Cause | Change |
|---|---|---|
| `pauses`, seed 21: a rank saw half a round | A refused `MPI_Win_lock_all` had told it of the report on its own window, as the new rule says. The old workload did not know that rule, and went on without repairing | The workload repairs; no rule changed |
| My "lasting errors", on shared windows | I wanted `MPI_Win_unlock_all` to repeat a failed flush. The contract asks that only if an operation failed, and a plain store is none. Twelve staged cases agreed with the contract | The rule asks what the contract does |
| `wide`, twice: waits of 5.3 to 5.8 s | **Load, through the harness,** which cut 32 hosts one by one. In the second run a call was cut off at 0.1 s, its target last served somebody at 1.85 s, and all calls failed at 5.46 s: 3.6 s into the silence | It cuts at the switch, with the same bound: 4.2 s in two runs under a like load |
| My threads deadlocked | `MPI_Win_flush_all` covers another thread's epoch, and so waits for that lock while this one is held | The program's fault. It would work if locks blocked, which MPI does not promise |
| Simulator, seeds 770062062 and 780083754: a call blocked too long | In a patient job, a machine loses power during a suspension. `end_of_patience` counts `--expel-after` through the suspension, in which no engine runs. With that time added by hand, the first seed's call ends at the hold limit, and it passes. The second has the same faults, and was not tried so | The rule was wrong, and is [replaced](#a-second-check) |

Under `ulimit -f` of 64 MB, a job of 120 windows could not create a dynamic one, with a clear message, as the manual says. The trial has 1 GB, 256 descriptors, 4 GB of addresses and no locked memory.

## Runs

| Run | Commit | Result |
|---|---|---|
| `python3 -m audit.run --jobs 8 --seed 21`, in 4.5 minutes | `a7d0f5b`, with all three fixes | 70 of 71; the other is `wide`, above |
| Of those, 22 trials of `stores` | | 3.0 million epochs, 20,500 of them ended by a fault, and 460 reports read. Up to 8 threads, 3,000 windows, 32 MiB scattered, 128 ranks to a machine, and 64 machines on one target |
| And 13 of `relay` | | 705,000 calls, 2,920 restores and 77 spares taken, counted at each rank |
| `simulator --seed 780000001 --seeds 100000`, in ten parts | `2b1c82b` | One failure: 780083754, above |
| `relay` for 30 minutes: 24 ranks on 6 machines, with pauses, freezes and 12 kills | `89cb951` | Passed, over 1.6 million calls |
| `stores threads=2` for 30 minutes: 18 ranks on 6 hosts, with 300 faults about 0.7 s apart | `89cb951` | No wrong byte in 3.3 million epochs. **It missed the time bound** (below), and met my old rule on `MPI_Win_unlock_all` twice |
| Three trials under the thread sanitizer; the short tests under the address sanitizer | About `97a8a71` | No finding |

**The soak's waits,** since [explained](#a-second-check). 25 of its 36 threads waited over 5 s at least once, and one for 8.7 s. The load reached 240, and a wait may fairly span two faults that close together.
But the program kept only each thread's longest wait, without its time, so I cannot say that either was the cause. It now notes when each long wait was.
I then ran the same faults, without the six kills, in 20 jobs of two minutes on `343286b`, at loads of 35 to 110. No wait passed 5 s in those 480 faults.
The 15 waits over 4 s whose records I kept each met a single fault. That does not clear it: the soak should be run again on a quiet host.

No real machine was used here.

## Changed tests

The verdicts are model-labelled, from the diffs since `b46cdb6`. [changed-tests.md](changed-tests.md) has a second reader's, and I agree with it. These are the ones that it leaves to me, and those that are looser.

| Test | Verdict |
|---|---|
| The simulator's late-write rule dates an epoch by the time that its machine could know | **Looser than the contract,** for a machine that slept with its clock and has heard nothing since. That fault is new, so no old seed is excused; [03-leases.md](03-leases.md#a-clock-that-stands-still) shows the interleaving |
| Its control at a clock lag of 60% | Replaced by another that fails the same rule. As strict |
| Its waits and reclaims in patient jobs | Longer waits are required by the new rule, and errors and reclaims are judged more strictly. The further two `--expel-after` once a machine has left are **more than the rule says** |
| Its `crowd` scenario checks no bound on waits | New, and fair for pure load; `relays` has the bound |
| `Farewell.AnEarlierRival…` arrives at 0 ms, not 90 | **Looser,** and no new rule asks for it. It decides only which of two aborts is named |
| `Stall.IsNotRedialledAtOnceAfterDialsHaveCrossed…` | **Gone,** with no successor. The other dialler tests demand exact times, as before, but new ones |
| `connector_test` | Stricter: it adds wrong keys and replays, and still demands the reset |
| `flapping` cuts at the switch, and the kernel ends each cut | As strict: the same rhythms and bounds. [audit.md](audit.md) has the likely cause of its old failure |
| `checkpoints.cpp` sleeps after a freeze; `spares_test` has one kind of absence; `jostle_sums` shares its time with puts | As strict |
| Launch tests: binding, Slurm, CMake 3.22 | As strict, with more cases |
| Tickets' faults are named and not drawn; the fuzzer no longer attaches regions | **Looser,** and left |
| `mpif.h` under wide integers; `erased 4`; `MPI_Precv_init`; tickets' 0.2 s | Were looser, and are restored |
| The merged checker's rules | None is lost. Its joining of two close silences raised an exception, and is mended |

## A second check

Another reader, who wrote neither the system nor its tests, took up what was open. All runs shared 12 cores of one host, at loads of 11 to 173.

### The soak's long waits came from the harness

At a switch, healing ends only cuts. So each `resets` fault left its rule, of one large packet in 150, and the soak has 42 of them: a quarter of such packets by the end. Jobs of two minutes could not show that.
Two soaks ran side by side on `63ca134`, with the same seed, limits and workload. In one the resets end after 3 s, as was meant (`0c267bd`).

| Minutes | Resets pile up: waits over 5 s | Longest | Resets end: waits over 5 s | Longest |
|---|---|---|---|---|
| 0 to 15 | 0 | 4.76 s | 0 | 4.71 s |
| 15 to 20 | 3 | 5.39 s | 0 | 4.66 s |
| 20 to the end | 28 | 8.00 s | 0 | 4.80 s |

The first failed, over 3.6 million epochs. The second **passed,** over 10.0 million. Neither had a wrong byte. The three short trials whose resets lasted keep them, as `lasting_resets`.
A wait here is a whole epoch. The margin is thin: in a silence, the longest are 4.6 to 4.8 s.

### Runs of `python3 -m audit.run --jobs 6`

| Commit | Seed | Result |
|---|---|---|
| `f851421` | 21 | 70 of 71: `wide-lossy` |
| `f851421` | 9174 | 70 of 71: `stores-lossy` |
| `4a18490`, with the first fault's fix | 21 | 71 of 71 |
| `a369548`, with both fixes: only the trials of `stores`, and `pauses` | 9174 | 23 of 23 |

| Fault | Now |
|---|---|
| `wide-lossy`: on a machine just expelled, `MPIX_Win_reclaim_count` gave `UNREACHABLE` in an open epoch, and the unlock `LOCK_LOST`. Staged, `b46cdb6` does the same | Fixed in `3c01269` |
| `stores-lossy`: **a write that its origin is told is lost is in no report.** `MPI_Win_flush_all` saves a mate's writes in its gate, and then waits for a far target. The rank is paused there, and loses the mate's lock. The call fails for the far target, and `MPIX_Win_target_error` gives `LOCK_LOST` for the mate. So a redone accumulate counts twice. Staged, `b46cdb6` lists the range, and so does a remote target | [Fixed](completing-calls.md#a-target-that-was-saved-and-then-lost-its-lock) in `a369548`. The staged program now hears that the mate's write was saved |

### The simulator

| Seeds | Who was wrong | Change |
|---|---|---|
| 770062062, 780083754 | The rule. The contract keeps a suspended job live, so no engine may count that time as silence. The second's calls end 30.2 s after waking, with `--expel-after` 30. The first's end after 10.3 s: 3.3 s to see the silence, and its hold limit of 7 s | `--expel-after` counts only the time in which the job runs (`d06b876`). An expulsion made 11 s late still fails the second seed |
| 914401512 and 914413248, with `--patient` | The same rule: the only machine left alive was paused | That counts as a suspension (`68949d5`) |
| 913406881, and one more of the first 20,000 | The model. A reset overtook a handshake's answer during a pause, and it popped an empty queue and corrupted its heap | It abandons the dial (`dd4e58e`), and those 20,000 pass |

All five named seeds are in the suite. On `68949d5`, 20,000 fresh seeds from 916400001 passed, and 20,000 from 915400001 with `--patient`.
Left loose: a patient job's waits for a dead machine are bounded by `--expel-after`, even where the hold limit is shorter.

### The first audit's own changes to tests

The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| `wide` cuts at the switch | As strict: the same packets are lost, from a sharper start |
| `origin.hpp` repairs after a refused `MPI_Win_lock_all` | As strict: the new rule asks for it, and no check changed |
| `tickets/timing.py` | As strict: it is the logic of `b46cdb6` again |
| The narrowed rule on `MPI_Win_unlock_all` | Looser than its first draft, and just what the contract says |
| Region attachments | Restored as `Fuzz.Regions`, against a model of each byte. It fails if overlaps are let in |
| `Farewell.AnEarlierRival…` at 90 ms | **Cannot be restored.** With 2 ms packets a rival wins only up to 2 ms, or at 0 ms if it is not settled: the price noted in [start-and-end.md](start-and-end.md). A settled rival at 90 ms on a slow link is now tested |

## After the last fix

On `47c198d`, with seed 9174 and a load of about 126, 70 of 71 trials passed. `stores-ambushed-mates` never ended: rank 9, which stops itself with one timer and resumes itself with another, stayed stopped. The runtime sends no stop unless it is asked to. 
**The cause was the test's timer, though not as first guessed.** I had thought that the stop discarded a pending `SIGCONT`. In fact the timer that was meant to repeat fires only once: this kernel parks a periodic timer whose signal is ignored,
as `SIGCONT` is by default. So a rank that lost its core for the 2 ms between arming it and arming the stop was never resumed. Twelve lines of C without MPI show it:

| Sleep between the two calls, with a resumption every 2 ms | 0 | 1 ms | 2 ms | 3 ms |
|---|--:|--:|--:|--:|
| Hung, of 10, as it was | 0 | 1 | 10 | 10 |
| With the fix | 0 | 0 | 0 | 0 |

Rank 9 is one of those that only stop briefly, and the list of faults has no line for it. The stop is now a `SIGTSTP`, which can be blocked until both timers are armed, and which a `SIGCONT` that comes first discards.
A handler for `SIGCONT` would have revived the timer, but left the race that I first guessed.

With that fix and the merged checker, seed 9174 passed 72 of 74 trials, six at a time at loads of 95 to 145. No byte was wrong. `stores-hot` and `stores-128`, with 256 ranks each, had waits of up to 6.3 and 8.0 s.
The first's span two freezes. The second's went on for 4.5 s after its freeze, between mates too, and the run did 10,365 epochs in all. Each alone on 16 cores, on a slightly later commit, they passed with 3.6 s, the second over 137,240 epochs.
So load is the likely cause, and is not proven.

## A third check

Short frames and messages had begun to travel as datagrams, but only on busy links, and no trial struck one protocol alone. Another reader added what was missing.

| Promise | Rule | Shown to fail by |
|---|---|---|
| A message comes once, whole and in order, by whichever way | true messages | A flipped bit; a doctored record |
| A message whose send returned arrives, even if its sender is then killed, unless the machine is lost | kept messages | A doctored record |
| A message does not overtake the saved write that it tells of | saved writes | A doctored record |
| Groups that share a name are served in some order: no restore gives a step that was replaced, refused or dropped | kept checkpoints | Stale, lost and undropped checkpoints |
| A save is refused just when a report is open, and a restore retires reports | open reports | Three doctored records |
| An engine's memory and descriptors level off under faults of the network | `soak-stores`, `soak-messages` | Not shown |

`rally` pairs ranks for 40 ms at a time, in eight styles of exchange, between runs of small collectives. `rivals` has groups save, restore and drop under one name, and fight for locks in between.
The `hot-` and `rally-` trials lose one datagram in 3,000 or in 10, block them, or cut TCP or UDP alone. They fail if fewer than 1,000 datagrams were sent.
This kernel has no `netem`, so `echo.py` copies datagrams at the bridge and delivers them again up to 8 s later. That also brings a cut's packets after it has healed, which is what leases are for.

**A loaded host has no hot links.** At a load of 235, the first run of `hot-tickets` sent 52 datagrams. So until the host was free, the trials also ran on a scratch build that sends them on every link.
Another such build took two more rare paths: 32-byte moves, and windows that the engine cannot map. They passed 31 trials of 31.

| What failed | Cause | Change |
|---|---|---|
| Two `rally` trials never ended | My program drew a negative length, and ignored `MPI_ERR_COUNT` | It stops at any error but a death |
| `rally-threads`, seed 302: a machine without UDP for 5.1 s was never shown as unreachable | My list called that a cut. Its streams still completed round trips, so it was live | A cut of one protocol is listed as `half`, and need not be noticed |
| A staged cut of two machines, healed after `--expel-after`, hung with long messages both ways | Probably my program: once each rank lags by a message, both wait for a long send | With long messages one way, four runs of four went on in order after the cut |
| A first soak of `stores threads=2`, 15 minutes on `4c5d7ec`: once in 11.8 million epochs, a call failed and `MPI_Win_unlock_all` did not | The rule, by inference. That unlock passes over a failed target only if all its operations are saved, and the data's rules found none missing. Another thread's flush can save a round before the program has listed it | A round that another thread's flush overlapped need not fail the unlock. It then counts as saved, and must be found there |
| The same soak: a machine was live 5 s into a cut of 5.025 s | The list. Hosts are healed one by one, and the end is noted after the last. The machine had been unreachable for 1.3 s | In a fault's last 0.25 s it is enough to have seen it |

### The whole check

All on `508cb60`, on one host with 32 cores, each run once. The soaks had 16 cores, and the audit the other 16, at loads of 50 to 130 with the simulator beside them. No real machine was used.

| Run | Seeds | Result |
|---|---|---|
| `audit.run --jobs 4` | 6114 | 94 of 94 |
| `soak-stores`, 30 minutes | 6111 | Passed: 22.9 million epochs, longest wait 4.80 s, engines grew by up to 880 KiB |
| `soak-memory`, 30 minutes | 6113 | Passed: 31 million operations in its last 20 minutes, engines grew by up to 988 KiB |
| `soak-messages`, 30 minutes | 6112 | 99 million messages kept every promise. **It failed its limit on memory** |
| The simulator | 100,000 from 611500001 | **One failure** |
| With `--patient`, `--fatal-errors` and `--bypass` | 10,000 each, from 612005001, 612015001 and 612025001 | **One failure,** with `--patient` |
| `audit.mutations` | 1; 2 for the missing fence, which was seen once | 4 of 4 caught |
| The programs of known faults | | 23 of 23 |
| Heartbeats of 1,000 machines | | 25 datagrams a second from each |
| 102 freezes and 102 cuts of up to 2 s; holders that wake, in small jobs | | No error; no stale byte |
| 500 origins queue, and 30 ranks or machines are struck, in nine ways | 1 | Stalls of up to 0.05 s after a kill or crash, and 3.56 s after a freeze |
| 4,095 origins on 256 machines, 32 of which are struck | 1 | 0.20 s and 3.61 s |
| 3,986 origins flush against a machine that crashes or freezes | | All return within 0.14 s and 3.49 s |
| Cargo on 4,096 ranks, of which 132 are lost; windows of 256 MiB | 1 | Passed, with waits of up to 3.51 s |

`soak-data` was not run. None of the three failures has a wrong byte. All are left as they are, and no limit was changed.

| Failure | Cause |
|---|---|
| Seed 611583865: a silence was noticed after 4.56 s. The simulator allows 3.8 | **The system's.** A machine is cut off 17 ms into the job, before any heartbeat, and a neighbour is then paused with its clock for 2 s. On waking, that one dates the first round trip by the shared clock, which has jumped (`Detector::heard_directly`; `143720d` has the same rule). A longer pause could pass the 5 s. Dating it by `own_beat` gives 3.64 s, but might end a late starter's grace early, and there was no time to try that at scale |
| Seed 612007054, with `--patient`: a call waited 66 s for a dead machine | The rule's, I think. The majority needed a machine that had slept with its clock through the death. It counted `--expel-after` from its waking, and the call failed as soon as it had voted. `end_of_patience` counts from the death |
| `soak-messages`: an engine grew by 4,292 KiB, and may grow by 4,096 | Probably the allocator's high-water mark. It grew in a few steps of 2 to 4 MiB, which is what one sender may queue for a paused rank, and not at all in the last 5 minutes. One engine gave 2.5 MiB back at a death, the only time that engines trim. The largest had 15 MiB. That it levels off is not shown |

An earlier soak of `stores` kept half its reports open, and its engines grew by 3.3 MiB in 15 minutes. With every report repaired they grew by 0.2 MiB in 9, so `soak-stores` repairs them all.

## The check again, after the detector's fix

By a reader who wrote none of it, on `71fa7ef`, on one host with 32 cores at loads of up to 135. Each run was made once.

| Run | Seeds | Result |
|---|---|---|
| `audit.run --jobs 12` | 7351 | **92 of 94.** `hot-exile` and `rally-exile` failed |
| The simulator | 100,000 from 735100001 | No failure |
| `quiet` on 65, 256 and 1,000 machines; `deaths` on 100 and 256; `crowd` on 128 and 1,000; `pauses` on 100 | 26 in all, each series from 7351 | No failure |

The soaks, the mutations, the programs of known faults, the large scenarios with real processes, and fresh seeds with `--patient`, `--fatal-errors` or `--bypass` were not repeated. No real machine was used.

**Both failures are one fault of the system's: it expelled the three healthy machines, and kept the broken one.** The first host had lost TCP alone, and `--expel-after` was 8. No rule found a wrong byte, but no rank finished, so there was no closing census.
A complaint about a stuck stream is dated 8 s back, so the first is overdue at once, before the others arrive. One pair is a tie, which the later host loses. That pair then stops counting, and the next complaint goes the same way (`Stalls::culprits`, which the fix did not touch).

| To test that cause, with the same seed | Result |
|---|---|
| Both trials with `--expel-after` 10, and with the default of 30 | 4 of 4: only the broken host goes |
| A scratch build whose `Roster::opinion` gives `culprits` an age of at least `kPairBound` | Both pass at 8. So do `pair`, `cargo-pair`, 1,000 seeds of `cut-pair` and 8,000 random ones. Complaints that come over 2 s apart could still condemn the wrong end |

| Reviewed | Verdict |
|---|---|
| The cap on a first round trip's stamp | **Sound.** It brings no suspicion before the first machine to start would have one without any stamp: at 3.6 s, or 11.6 s in a job of over 64. A first round trip on a stream no longer buys 2.7 s beyond that, so heartbeats must work by then. With three real detectors, old against new, the suspicion of a machine without heartbeats came up to 2.7 s sooner, and never later. The simulator starts all machines at once, so only that test had late starters |
| A round that another thread's flush overlapped need not fail `MPI_Win_unlock_all` | **Justified, but wider than the contract.** A flush covers other threads' operations, so the round may be saved. The rule also excuses an overlap with a flush of another target or one that failed, and an operation that was itself refused. The round then counts as saved, so a lost addition is always found while the target lives. A lost put is missed if the next round overwrites it unread. Runs with one thread are as strict as before |
| In a fault's last 0.25 s it is enough to have seen it | **Justified.** A machine that has returned is live, and the state must still have been shown during the fault. It judges no data |
| The tickets' rule that a rank is told once (`e1a60b9`) | **The old rule was wrong.** In the failed record rank 9 stopped for 4.97 s under `MPI_Win_lock_all`. Its two batches precede the next holder's, the report names it with no ranges, and three ranks were each told once. The new rule excuses one more epoch of 14,070. It also counts a long epoch that only waited for its grant, so it is slightly looser, and only for this count |
| Seed 612007054, with `--patient` | **The system is late, and the rule should stay.** The sleeper's vote was there 3.5 s after it woke. But only the lowest live machine proposes, which was the sleeper, and it counted 30 s afresh. A scratch build in which any machine with an overdue suspect proposes expelled the dead one after 30.6 s, not about 51, and passed. The cost here is one more `--expel-after` at most, and no wrong answer. The contract sets no latest time for an expulsion. Rival proposers were not tried in a large job, and the seed still fails |

## The check again, after the fix of the wrong expulsion

By a reader who wrote none of it, on `d68e018`, on one host with 32 cores at loads of about 80. Each run was made once.

| Run | Seeds | Result |
|---|---|---|
| `audit.run --jobs 10` | 7351 | **93 of 94.** `hot-exile` and `rally-exile` now pass. `pauses-spread` failed |
| The simulator | 30,000 from 835100001 | No failure |
| The programs of known faults | | 23 of 23 |

**`pauses-spread` broke "bounded waits" once, and the measurement is at fault.** Rank 4 recorded a wait of 5.39 s at its own window. That whole burst took 5.398 s, and the trial had stopped rank 4 itself for 5.384 s of them, which the rule means to leave out. The likely cause, from reading alone: `Diary::running_time` reads the time, `beat_` and `stopped_` separately. A pause between those reads dates the start of a wait too early by the pause's length. That clock is not fixed, and the trial was not rerun.

The soaks, the mutations, the large scenarios, the simulator's named scenarios and its other modes were not repeated. No real machine was used.

With [that clock mended](changed-tests.md#the-audits-clock-that-leaves-out-pauses), the author of the last fixes ran the audit once more with the same seed: 94 of 94.
