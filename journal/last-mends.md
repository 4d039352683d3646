# Mends that wait as a patch

[paths/last-mends.patch](paths/last-mends.patch) applies with `git apply`. It has the mends of the regressions that testers found in `20bd198b`, a fix for a write that was in no report, more expected failures, and their pages of the manual and the journal.
The commits that it names after `20bd198b` are not in the history.

**Why it waits.** A full run of CI with it failed one test: shard 5 of the sanitized unit tests was still computing at its limit of 300 s. Every other test passed.

**Cause, by inference.** GoogleTest deals tests to shards in turn, so each new test deals the slow ones anew. Without the patch the slowest shard took 267 s, and the others 72 to 153 s. The stack showed `EachDiskStep.KeepsWhatWasSynced` at work, and not waiting.

**The likely cure,** which is untried and not in the patch, is more shards in `tests/unit/test_unit.py`, or a process of its own for each slow test.
