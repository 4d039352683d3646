# A machine answered a datagram from itself

**Found by** a fuzzer, in CI.

**How it showed.** The fuzzer gave a machine a request to vouch that named the machine itself as its sender, and the answer was addressed to itself. Only a holder of the job's key could send one.

**Cause.** `Machine::datagram` took every sender for a peer.

**Fix.** It ignores such a datagram (`e3722f8`). **What failed.** The same test stayed red, for [a second cause](clang_aligned_moves.md). **Cost.** One comparison for each datagram.

**Test.** `tests/fuzz`.
