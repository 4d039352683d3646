# An ensemble that outlives its ranks and its job

**Problem.** The ensemble's halo, queue and logbook windows, and its final gathering, spanned the launched ranks. A rank from `MPIX_Comm_respawn` is in none of them: it knows only the
communicator that started it. At a machine a minute, all 128 launched machines are gone well within 18 hours, so new ranks must reach the queues somehow.

Only the chosen design was built. The figures for the others are arithmetic.

| Design | Cost | Verdict |
|---|---|---|
| The whole job respawns at each loss | Every rank stops once a minute, for a respawn and three windows. Two seconds would be 3% of the rate, and a silent machine would hold up everybody | No |
| Groups respawn alone, and new ranks are merged in later | Ten rounds of `MPI_Intercomm_create` and a merge for 1,024 groups, each to be retried through deaths. New ranks are outside the agreement that says whether to retry | No: the most code, in the calls with the worst record under faults |
| Checkpoints as the only shared state | No fetch-and-add, so no queue | No |
| Groups respawn alone. Rarely, the substitutes end and the survivors spawn regulars | One halt for each third of the machines, or about every 50 minutes | **Chosen** |

A halt is the same code as a stop at `SIGTERM`: groups save, the round ends, and the next round resumes the members. It also seats the groups afresh, so pods are compact again, and it brings back groups that died whole.

**Nobody announces a halt.** Failure is final and reaches every rank, so each captain finds "over a third have failed" by itself.

**Recruits come from `MPI_Comm_spawn`,** not from a respawn of the job-wide communicator. A respawn is all or none. With 43 machines lost and 42 back, it would fail after the substitutes had already ended.

## Meetings

A group must save at one step, but its clocks, signals and news of health differ. An allreduce in each step would add 64 messages to the 48 epochs of a group of 16. So a rank that wants something names a step
as far ahead as the tiling is wide, and strips carry the earliest such step in four spare bytes of their stamp. Everybody knows by then, and only that step has an allreduce.

On a slow machine that takes too long. At 800 ms a round trip, seven steps take over 10 s, and a tile of 2.8 MB takes 4.5 s at 5 Mbit/s. So a group with under 30 s to lose evicts at once.

## One name for each member

A finished member replaces its tiles by its outcome, under the same name. With two names, the tiles could be dropped only after the outcome was synced, and both calls wait for the disk.
A ledger of all outcomes would need an owner, and an heir. The price is a name for each member in the catalog, and a look-up at each draw after the first round.

## Goodput

Counting steps in each rank's logbook fails three ways: undone steps, members that two groups drew, and logbooks that die. So each member carries the times at which it passed each sixteenth, in its checkpoint.
Only the history that led to the answer survives, and the first to finish counts.

## Tickets after a loss

A queue's new host learnt its count from the next captain to draw, who has the oldest ticket. If a host and its deputy went together, up to 128 members of a pod would be dealt twice, 2.5% of a storm's work.
Captains now remind the hosts of their member after each mend. This was found by reading.

## Trials

These are single runs on four crowded cores, so they show that it works, and not how fast.

| Trial | Result |
|---|---|
| 128 ranks on 22 stand-ins lose a machine every 12 s, and none joins | The fault-free answer, on the last two machines |
| Ten private hosts, 24 s of drawing. After 5 s the queue's host crashes | The job ends at 28.6 s |
| It gets 5 Mbit/s; 100 ms; 800 ms; 20% loss | 32.8; 28.9; 33.9; 36.2 s. Only its own two ranks were evicted. The work was not fixed, so these do not measure the delay |

**Two wrong guesses, both in tests.** A pause of 1 s was to leave time for `SIGTERM` to arrive, but the launcher resumes stopped ranks, so the member finished first. And Slurm refuses a requeued job that starts in the second in which it ended.
