# A relay's close counted as a crash

**Found by** a tester of the system's surroundings (a model).

**How it showed.** A TCP relay in front of one of two hosts was restarted. Each host went on alone, and both exited 0.

**Cause.** An orderly close was taken as the word of the peer's kernel, but says only that some endpoint closed.

**Fix.** The greeting carries the dialler's address and port. If the other end sees different ones, a close on that connection is only a break, and it is dialled again.

Waiting 300 ms for a heartbeat after every close was rejected. It delays every crash, loses the evidence if the witness crashes meanwhile, and is still wrong when a relay closes during a pause or cut.

**What remains.** A relay that forges both the source address and the port is not seen.

**Cost.** Behind a relay or address translation, a crash passes for silence.

**Tests.** `cases/system/relay_restart`.
