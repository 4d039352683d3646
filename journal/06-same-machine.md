# Same-machine epochs: through the engine, or by the rank itself

**Problem.** Labs run over 100 ranks a node. At the baseline every epoch went through the engine: lock, put, unlock took 1.8 µs (500,000 a second) on an 8-core
machine where MPICH took 2.6 µs and Open MPI 0.07 µs, and one thread served all ranks. A rank that stores directly is fast, but one that is stopped in the middle must be
fenced, and one that is killed must leave exact ranges and whole elements.

| Option | Result |
|---|---|
| Through the engine | Built: the baseline. 1.8 µs, most of it cache lines crossing between cores. It still serves open epochs, contended locks and other processors, so there is no patch to keep |
| Direct stores, fenced by a signal that unmaps the window | Not built. The library would own a signal, and a program that blocks it would be unfenced |
| Direct stores under a lock that stays open, with a log of ranges | Not built. A kill inside a copy leaves no way to know which bytes landed, so ranges cannot be exact |
| **Direct stores for whole epochs only, rolled forward by the engine** | Built and shipped: about 0.13 µs |

The idea that made it small: a lazy lock means that a short epoch is *already* a complete write-ahead log, in the outbox, when `MPI_Win_unlock` is called. So a dead rank's epoch is not
reported but finished. Puts can be repeated, and an accumulate logs its result before it stores. No report code was touched, and the rank uses the engine's own decoder.

A stopped rank is fenced with restartable sequences. The engine sets a bit and then needs proof that the thread is off its core. State `T` in `/proc/PID/stat` is not proof, since it is set
before the switch. `/proc/PID/task/TID/syscall` is, because the kernel waits for the switch before it answers. A rank stopped inside costs others two ticks and gets no error at all.

**Three races found by reading, before any test ran.**
- The engine followed up a gate that it had wanted earlier, after the gate had been reopened, and could shut it on a new holder. It now acts only while its "wanted" bit is set, which keeps a leaving rank out.
- A rank stopped between posting a lock on its own window and taking the gate could wake, after the engine had dropped the request, and believe that it held the lock. It now checks that the record is still unread.
- A half-applied epoch went back to the front of the queue, where a stale "paused" could have dropped it with no report. It is now granted at once.

10,000 kills and 1,600 stops at random instructions, half of them on the same machine, then passed.

**What is left of the gap to Open MPI.** The first profile showed stalls from building records on the stack and copying them with wide loads. Building them in place removed those samples, but on a
loaded host I could measure no gain. The profile is now flat: three records are written and decoded, with three atomic instructions. With 128 ranks on one 32-core machine the halo benchmark reaches 6.0 to 7.7 million operations a second.
