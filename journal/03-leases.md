# A lease on each stream keeps abandoned requests from landing late

**Problem.** A target machine is frozen with a put in its socket buffer. The origin gives up at about 4 s and tells another rank, which waits for the target and
writes the same bytes. The target wakes and reads its sockets in any order. The fence does not help: the old request may carry its own lock.

| Option | Why not, or why |
|---|---|
| On waking from a gap in its own clock, a machine asks every origin first | The starting design. It misses a cut, where the target never stopped and TCP delivers the old bytes a minute later |
| Deadlines in requests | Needs clocks that agree, and a queued request may rightly wait for minutes |
| Ask the origin before every grant | A second round trip for each epoch |
| **Each frame echoes the peer's clock and promises not to give up for 1 s; the peer acts only within 0.85 s of the echoed instant** | Chosen |

Only clock rates matter, to 15%. A busy link renews itself for nothing. Giving up means: stop promising, let the last promise run out, raise the link's *era*, and only then
tell the ranks. Frame headers are read before held payloads, so the target learns the era before it applies anything. A lock request carries the era that the *rank* knew,
which closes the race with requests still in its outbox.

**Why 1 s.** I first drafted 2.5 s. With a one-way cut the origin keeps hearing new stamps until its detector fires, at up to 3.8 s, and the promise comes on top: 6.3 s, over the bound.

**Price.** The first request on a link that has been idle for 0.85 s takes two round trips. A link whose round trip is itself over 0.85 s serves nothing.

The same frames carry sequence numbers and are kept until acknowledged, so a broken connection resumes with nothing lost or applied twice.

The promise later became 1.2 s of running time, because a jump of the clock could end it before the lease ([simulator.md](simulator.md)).

## A clock that stands still

**Problem.** A hypervisor can pause a machine together with `CLOCK_BOOTTIME`. It wakes with its leases running, and a request that TCP repeats then lands after later epochs. Nobody had reproduced that.
`test_clocks.py` does, with a preloaded clock and a cut that heals for old connections only: the late write landed in 4 of 4 runs before, and in 0 of 4 after.

| Option | Why not, or why |
|---|---|
| Another clock of the machine | Any of them may stand still |
| Each link compares the peer's stamps with its own | Misses a third machine's first request, and one that was paused too |
| Take the lock, and then ask the origin | Needs no clock. But it costs each epoch a second round trip, with the lock held across it |
| **One lease clock for each machine, which never stays behind a reading that it is sent** | Chosen. It costs 8 bytes in a datagram, and nothing in a frame |

The lease began at the target's stamp S. The origin has seen S, and waits 1.2 s more before it gives up, so its clock is then past S + 0.85 s. Every frame or datagram that could follow from the error
carries a later reading, and is read before its records. So the lease is over before an epoch that knows of the error begins, whatever the clocks' rates. A jump anywhere now costs every link one round trip, once.
With `catch_up` disabled, the first version of `clock-still --machines 4` failed 63 of 1,000 seeds; with it, none. It also ended the late writes of `clock-rate --lag 60`, which had been the checker's control.

**What no lease can do.** In run A, a request is 1 ms on its way to T. Meanwhile a rank on T runs an epoch on its own window. T must then serve the request.
In run B, T is paused with its clock for a minute just before that epoch, and the origin gives up. T wakes, the epoch runs, and the old packet is the first to arrive.
T sees the same in both, so it serves the request in B, unless it asks before every grant. No message can have told that rank of the error; a shared file could have.
The window closes with the first heartbeat. `clock-still --machines 2 --true-time` shows it in 5 to 11% of its seeds, and is now the checker's control.

**Whether another party could close it.** Three things are promised: an origin gives up within 5 s, a short epoch is one round trip, and a rank locks its own window without the network. Each way out breaks one.

| Who acts | How | Why not |
|---|---|---|
| The origin | Gives up only once T has acknowledged that, or is expelled | A silent T then holds the call for `--expel-after` |
| The origin | Resets the connection as it gives up, so that TCP repeats nothing | The request may already be in T's socket, or in its hypervisor's queue. That is the usual case |
| The later holder | Waits for a heartbeat that was sent after its call | It cannot know that it was paused, so every lock on a rank's own window would cost a round trip |
| The target | Asks the origin again if a local epoch has run since the lease began | Correct, and the cheapest. But an owner that locks its window at every step, as halo programs do, makes nearly every remote epoch two round trips |
| The target | Reads a clock that the hypervisor does not stop | None is common to hypervisors and open to an ordinary user |

The proof needs only runs A and B. Whatever T does in B before its first newer message, it also does in A. If it holds the request or the local epoch until it hears more, A pays a round trip. If it does not, B has the late write,
unless the origin had not given up. So the rule that stands is the nearest: no abandoned write lands after an epoch that a message could have told of its error.
