# Open: a rank hears of a death before the dead rank's engine does

**Found by** a model that looked for the rest of [this kind](told-in-epoch.md).

**How it shows.** A rank asks for a lock, puts a word and dies. The lock's holder, on the same machine, was waiting for its `flock`. It writes the word and unlocks. The engine then grants the dead rank's lock and applies its put.
That happened in 19 of 20 runs, and in 18 of 20 with a build that behaves as `368f791`. With the target on another machine it happened in 5 of 20. Each of those runs left a report. We expect none from an epoch whose unlock had been sent.

**Cause.** Every rule about outside news rests on the `End` that the dead rank's engine logs. The kernel frees a process's files before it tells the parent, so a program can know sooner.

| Option | Verdict |
|---|---|
| Drop the operations that a dead rank's outbox still has | It misses a put that already waits in a queue, or on a link |
| Poll a `pidfd` before each write | It costs a system call, and that descriptor too is ready only after the files are closed |
| A robust futex for each rank, which the kernel marks before it closes files | The way to try. Not built |

**How to go on.** The engine would look at those words before it applies a local rank's write, before it echoes a stamp, and before it sends another rank's records, since two ranks of one machine can use two links.
While one is marked, it would wait for that rank's `End`. The word belongs to a thread, so a thread that lives as long as the process must own it.
No such check can be ahead of a rank that sends `SIGKILL` and goes on at once.

**Test.** `epochs/told_by_kernel`, which is expected to fail in most runs.
