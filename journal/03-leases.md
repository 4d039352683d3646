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
