# A suspended host that is cut off resumes alone

**Found by** a model, while [suspended shares](suspended_shares.md) were fixed. It is open.

**How it shows.** A host from `--join` or `--self` follows another's suspension. After a cut of 10 s it runs again, while the rest are stopped.

**Cause.** It stays stopped until its leader answers or is lost, and cannot tell a cut from the leader's power loss.

**What a fix would take.** It could stay stopped for as long as it reaches no host at all. Then a host that is cut off for good, or the last one left, would keep its stopped ranks for ever. That was not tried.

**Test.** Case `launch/resumes_alone` is expected to fail.
