# Mirrored windows

## The problem

A window died with its target, and only its makers could reach it. The example's hot queue needed deputies, substitutes and recruits to get around that, and teams, which share no communicator, could have had no queue at all.
The window had to be served again within 6 s of its host's silence, which is long before an expulsion, and to keep the rules of locks and reports without a second copy of them.

## What is replicated

| Option | At a takeover | Cost |
|---|---|---|
| The host runs a `Server`, and sends the bytes that it writes | Every holder loses its lock. An unlock whose answer is lost is in doubt | The mirrors need a second ledger for reports, which is the rule in two places |
| The same, with the answers kept for each origin | Finished epochs are safe, and holders still lose their locks | The same |
| **Every copy runs the `Server`, from one log of its inputs** | Nothing but a delay | The server must be deterministic, and a new copy needs its state |

I chose the third. The simulator had already made the server deterministic, and it takes the time and the echoes from its host. Its changes are five `archive` functions and three for images.
A program with no error handler thus survives a takeover even in the middle of an epoch, and the queue needs no case for an unlock in doubt.

The fear was a snapshot that misses a field, after which two copies differ silently. So all copies rebuild their server from the snapshot's form at the same entry. A missing field then has its default everywhere. Each entry also carries the number of bytes answered so far, and a copy that differs stops.
Growth uses the same rebuilding, so the server has no way to resize.

Leases went, since no request is given up: the origin's engine sends it again. The echo stayed. It is what keeps a dead rank's write from landing after news that came through a file, and it is now a field of the stream.

## Who decides on a takeover

| Option | Two of three copies lost | Finding a name | After every machine has been replaced |
|---|---|---|---|
| Raft among the three | Stops for good, although a copy and a majority live | Needs a directory of its own, which needs the same | The directory must move too |
| Registrar and successors, as for checkpoints | Needs a census | By hash | The cliff that checkpoints have |
| **The job's views place it, and all holders acknowledge** | Goes on | Every machine knows | The welcome has it |

This is Vertical Paxos, with `Views` as its master. It took one more list in an amendment. The price is that any silent holder stops commits for 3.6 s, where a majority of three would not notice. [Pings](late-holders.md) have since cut that to 0.3 s.
It also makes the first open of a name cost a view, and adds two amendments for each window and lost holder, which are kept for ever.

## Figures

`bench/hot_mirror`, with stand-in machines that shared four cores of a busy host (load 250 to 350 on 32 cores). Every run checks the counter against the sum of the ranks' draws.

| | Three runs |
|---|---|
| One atomic under the exclusive lock, 500 origins on 25 machines: ordinary | 66,300, 60,700, 54,600 a second |
| mirrored, each just after | 120,800, 98,700, 74,400 (1.82, 1.63, 1.36 times) |
| On 100 machines: ordinary | 19,000, 19,800, 21,100 |
| mirrored | 28,200, 37,200, 34,000 (1.48, 1.88, 1.61 times) |
| The longest wait when 30 of 500 are killed, the holder among them | 0.42, 0.28, 0.52 s |
| when their three machines are frozen | 3.78, 3.75, 3.95 s |
| 200 origins in flushes when the host is killed | 0.05, 0.07, 0.06 s |
| when it is frozen | 3.42, 3.57, 3.59 s |

I had guessed 0.6 to 0.8 of the ordinary rate. It is higher, probably because these runs are bound by packets: answers that wait for one commit leave for a machine together, and its ranks then ask together. I did not count the packets.
That will not hold where cores are idle and round trips count, and it has not been measured on real machines.
One run of `bench/task_queue` with 1,024 teams on 16 real hosts of two cores printed nothing in 35 s, where 16 stand-ins take 5 s. Nobody knows yet whether it was slow or hung, or whether the window was the cause.

## What went wrong

- **A draining machine did not count as one that could hold a copy.** With two machines and a stuck link, the host dropped the draining one and went on alone, and was then the one to be expelled. The simulator found it (`joins --mirrors --seed 1016`). One copy is now enough only if the job has one machine.
- **A view can be lost.** The survivors of crashes may decide anew what only the dead knew. A frozen holder could thus be dropped, miss writes, wake after the others had crashed, and serve its old copy. It cannot tell that from their having frozen first.
  `Absence` therefore counts the copy as lost in both cases, which costs a window that was in fact whole in the second. A name that only the dead knew is still forgotten. Keeping it would mean that no last survivor could ever open a new one.
- **Every window was copied at once after a loss,** under one mutex that the control thread needs. A hundred of 64 MiB would have silenced the host. I found that by reading, and `Budget` paces snapshots and images.
- **A first open asked the checkpoints' registrar whether the name was taken,** and a silent machine can hold that up until its expulsion. The question is now dropped while any machine is silent.

## What the simulator shows

`--mirrors` ran on 3,000 seeds of `worlds` and `joins`, and 10 of `storm`, after those fixes. No history was wrong. One seed, `joins --mirrors --seed 6332`, fails a check of membership: a machine has not noticed a silence after 3.8 s, just as a one-way cut to a third has healed. I have not found out why.

To see that the checker can fail, I broke the protocol in four ways:

| Break | Found |
|---|---|
| Answers leave before their commit | In 14 of 150 seeds, such as by a draw below one that was saved |
| Requests that are sent again are applied again | By the origin's own invariant |
| A commit waits for only one of the other holders | The run fails |
| Requests are not sent again after a takeover | Only by `storm` on 8 machines. Amid random faults, a job seldom stays calm for long enough to call a wait a hang |

Its users have no news from outside MPI and no folder. So the echo has no test on a mirrored window, and images are tested only on running jobs.

## The image on disk

Saving the image as a checkpoint would have given its listing and syncs for nothing. But a former host's late save would have replaced a later one, unless the registrar learned to compare them, and each window would have had two more copies in memory.
Files of their own, whose names order them, need no fence.

"Exactly the saved writes" cannot hold among shared holders: a saved sum may rest on another holder's unsaved one, and its caller has seen the result. So only a sole holder's writes are rolled back, from a log of old bytes. Otherwise the image is the window as it would be if all holders had died then, with their reports.
An open report also stops the rollback, because the ledger cannot forget that a write has rewritten its ranges.

## For checkpoints' lists

`Placement`, `Choice` and `Replica` know nothing of windows. Lists would be a second `Replica::State`, in a fixed number of shards, since a placement for each of 72,000 names would swamp the views. `Mirrors` would have to give its table of names and `moves.cpp` to both.
