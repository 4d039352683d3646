# One store at a time

**Problem.** A write through a gate could be [stored twice](bugs/applied_twice.md). The kernel restarts an interrupted sequence without saying where it was, and the engine cannot see where a preempted thread is.

| Option | Why not, or why |
|---|---|
| Send every write of over 8 bytes through the engine | 5 µs for a put and flush, not 0.06 |
| Count progress in a register, and go on from there | An interrupt between a store and its count still leaves that store in doubt |
| `rep movsb`, whose registers count for it | The rank would know, but not the engine after a death, so reports would not be exact |
| Skip on a restart what the window already holds | The owner has cleared it: that is the bug |
| **End a sequence with each store** | Chosen. A sequence that is restarted has stored nothing |

The rank shows the place and value of each store first. The engine counts all before it, and that one if the window holds its value. It stores nothing, so an accumulate can now stop between elements, and its rank sends the rest.
This replaced the three copy loops of [gate-steps.md](gate-steps.md), the engine's finishing of a step, and the unstaged puts of fence epochs, which were redone whole after a fence. [The old path](paths/stepped-writes.patch) is kept.

I expected four stores for each 64 bytes to halve the speed of long puts. They mostly wait for the cache in any case. Nanoseconds for a call and its flush, two ranks, Zen 5 with 64-byte stores, on a busy host; the best of 30 rounds in each of three runs:

| | Before | After |
|---|--:|--:|
| Put, 8 B; 512 B | 51 to 57; 58 to 59 | 45 to 58; 53 to 74 |
| 8 KiB | 175 to 178 | 204 to 307 |
| 32 KiB; 1 MiB | 716 to 780; 28,000 to 31,000 | 737 to 1,015; 26,000 to 35,000 |
| A column of 256 words | 652 to 691 | 655 to 756 |
| Accumulate, 32 KiB | 1,255 to 1,406 | 1,541 to 2,273 |

Processors with 32-byte stores, and fence epochs, were not timed.
