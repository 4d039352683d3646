# The last message of the roll call, and the first close at the end

## Start

The message that starts a child can be lost, and its parent has by then become an engine.

| Option | Why not, or why |
|---|---|
| The parent waits for an acknowledgment | Adds a round trip to every launch, and only moves the last message |
| The engine answers any call with an unproved "running" | A straggler could not tell itself from a restarted machine, and a stranger could forge it |
| **The engine keeps the nonces with which the job formed.** It repeats the start to those, and tells any other nonce that the job is running | Chosen. It is also what keeps a replaced machine out |

A wrong key cannot be reported in a way that its receiver can check. Failing at once would let any stranger end a job that is starting, so only a child gives up, and only after 2 s without a proper answer.
The price is that the parent waits out its whole limit.

### A crash before the first connection

Only a connection that closes confirms a crash, and ranks used to start while the first ones were still being made. When a rank killed its machine just before or after `MPI_Init`,
17 of 150 jobs did not end within 1.5 s; such a job waits out `--expel-after`.

| Option | Why not, or why |
|---|---|
| Take a refused dial for a crash | A firewall refuses in the same way, and a crash is final without a vote |
| Wait for all of a machine's lifelines | One slow neighbour would delay eight machines |
| **Start the ranks at the first lifeline, or after 1 s** | 0 of 150. The median launch of 256 ranks on 8 machines was 104 ms, against 95 and 102 ms before |

A machine that dies between the roll call and its first lifeline still counts as silent, but none of its ranks has run.

## End

An exit closes connections, which is exactly what a crash looks like.

- A machine reports "ended" only after it has seen that all have finalized. So whoever can see a finished machine's close already knows that the end is near, and waits 1 s for a verdict before it calls that a crash.
- An abort has no such warning, so every machine stays 150 ms after one. That also lets the earliest of several aborts win everywhere, unless it is heard of late ([simulator.md](simulator.md#rival-aborts)).
- Flooding each machine's progress would cost the square of the machines. Progress is two bitmaps that merge; a tree carries them quickly, and heartbeats carry them when the tree has a hole.

The simulator found two faults here. I had stopped the detector once a machine had the verdict, so a rank blocked on a silent machine stayed blocked past 5 s while its engine waited for that same machine's
acknowledgment. And a machine whose links had all died neither heard nor spread an abort; the verdict now goes to links that appear later too. That took rival reasons from two seeds in
100,000 to one (259073), which I have left failing: no flood can reach a machine within 150 ms when all its links have just gone.

It also found one in the streams, by filling 58 GB. After an abort, two engines each held the other's records while seeing it as unreachable, and each answered every frame. The simulator splits frames, so the
exchange grew exponentially. Those seeds still passed, since no promise was broken; only the memory showed it.

### A missed abort must not look like a crash

**Problem.** The first tests of aborts on separate hosts cut one of three off for 3 s. The others waited their 2.5 s and left with 10. It was not yet unreachable, which takes 3.6 s, so they closed its connections in order.
When the cut healed it saw two crashes, needed no majority, and **exited with 0**, in 3 of 3 runs.

The simulator had passed 180,000 seeds without seeing it, for two reasons. Its checker excused an exit that was taken for a crash after any recent fault. And its tolerant programs never abort, while its fatal ones fail anyway, so no status was ever wrong.
A rule without the excuse, for jobs that fail, was broken in 57 of 65,000 runs.

| Option | Why not, or why |
|---|---|
| Stay until the silent link is unreachable | Covers links only. A machine that has a stream and no link would still see a close |
| Reset every connection at every exit | A machine that misses a *successful* end would wait out `--expel-after` and fail, where today it succeeds |
| **If the job fails, close in order only to machines that have been heard to pass the verdict on** | 1 of the 65,000, and then 0 |

The one that was left was a handshake. The dialler adopts a connection when it sends its proof, and the other engine exited before it read that. Unfinished handshakes are now reset too.
The price is that a host which misses an abort learns of it only as silence, and ends after `--expel-after`.

### A majority must not miss an abort

**Problem.** A machine that aborted behind a cut left after 2.5 s. If the cut healed later than that, the majority found only silence, expelled it, and could exit with 0. A rank's non-zero exit code could be lost in the same way.

| Option | Why not, or why |
|---|---|
| Always stay until every link has answered | One dead machine would hold up every abort for `--expel-after` |
| Flood the set of machines that have the verdict, and stay while the rest are a quorum | Those that have it leave after 120 ms, so a machine of a large majority would never learn that it is in one |
| Ask the detector who has a majority | Heartbeats stop with the abort, and a fresh cut is not yet seen |
| **Stay while most neighbours are unaware, until they are cut off** | Chosen. It is exact up to 9 machines, and above that a sample of 8. It needs no new message |

At first such a machine only answered the majority's probes. In seed 64002099 with `--fatal-errors`, two that had each aborted never heard of each other when their cut healed, and left with two reasons. So it now repeats its verdict every 120 ms.
I also let it adopt any rival that it then met. In 4 of 15,000 seeds it thereby disagreed with its own side, which had left, so the old rule for rivals stands.
Sides that abort across a cut may thus still give two reasons, as before. The checker excused that for a fault just before the first exit, and 2 of 21,000 seeds now exited too late for it.
It now dates the excuse from when a machine would have left without the stay.

The ranks still end within 240 ms. The price is that `mpiexec` on a minority exits after `--expel-after` and not after 2.5 s; a signal still ends it within 4 s. If the cut outlasts that, the majority cannot tell the abort
from a power loss, and the contract says that an expelled machine changes nothing.

### Ranks need not outlive an abort

Ranks used to run until their engine left. Every 100,000 seeds or so, that gave another way for a call to wait too long or fail for no reason, and I had mended three [one by one](simulator.md#waits-across-the-jobs-end).
Two more came in the next 245,000: in 11028278 a holder in steady contact was taken for unreachable, since heartbeats stop in a farewell; in 11170085 a machine came back for its last 20 ms, and was then awaited for 2.5 s.

| Option | Why not, or why |
|---|---|
| Count round trips during a farewell | Done, and it mends the first seed. It does nothing for the second |
| Tell a machine that returns | Would mend the second alone. Not built |
| End the ranks as soon as an abort is known | Their deaths would give errors and reclaims on machines that are a few milliseconds behind, in every abort |
| **End them after 250 ms, which an ordinary abort never reaches** | Chosen. I had turned it down as too large a change, and it took about 20 lines |

The engine is still told of each rank's end. Otherwise it could write to a process id that has been reused.
That brought a regression, which the independent check found: a wrapper whose program had ended early was no longer waited for, and lost its second of grace in 6 of 6 trials. It is waited for again.

### Two times in place of six

The farewell had a time for repeats, for the longest stay, for the least stay, for the stay after settling, for dismissing ranks and for new links.

| Option | Why not, or why |
|---|---|
| The lowest live machine picks among the aborts | Aborts come with faults, so two machines can each take themselves for the lowest. Not built |
| Leave once the links hold the same abort | A link may change its mind afterwards. Not built |
| **Settle as soon as the links have answered, and stay for one spread of 120 ms** | Chosen. Repeats come at each tick, a new link gets one spread, and ranks get two |

Whatever a settled machine takes up now has 120 ms to reach the rest, where it had 50. None of 36,500 aimed seeds with `--fatal-errors` disagreed. The price is that "earliest" holds to about a tick, where it held to 100 ms.
