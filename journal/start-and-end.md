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
