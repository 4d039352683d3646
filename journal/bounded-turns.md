# Work is not a fault: bounded turns, a thread for heartbeats, and fair links

**Problem.** At `b46cdb6` one thread did everything, and a turn lasted as long as its input. Thirty-two machines that each put a million 8-byte blocks into one rank's own memory made that turn last for seconds. No heartbeat left meanwhile, so a job with no fault ended as unreachable. On a congested link the engine also served outboxes in the order of their ranks, so the last of 64 waited 9 s for an 8-byte epoch. And the news that a rank was paused overtook its queued records, so a machine that it had not yet "touched" never heard it.

## Heartbeats

| Option | Why not, or why |
|---|---|
| Check the clock inside long loops, and send a heartbeat from there | Every new long loop is a new fault. It also cannot help inside one system call |
| Heartbeats on the control plane's thread | That thread needs the data path's locks, to reclaim and to end a rank. It would wait behind the same work |
| The control plane sends orders to the data path, and takes no lock | Snapshots and the end of a rank become asynchronous, and so does everything in the launcher that uses them |
| **A third thread that runs only `Membership`** | `Membership` already took datagrams and time and nothing else. It got a mutex of its own, and its callbacks became errands for the control plane |

A thread that only beats would go on vouching for an engine whose worker hangs. So each thread stamps its turns, and the heartbeats stop while the oldest stamp is 600 ms old. The job then sees an ordinary pause, and no new state or message was needed. The stamps are in running time, which the same thread advances, so a pause of the whole process does not look like a stuck thread. With one worker stopped by `ptrace`, its rank's lock passed on within the bound (`tests/engine/threads.cpp`).

Workers never call `Membership`. The control plane reads each link's evidence at its tick. One stalled link outweighs any that answer, or a pair with one dead connection would complain and withdraw for ever.

## Slices

A link's input is read eagerly and applied for 2 ms at a time. What is left is copied and queued as a chore, behind other links' chores. Reading eagerly matters: probes and acknowledgments are in the frames' headers, and a reader that stopped reading would let its own lease run out. The copy is made only when applying is the slow part. The sender is held back by acknowledgments, which cover only what was applied.

The bound is one frame, 128 KiB. On the system-call path a block costs about 0.7 µs, so the worst frame, of single bytes, takes about 0.1 s.

**Threads change what a lease means.** With one thread, checking the lease once for a batch was enough: whatever came later was applied later. With several, a thread could check, lose its core, and apply an abandoned write after another thread had served a newer epoch. So the lease is checked after the target's lock is taken, and a frame can stop in the middle. For the same reason a link grants nothing between learning of a new era and reclaiming the old one's epochs.

## Fair links

| Option | Result |
|---|---|
| Rotate the first outbox that is served | Fair on one thread. With a worker for each rank, whoever polls fastest wins |
| A quota of unacknowledged bytes for each rank | Needs each frame to remember whose records it has |
| **A line for each link; its head sends 64 KiB** | `tests/unit/data_path_test.cpp`: 23 ranks differ by at most two turns |

Answers to gets are not held back, and could keep a link congested for ever. So the line also moves once for every 256 KiB acknowledged. A link counts as congested at 8 MiB, or at 512 KiB if its oldest frame has waited 50 ms, which keeps the queue short on a slow path.

With 63 ranks streaming on a host at a load of 40 to 60, the 64th's worst 8-byte epoch took 0.18 s. Before it tells targets of a pause, the engine now passes on all of that rank's records, congested or not.

**A wrong guess.** That `kill(-group, SIGSTOP)` stops an engine when it returns. It does so for one thread. With several, the signal is taken by one that may wait for a core, while a worker goes on answering. Four contract tests failed on a loaded host for that reason. The stage now waits until every thread has stopped.
