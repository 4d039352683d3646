# Readers starved a writer in atomic mode

Found by a tester (a model). A regression, from bounding the wait for a file lock.

**How it showed.** While two ranks kept reading a 4 MB table, a write of 4 bytes took 6 to 12 s, or until they gave up.

**Cause.** The kernel used to wake a waiter at each release. A waiter that polls has to hit the moment in which nobody holds the range.

**Fix.** After 1 ms a waiter claims its range, by locking an image of it far past the end of the file. Accesses that conflict with a claim let it go first. The claim is only advice, because its owner may stop: it is ignored once the range has lain free for 0.1 s, or after the pause limit.

**Other ways, not tried.** One turnstile byte would make disjoint ranges wait for each other, and a binding one would let a stopped waiter block everybody. A blocking lock needs a signal or a thread to interrupt it, and still prefers readers.

**Cost.** One more `fcntl` for each locked access, which on NFS may be a round trip; not timed. While a waiter is stopped, each conflicting access takes 0.1 s longer.

**Test.** `clients/starved_writer`.
