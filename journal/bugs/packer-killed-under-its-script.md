# A background step that is killed while its script runs goes unseen

Found by a tester (a model).

**How it showed.** `SIGKILL` ended a `gzip &`. The script exited with 0, and the member was done with a cut archive.

**Cause.** The shell reaps its own child, and drops the status.

**Fix.** None. Linux tells of an end only to the parent, a tracer, or one who held a pidfd in time. [Tracing every rank](../tracing-members.md) would shut debuggers out, and a script's own `kill -9` would look the same, as would `timeout -s KILL` and a time limit in Python's `subprocess`. To fail on those would fail right members for good. [A preloaded library](../tracing-members.md#a-preloaded-library) tells those apart, but fails others. The script must `wait` for that process by its id, or the check must test the archive.

From outside the member there is no fix. A right script that kills its own step, and one whose step is killed for it at that moment, both reap the same status and exit with 0.

**Cost.** None.

**Tests.** `ensemble/killed_packer`, which is expected to fail.
