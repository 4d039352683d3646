#An ensemble's attempts as worlds of one job

**Problem.** Ocean and climate models set no error handler, so a lost machine must restart the members that were on it. A script around one `mpiexec` for each member took 5 to 7 s for that, and ran on one host.
`docs/worlds.md` has the result. Alternatives without numbers were not built.

## Where the scheduler runs

| Option | Trouble |
|---|---|
| In the command | The run must outlive it |
| In one machine, whose successor reads the folder | The folder lags the agreement, and on NFS it lags differently on each host. A takeover would wait for the file system |
| In one machine that is elected by a view | A power loss there stops all starts for `--expel-after` |
| In every engine, fed with the agreed starts and ends (chosen) | Each engine holds every member's history |

The amendments were already an agreed log, which a new machine is given whole, and a token already got at most one world. With the member and the attempt's number as the token, safety needs no single leader.
So the leader is simply the lowest live machine, and no command line or environment travels in a ballot.

**Stops are decided where they are seen.** Each machine knows its own ranks' waits, its own drain and its own signals. The scheduler never stops an attempt, so there is no timer to take over.

## The cause

A machine's loss makes the surviving ranks abort, often before their engine knows why. "The earliest abort wins", the rule for a job's status, would charge that to the model, whose budget is 0 by default.
So causes have an order, and merge by their maximum. `drained` and `stopped` outrank `machine`, because a host that had `SIGTERM` is then killed, and a drain must use no budget.

Success does not merge that way. Only the first machine declares it, after every other has reported its end, and the word leaves in the same report as its own end.

A rank that catches a scheduler's `SIGTERM` may exit with 0 before the agent has told the engine of that signal, and its member would pass for done. The engine's process gets the signal too, so it looks for a pending one before it reports any rank's end.
A signal that reaches only the ranks still passes unseen. That is one more reason to give `--check`.

## Output

| Option | Trouble |
|---|---|
| Ranks write to the file directly | NFS loses appends from two hosts, lines are torn, and nothing tells when a filter has finished |
| A file for each machine, joined at the end | No output to follow meanwhile, and nobody joins them if the first machine is lost |
| Send it to the first machine | A new stream with its own flow control |
| A thread on each machine appends under a lock (chosen) | A round trip to the file server for each batch |

A frozen machine may hold that lock, so a killed attempt waits only 0.4 s for its thread. The check's own output is held back until it ends, since `cat stderr` would otherwise feed on itself. None of this has run on real NFS.

Stray processes are found among the engine's own children, which it adopts. A process group for each attempt would be simpler, but a stand-in must stay one group, to be frozen or killed as a whole.

## What went wrong

- **The control plane woke itself without end** while a rank's end was unannounced: each report of progress posted an errand, and each errand reported again. Real runs gave right results. The simulator hung on its first seed.
- **A refused start was never crossed off,** which would have stopped the leader for good. It takes two leaders or a crash inside a ballot: 7 refusals in 300 seeds.
- **A machine that was cut off for 3 s never caught up** with a busy ensemble on 40 machines (seed 2). Each heartbeat brought it 16 amendments in 16 datagrams, and it could use only those that came in order.
  It also flooded each of them to all its links. Keeping the early ones for later would let it learn a view from a machine that has since crashed. So old amendments now come many to a datagram.
- **A short cut got a machine named as slow** in about one seed in 300. Any three lost packets made a second count as lossy, which suited heartbeats alone. With ballots as well, a loss of 1% did that in every second. The bar now rises with the number of packets.
- **A rank that hung before `MPI_Finalize` was no stall,** since waits there and for locks posted no notice.
- **Messages named "rank 4711",** the number in the job. They now count from the start of the rank's family.
- **Checkpoint names belong to the job,** so one member could restore another's bytes. Names for each family would need engines to drop a dead attempt's copies. The calls are refused instead.
- **Ending the job by an abort** cost 0.24 s, which was the difference between meeting the target and touching it.

## Trials

All ran on three cores of a busy host, with stand-ins and `tests/members/model.c`.

| Trial | Runs | Result |
|---|--:|---|
| From `SIGKILL` to a machine until the last new rank has left `MPI_Init`, `-n 4` | 5 | 0.013 to 0.029 s |
| The same, `-n 128` on machines of 64 slots | 3 | 0.20 to 0.25 s |
| 1,000 members of 1 s, `-n 1`, on 4 machines of 8 slots, ended by an abort | 1 | 32.91 s, so 95.0% busy |
| The same, as it is now | 1 | 32.57 s, so 95.9% busy. A slot's turn-around is 16 ms |
| 300 members through 14 to 17 crashes, drains, freezes and `SIGTERM`s, with a machine added for each | 3 | All done, and no attempt charged to the model |

"Busy" is 1,000 s over 32 times the command's whole time. The last round has only 8 members, so the most that is possible is 97.7%.

## What is left

- An engine frees a finished attempt's threads, descriptors, mailboxes, servers and news. It keeps the amendments, for machines that join, and about 60 bytes of tables for each rank.
  Together with the member's history, that was about 1 KB for each attempt over 6,000 attempts of 8 ranks. To keep nothing, a new machine would need a snapshot of the directory and the scheduler, and ranks' numbers would have to be used again.
- `--leave-slow` has been tried once by hand, on a stand-in that was stopped for 86% of the time, and has no test.
