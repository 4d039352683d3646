# Operations reached the program that a rank had become

**Found by** a tester of clients (a model).

**How it showed.** A rank with a window on a static array called `exec`, which MPI forbids. A peer's get then gave zeros, and its put landed in the new program, both with success.

**Cause.** The engine names a rank's memory by its process, which outlives the program.

**Fix.** A rank maps one spare page at a random address, and each of the engine's system calls touches that first. If it is gone, the call moves nothing, the window is lost, and the process is killed, so that all learn of it.

A close-on-exec lock would need a second call, and leave a gap between the two. A robust futex also fires when only its thread ends.

**Its locks** at first stayed until the hold limit, unless somebody used such a window. The engine now looks each second whether a rank that has had a window still has its stack in the same place. If not, and the page is gone, and the rank had not finalized, it is killed.
Reading the page each time would make the engine wait whenever a large rank forks.

**What remains.** With address randomization off, a new program whose arguments are exactly as long is missed. A rank that never had a window is not watched.

**Cost.** Single words put to the heap: 299,000 to 331,000 a second, from 350,000 to 405,000 (runs on a busy host, which include other changes of that time).

**Tests.** `cases/local/exec_zeroes` and `exec_holder`.
