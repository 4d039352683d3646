# The simulator is every window's memory

**Problem.** A checker that sees only calls and results must search for an order that explains them. The simulator can do better, without a hook in the product.

- The checker implements `protocol::Memory`, so it sees each access as it happens. An operation's first run has one block, so its unused stride carries the operation's number.
- The hard part was the other direction: saying which errors and suspicions a set of faults *excuses*. Too strict, and overlapping faults give false alarms; too lax, and it checks nothing. I began strict and read
  each failure. Four were the checker's own: a cut-off machine with no ranks may exit; a machine that wakes with the whole tally may reach the same verdict 0 as those that expelled it; an engine reclaims just before it
  announces an expulsion; and a machine that aborts alone behind a cut has its own reason.
- Ranks are busy only around each fault's start and end. A seed then costs about 10 ms.

**Checks that checked nothing.** Reading the checker again showed three: the check of news fell due after the job had begun to end; the check for a stuck pair passed when nobody was expelled; and the check for a fatal loss was
excused by the loss itself. The rare branches are now counted, and the test suite requires the counts.

**The fuzzers' first version was worthless.** It ran clean, with 2,400 to 3,200 edges covered, and a list of covered functions showed that it had never decoded one operation or accepted one heartbeat. Starting from sound
records and damaging them reached both within 40 s.

## A second reader's verdicts on the excuses

Method: take each excuse out, run 2,000 to 15,000 seeds, and read what fails against the contract. It found two faults in the system.

| The four relaxed checks | Verdict |
|---|---|
| A cut-off machine with no ranks may exit | **Too lax, and it hid a bug.** Once any machine had ever been cut off, every idle machine could exit and every non-zero status passed. Now only a machine that was itself cut off may, and only if no rank runs on a machine that it takes for live. Seeds 6834 and 6872 then failed: the 200 ms exit timer was never cancelled when contact returned. Fixed. What remains departs from "a machine votes until the job ends": a side whose ranks have ended cannot tell a cut that will heal from a job that is over, so it must leave or stay for ever. |
| A woken machine may reach the verdict 0 | Sound: its ranks have ended, so there is nobody to tell, and 0 must still agree with the others. That agreement had the same global excuse, now narrowed. |
| An engine reclaims just before it announces an expulsion | Sound. The check is put off within the same instant. |
| A machine that aborts alone has its own reason | Sound: the contract asks for a non-zero status and a cause, not the same one. Added: the abort named must have happened. |

| Excuse | Verdict |
|---|---|
| A hang of over 2 s excused a reclaim, even with a limit of 600 s | Too lax. Now only a stop of over 2 s does, or idleness within 1 s of the hold limit. No seed failed. |
| A cut link allowed a wait of 120 s | Too lax. Now 10 s for one pair as the only fault, and otherwise 5 s and 10 s for each pair. One-way cuts then took up to 10.5 s (seed 2240), since the lease is waited out after the stall is found. The stall timer went from 9 s to 8 s. |
| Cold links allowed 7 s; delay excused any suspicion | Removed. No seed failed. |
| 20% loss excuses errors | Weaker than the contract, and kept as a stated limit. Without it, 8 of 4,000 seeds fail. |
| Loss and delay lengthen waits | The same. Without it, 15 and 24 of 2,000 seeds wait over 5 s. |
| The end of a fault starts the 5 s again | The contract gives a returning machine 5 s. Without it for cuts, 7 of 2,000 seeds fail, all on inward cuts of 3.5 to 4.2 s (5.7 s in seed 175). Still lax: an unrelated fault also starts it again, so only lone faults test the bound exactly. |
| Two short faults under 2 s apart; machines left with few of their neighbours | Weaker than the contract, and kept as stated limits. I did not try without them. |

I added one excuse. With the 10 s bound, seeds 11438, 13534 and 14605 failed because one end of the pair aborted the job, and the other end's call stayed blocked while its engine spent 2.5 s on its
farewell to the first. Waits are not checked for 3 s after the first abort.

**Seed 259073: the check asked for too much.** 17 of 38 machines go deaf at 28.649 s, among them every link of m25. Rank 34 aborts at 31.906, and rank 5, which is deaf, at 31.909. The deaf machines cannot hear of the first abort, and
tell m25 of the second. The machines that know of the first have no link to m25, and its own links have not yet been silent for 3.6 s. So m25 has the same word from all its links, just as in a sound job, and exits
150 ms later. Only asking every machine, or holding every abort for a whole detection, would show the difference. The rule is now that two machines may name different failures only if the path between them is disturbed, or all the links of one
of them are; both statuses must be non-zero.

**Fresh seeds.** 134,500 at 5b136b9 (five minutes on five cores) gave eight failures.

| Seeds | Cause | Outcome |
|---|---|---|
| 1116181, 1121148, 1316468 | The origin's clock jumped forward, which ended its promise while the target's lease still ran. A request that had failed as unreachable then landed after later epochs. | A real fault, fixed: across a gap in the engine's time, a promise must also run out on the running clock. That covers one jump in a promise; several could still shorten it. |
| 1408829 | 17 of 34 were killed, 15 of them confirmed. The check counted the majority among all 34, and the contract counts the current machines. | The check was wrong. It now allows exactly half when crashes are confirmed. |
| 1126878, 1224348, 1322559 | A one-way cut of one pair. Traced in 1224348: 7 s into the stall, the first frame in the working direction acknowledged data from before the cut, which counts as "slow, but moving" and restarts the timer. The old 120 s allowance hid this. | Fixed: the first advance of the echo during a stall no longer counts, since a cut allows only one. Dating the progress from the echo would have condemned a slow stream with a deep queue. |
| 1224097 | Three machines that could not be heard had the whole tally and exited with 0. The rest never heard them finish, expelled them and exited with 1. | So the second relaxed check is sound, but the system did not always meet it. Fixed below. |

After the fixes, 117,000 more at df7652f (four minutes on six cores) gave one failure: 2006461, another long wait on a one-way cut of one pair. It fails at that commit and passes with the fix
for 1224348, the only change to the protocol in between.

## The last two seeds

The rule for redialling was written twice, so the simulator tested a copy. It is now `protocol::Dialer`, and seeds 1 to 1,000 kept their fingerprint across the move.
That rule was the suspect for the first seed, wrongly: the trace showed a new connection at both ends, and then no traffic.

**3309642.** m3 had complained of its stream to m1, sent a probe, and was stopped for 3.9 s. When it woke, the answer ended the stall, and so the probing. But it was too old to count as a round trip, which alone
withdraws a complaint. Neither side sends to an unreachable machine, so nothing would have changed until one of two healthy machines was expelled. The 1% loss had no part in it. Only a fresh answer now ends a stall.

**1224097.** The majority expelled m33 and m39, never having heard them finish, and then ended. m31 could not be heard either, but was expelled only later, so it heard both those ends and the word of m33 and m39.
It added them up to a sound job. A machine's "ended" rested on a loss that did not travel with it. The tally now names the lowest machine without which anybody has ended.
That is not enough if only the lost machine had noticed a failure, so after such a loss a side without a majority gives no verdict. I rejected that rule for all jobs: a machine that
merely missed the end of a sound job would wait out `--expel-after` and exit with 1.

A scenario with every fault aimed at the end of the job found nothing in 40,000 seeds before the fix, so I dropped it. The case needs two expulsions in a row. Any change to the model
shifts a seed's timing, so each of these cases has a unit test too.

## A third reader's verdicts on the three checks that the second loosened

| Check | Verdict |
|---|---|
| No wait is checked for 3 s after an abort | **Weaker than the contract**, whose 10 s for a cut pair has no exception for aborts. Removed; the same three of seeds 1 to 24,000 failed again. The ranks run on through the farewell, but the engine had stopped judging stalled streams. It now goes on, and none fails. |
| Two machines may name different failures if all the links of one were disturbed | As strict as the contract, which asks for a non-zero status and a message with a cause, not for the same one everywhere. The check still requires both statuses to be non-zero, and a named abort to have happened. |
| Exactly half may expel if crashes are confirmed | Stricter than the contract, which counts a majority of the current machines: the check wants that, and half of the original ones too. Letting any half expel still fails 11 of seeds 1 to 1,000. |

## A cut that heals just as it is noticed

I cut two of six machines on the poor network, in three directions and for lengths from 2.6 to 4.6 s, with 2,000 seeds each. For the first three rows, the end of a cut did not restart the 5 s.

| Design | Runs with a call over 5 s, of 42,000 | Longest call |
|---|---|---|
| Redial a stalled stream every 2 s | 158 | 5.7 s, found earlier |
| **Every 500 ms while its peer is live** | 6 | 5.59 s, in a finer sweep |
| Every 250 ms | 4 | Not measured; not worth twice the dials |
| **500 ms, and no promises after 2 s of stall** | Not counted | 5.08 s in 54,000 |

After a heal, the next dial was up to 2 s away, and a lost one cost another second. Dialling as often for a silent machine would hold many descriptors for each dead one, so that stays at 2 s.

All six that were left were one-way cuts of 4.4 s. The peer's frames still arrive, so the engine went on promising until it noticed the silence, and then had to wait 1 s more. A cut that healed in that second
failed no call, and began the recovery late. Withholding a promise is always safe, so it now starts during the stall. The alternative was to finish giving up on a machine that has returned, which fails calls that could succeed. I did not build it.

**Left.** A cut must last 3.6 s to be noticed. One that is a little shorter leaves 1.4 s for a dial and for the queue to drain, and each lost packet takes at least 200 ms of that in the model. No timer removes that tail.
Without loss, the checker now holds a lone cut to 5 s from its start.

**Fresh seeds.** None of 104,000 failed before the change to promises, and none of another 104,000 after it.

## Old seeds lose their stories

**Problem.** Eight seeds that had once failed were kept as tests. The model changed, and one was seen to pass without its fix. I took each fix out in turn,
and ran the eight seeds, seeds 1 to 1,000, and the unit tests of links and membership. Only two of the eight still failed, and those two are kept.
The three removals that none of those caught then went through the whole suite together.

| Seed | Fix taken out | What failed before | What fails now |
|---|---|---|---|
| 2240 | Stall limit of 8 s, back to 9 s | `AStuckPairIsStillNoticedWhileAnAbortIsPassedOn`, by accident | Also `cut-pair`: a call takes 10.02 s |
| 6834 | Cancelling a cut-off machine's exit | The seed | Also `ACutOffMachineStaysIfContactReturnsBeforeItHasLeft` |
| 1116181 | A promise outlasts a clock jump | Nothing | `EndsBeforeThePromiseAcrossAGapInThePromisersTime`; 12 of 1,500 seeds of `clock-jump` |
| 1224348, 2006461 | One late acknowledgment restarts no stall | `test_a_one_way_cut_fails_calls_without_waiting_out_a_promise`: a call takes 5.9 s | Also `IsRestartedByASecondLateAcknowledgmentButNotByTheFirst`; 3 of 1,000 seeds of `cut-pair` |
| 3309642 | Only a fresh answer ends a stall | `OutlastsAnAnswerThatWaitedWhileTheEngineWasStopped` | The same |
| 1224097 | The loss travels with the tally; a minority gives no verdict | The seed, and a unit test for each half | The same |
| 259073 | The checker's excuse for rival aborts | Nothing | Nothing: without it the checker is only stricter. `MachinesThatCannotHearOfTheFirstAbortFailWithTheirOwn` holds what the system does |

Aiming pays. Random plans met the clock jump in 3 of 134,500 seeds, and the aimed plan meets it in 1 of 125.

**The unit test found a hole in the fix for clock jumps.** I had listed a jump of 300 ms only as a boundary, and it failed. A gap of up to 300 ms counts wholly as running time, so it is not
taken for a gap, and a jump of over 150 ms ends the promise before the lease. `clock-jump --machines 3 --pause 0.26` then showed a request landing late in 32 of 48,000 seeds.
In a copy where every promise lasts 1.2 s of running time, none did. That is what ships, and both the unit test and that plan are in CI.

## Waits across the job's end

**Problem.** With `cut-in --fatal-errors --machines 20 --victims 9`, 18 of 3,000 seeds left a call blocked for over 5 s. I had blamed a target that exits without a word that the waiter's machine can hear.
That was wrong: in all 18 the waiter's machine knew of the abort. It had replaced a silent link with a machine that had already left, and waited 2.5 s for its answer. Its ranks run until it leaves.

| Option | Why not, or why |
|---|---|
| A machine fails its waiters as it leaves | The answer needs a lease, and so a round trip with a machine that has gone. Not built |
| End the ranks 150 ms after an abort, and let the engine stay alone | Covers every long farewell, but needs a new step in the engine and the launcher. [Built later](start-and-end.md#ranks-need-not-outlive-an-abort) |
| **Wait 150 ms for a link that appears during the farewell** | 49 of 60,000 runs failed before, over five faults and four sizes, and none after |

The next 120,000 random seeds showed the same wait by another road, in 9314465 and 9336257. The two ends of a stuck pair are live to the detector, so each awaited the other, and calls passed the 10 s for a cut pair.
They no longer do: `cut-pair --fatal-errors` failed 43 of 60,000 runs before, and none after.

## Rival aborts

**Problem.** In seed 8131627, m0 to m2 abort while m3 is paused. m3 wakes 154 ms later, and a rank there aborts before any heartbeat has moved its clock, so its abort seems 3 s earlier. m0 takes it up, just after m1 and m2 have left.
The stale clock is only one way in: an abort that really is earlier does the same when a cut heals at that instant. So I left the clock alone.

The runs are `freeze` and the three cuts with `--fatal-errors`, for 3.5 to 3.7 s, on 1 of 4 and 3 of 6 machines.

| Design | Runs in which undisturbed machines disagree, of 240,000 |
|---|---|
| The earliest abort wins until a machine leaves | 82 |
| Refuse rivals after a fixed time | Not built: it moves the race to that time |
| Settle 50 ms before leaving; the first to be settled wins | 4. The other side had settled first, and a late packet brought its word at the last instant |
| **The same, and a settled machine heeds only those that it had heard before** | 0, and 0 of 480,000 more |

Machines that were in touch always heed each other, so whatever one of them takes up has 50 ms to reach the rest. If that word is lost or late on every path, they can still differ. No bounded stay rules that out.

## Clock rates

**Problem.** The promise outlasts the lease by 350 ms. That was room for a rate that differs by 15%, or for the 300 ms that a jump adds to the running time, but the manual claimed both. Together they leave 765 ms against a lease of 850 ms.
`clock-rate --machines 3 --pause 0.3` landed an abandoned request in 7 of 200,000 seeds. The first 20,000 had shown none, and only the sum made me go on.

| Option | Why not, or why |
|---|---|
| State a limit of 5% | True, but gives up a claim that is cheap to keep |
| Promise 1.3 s | Giving up can take 100 ms longer, where the bounds are tightest |
| **Count at most 200 ms of a gap as running time** | 1 s on the fast clock is 850 ms on the slow one. 0 of the same 200,000 seeds. An engine that runs less often than every 200 ms is slower to suspect others |

## The tail after a healed cut

I traced seven of the slowest calls, and found two causes. A link that has never had a connection backs its dials off to 2 s even while its peer is live, so it can resume a second after the cut ends.
And live holders lose packets. In `cut --machines 6 --victims 2 --pause 4 --seed 811` the lost holder's lock is reclaimed after 3.55 s. The next holder, on a sound path, loses six packets in one epoch, and the call behind it takes 5.08 s.
Only taking the lock from a live, working holder would bound that.

These are 360,000 cuts of 3.1 to 4 s, in copies of commit c0f3939. A call that began before the cut is timed from the cut.

| Dials to a live peer | Runs with a call over 4.5 s | Over 5 s | Longest |
|---|---|---|---|
| Every 500 ms, but backing off to 2 s without a connection | 216 | 3 | 5.40 s |
| Every 500 ms | 41 | 1 (seed 811) | 5.08 s |
| Every 250 ms | 21 | 0 | 4.84 s |

Every 100 ms was no better than 250 ms (13 against 7 over 4.5 s, in 120,000). I guessed that old dials, which complete late and replace a working connection, were to blame. Dropping them made 250 ms worse (30 against 14, in 240,000).

What ships is the second row, with the hurried dials of [14-short-cuts.md](14-short-cuts.md), which come every 100 ms but only while TCP itself is timing out.
On commit 6dee043 the longest call in the same 360,000 cuts took 4.95 s. That is the simulator's own figure, counted from the call, so it is if anything longer than the table's.
It is a sample and no bound: the cause that seed 811 showed is still there.

## A million seeds

Sweeps of 100,000 had stopped finding anything. Larger ones, of up to 1,045,000 runs, found five more failures. Two are [at the end of a job](start-and-end.md#ranks-need-not-outlive-an-abort). None was a wrong byte.

| Seed | What happened | Whose fault |
|---|---|---|
| 11047848 | A holder lost its lock to the hold limit, and woke while that was under way. The event then gave 0.2 s as its idle time | The system's. A rule for that time now fails 26 of 10,000 seeds of the old code |
| 20173054 | An unlock went unanswered in a cut, and its origin hung until 5.03 s after the heal. Its report was filed then, "for no reason" | The checker's, which looked back 5 s from the report. For such reports it now looks back from the epoch's start, as it does for the origin's error |
| 20478793 | A cut of 1.95 s made a machine unreachable | The system's: see [failure-detector.md](failure-detector.md#a-jump-that-comes-late) |

## Results that the manual used to hold

They are of the engine before it had workers, and before leases shared a clock.

At commit 0a406c7, none of 100,000 fresh seeds failed (`--seed 50000001 --seeds 100000`), nor any of 50,000 with `--fatal-errors` (`--seed 51000001`).

These figures are **simulated**, on commit 6dee043, with `simulator deaths --victims 3 --machines N --seeds S`: a poor network, default limits, and about 55 s for each seed.
Times are the worst of all seeds.

| Machines | Ranks | Seeds | Epochs | Longest call | Locks reclaimed | Death to reclaim | Live machines suspected or expelled | Datagrams from a machine in a second, mean / most |
|---|---|---|---|---|---|---|---|---|
| 16 | 64 | 100 | 1.8 million | 4.69 s | 447 | 3.61 s | 0 | 23 / 82 |
| 64 | 256 | 30 | 2.6 million | 3.95 s | 147 | 3.63 s | 0 | 25 / 51 |
| 256 | 1,024 | 10 | 4.1 million | 3.75 s | 63 | 3.61 s | 0 | 26 / 51 |
| 1,000 | 4,000 | 3 | 4.9 million | 3.69 s | 13 | 3.59 s | 0 | 26 / 51 |

Datagrams are heartbeats, news and votes, and the dead count as sending none. Each rank rests up to 0.2 s between epochs, and there is no hot queue.
Computing takes no time, so the simulator says nothing of throughput, or of how many epochs share a frame.

A cut that heals just as it is noticed is the slowest case. In 360,000 cuts of 3.1 to 4 s on a poor network, the longest call took 4.95 s
(`cut`, `cut-in` and `cut-out`, with `--machines 6 --victims 2`, ten values of `--pause`, and seeds 1 to 4,000 and 100,001 to 108,000). About 1.4 s are left after the cut, for a new connection
and for the live holders ahead in the queue. Each packet that they lose costs at least 200 ms in the model, so a worse run of losses would pass 5 s.

Leases hold while one clock is up to 15% slower than another, even if the faster one also jumps. The table counts the seeds in which an abandoned request lands late, with
`clock-rate --machines 3 --seeds 50000`.

| `--lag` | No jump (`--pause 0`) | A jump of 2 s |
|---|---|---|
| 15 | 0 | 0 |
| 25 | 0 | 1 |
| 40 | 19 | 31 |

The bounds in seconds assume true clocks. A fast clock counts off the hold limit and `--expel-after` early, and the checkers allow for that. A slow machine that has been cut off for long
returns as if from a pause, and can then be late to notice a silence. That fails 1 of 50,000 random seeds with `--lag 15` (seed 3059), and no other check fails.

Each of these faults was put into a copy of the protocol code at commit e098df9, and run for seeds 1 to 1,000.

| Mutation | Seeds that fail | First complaint |
|---|---|---|
| Remove the fence: a reclaimed epoch goes on | 52 | acted after losing its lock |
| Acknowledge a waiting unlock before applying | 926 | was told of success before its writes were applied |
| Widen each range by 8 bytes | 137 | has a range that it never wrote |
| Apply half of an accumulate's last element | 968 | was not applied whole |
| Ignore the lease | 9 | acted after an epoch that began after it had failed |
| Let half of the machines expel | 11 | expelled m0 without a majority |
| Believe heartbeats from a machine that cannot hear | 129 | has been blocked since |

Seven minutes of each fuzzer (304,000 datagram, 372,000 frame and 498,000 record inputs) found nothing.

## Seed 930100823

Of 20,000 fresh seeds at `aec7fb4`, from 930100001, this one failed, and it fails alike in 0.3.0: "rank 8 has missed some news".
Six machines of seven pause for 38 s. A rank dies on the seventh, which is then cut off and exits. The six wake, hear of the death, and wait for that rank's last messages from a machine that is silent and not yet expelled.
The manual allows that wait, but the checker counts the time as calm. With its rule changed for one run, to ask only that every rank knows of the death, the seed passed.

The rule was wrong. The six cannot know that the seventh has left, and if it were only cut off, it could still bring messages that a failed receive would lose. The relaxation that we first tried was too lax, since it never asked for the messages.
Now a rank may lack them only while the dead rank's machine has really gone and is still taken for unreachable, and it must know of the death all the same. The suite runs the seed, and requires that branch.

## Checks that notice a missing question

With the target's question to the origin taken out (`is_still_wanted` always true), the random scenario passed 2,000 seeds. Only a question helps when two machines stop with their clocks and then hear only each other, which chance never arranged.

| Check | Without the question | With it |
|---|---|---|
| `clocks-still --machines 3` | 40 of 300 seeds fail | 0 of 500 |
| The random scenario, which now stages that in one seed of 20 | 7 of seeds 1 to 1,000 fail | 0 |
| `cases/epochs/told_by_file flag`: the owner redoes the work by a plain store | The old put lands on top | Holds |

I first staged it in one seed of 40, on three to six machines, and seeds 1 to 1,000 still passed: a fourth machine brings the time. Staged seeds are chosen by their number, so the others keep their stories.
A third idea, to check the promise only for bytes that a later epoch touched, is weaker than the check that we have, and was left out.

## Three seeds in which a machine's word was ignored

After the [sick host's fix](bugs/sick_host.md), none of 8,000 fresh seeds failed (from 941000001), and one each of 3,000 with `--patient` and 3,000 with `--fatal-errors`. A third came from `worlds`.
None was a wrong byte. Each looked like a check that asked for too much, and each was the system's fault. No check was changed.

| Seed | Story | Fix |
|---|---|---|
| 942002745, `--patient` | Six machines of seven pause, and the seventh cuts them off. They wake, and it tells them that it has resigned. They used that only to resign themselves, so a call waited for `--expel-after` from their waking | A parting is news of a resignation, and a majority expels the resigned at once |
| 930000414, `worlds` | The same, with a dead rank on the resigned machine, whose last messages were awaited | The same. The expulsion comes 25 ms after the waking |
| 943000067, `--fatal-errors` | Three machines abort behind different cuts, and stay for a majority. They exchange verdicts but send no heartbeats, so their states went between live and unreachable every 2.7 s, and one then cut another off | Once its ranks are dismissed, a machine stops watching those that have sent it a verdict |

For the last seed, two other ways were not built. Excusing the cut-off would have left false events in the job's record. Watching nobody after the dismissal would have removed the cut-off that ends the stay.

**Left.** In a job of over nine machines, two that stay need not be neighbours, and then never exchange verdicts. One could still cut the other off, having truly heard nothing of it. No seed has shown that.
