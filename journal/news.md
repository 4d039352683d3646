# News that costs only those who take part

**Problem.** Every revocation and every wait of a spare went to every rank, and was kept for good. After a machine's crash an uninvolved rank slept and woke 75 to 100 times,
and the ensemble with spares took 541 to 824 processor seconds at 4,096 ranks. `docs/news.md` has the result. Alternatives without measured figures below were not built.

## What each change gained

All runs were on one host whose cores other work shared. Trust the counts, and not the times.

| Change | Measure | Before | After |
|---|---|--:|--:|
| Revocations name their members | An engine's growth for each 1,000 revocations of a window and its communicator, after the first 1,000 | 476 KiB | 4 KiB |
| | Bytes when all groups revoke, at 1,024 ranks against 256, in `news_test.cpp` | not run | 4.0 times |
| The pool closes by votes, and only leaders follow it | Heap that a closing leaves in each of 32, 128 and 512 ranks | 4.3, 11.8, 30.6 KB | 1.7, 2.0, 2.0 KB |
| Only 128 freed communicators are remembered | A survivor's growth for each death and respawn in its group | 42 bytes | under 16, the test's bound |
| Fates in the shared table | An uninvolved rank's growth over 500 deaths and respawns | not run | 0 |
| All together | An uninvolved rank's returns from `MPIX_Win_await` over 2,000 recoveries with 1,000 deaths, less two for writes | not run | 1,000 |
| | A crash among 1,024 ranks on 16 machines and two cores: an uninvolved rank's sleeps; its heap; the time until 64 groups are restored | 45; 26 KB; 2.55 s | 2.3; 0.7 KB; 0.43 to 0.53 s |

The last row has one run before and three after. At 4,096 ranks on eight busier cores, three runs took 1.0, 2.9 and 5.2 s, with 3, 7 and 11 sleeps. A waiting rank wakes twice a second by itself, which accounts for most of those.
So we have not shown that four times the ranks recover within 1.5 times as long. That needs quiet cores.

The ensemble of that time, with 128 spares, 248 members of 20 steps and a save every 10, took 200 processor seconds at 4,096 ranks. With `MPIX_Comm_spare` made to return at once it took 200 too,
but that run was so starved that its links got stuck, and its answer was not seen. The comparison should be repeated.

## Choices

**Revocations go by the links, with the gossip behind them.**

| Option | Why not |
|---|---|
| Gossip, with the members named | It wakes nobody else, but every machine still carries every revocation, so bytes grow as ranks squared |
| Datagrams to the members' machines | When 128 groups on 16 machines revoke at once, each machine gets thousands, and its socket holds about a hundred. Heartbeats would be lost |
| The links alone | A cut between two members' machines would hold it up until one is expelled, and each member would have to pass it on in case the first dies |

A window's `End` had to follow the news everywhere, since any rank may pass the word on. Telling no rank until all have fenced removes that need, and costs the caller a round trip.
A loop of 1,000 revocations and shrinks on two machines took 1.1 and 1.8 s, against 1.3 and 1.6 s before. Another price is that a revocation may open links that the program never used.

**A rank forgets by count.** It cannot tell a context that it has freed from one that it has yet to make. We first meant to forget all that it does not hold whenever no creation is under way,
but every new way to make a communicator would have had to say so. Now only what it has seen end is forgotten. A message that comes more than 128 such communicators late stays unreceived, which wastes its memory and eager credit.

**The pool closes in two votes.** The digest of every member's version needed every rank to hear every wait. An engine could have computed it, but would have needed each pool's members.
Two votes without a change between them prove the same with no news at all. The decision carries the highest version, so that no leader takes a spare whose wait has just been closed.

**Every leader still asks the first spare first.** The manual promises the pool's order, and a lone group keeps it. Only a leader that loses goes on at random.

**News rounds, and not a time limit.** A machine can be paused for longer than any limit. Waiting until all digests are equal would need a quiet second, which a busy job may never have.

## What went wrong

- We took a rank's growth to be ended, and the test with real deaths found 42 bytes for each. The receiver kept every communicator that was freed unrevoked after a failure.
- Revocations among half of the simulator's ranks opened links in the scenario that counts dials. They are left out where all targets are on one machine.

## What still grows

[A later entry](costs-that-grow.md) has the present figures.

- **An engine still grows with each death and respawn.** We traced its heap over 1,000 rounds of `tests/spawning/storm`, which has up to two deaths in each. Amendments took 1.3 MB, the idle servers of its own 515 dead ranks 0.7, the directory 0.2, and the news of the deaths 0.2.
  Amendments are now kept as datagrams, which took an engine's growth from 2.0 to 2.3 KB a round down to 1.4 to 1.8. The rest needs ids that can be forgotten, and a snapshot for joining machines. Neither was built.
- **A join still replays the history.** `tidelock add` took 46, 69 and 99 ms after 100, 1,000 and 2,000 of those rounds, with a flat profile. By arithmetic that is 5 s after the 170,000 worlds of an 18-hour storm, which is near the time that a silent machine is given. A respawn stayed at 13 to 18 ms.
- Each tick walked every running world, to find its own. On real machines with 2,500 respawns, such walks took 0.9% of the processor time. It now keeps its own apart, and we have not measured that again.
- A replaced machine leaves 3.6 KB in another engine's heap, half of it the shell of its link.
- The word of a failed meeting of groups, or of an agreement that goes on without a finalized rank, still goes to every rank and is kept.
- A spare's wait is still one item of gossip for every machine.
