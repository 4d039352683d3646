# A background step that is killed while its script runs goes unseen

Found by a tester (a model).

**How it showed.** `SIGKILL` ended a `gzip &`. The script exited with 0, and the member was done with a cut archive.

**Cause.** The shell reaps its own child, and drops the status.

**Fix.** None. Linux tells of an end only to the parent, a tracer, or one who held a pidfd in time. [Tracing every rank](../tracing-members.md) would shut debuggers out, and a script's own `kill -9` would look the same, as would `timeout -s KILL` and a time limit in Python's `subprocess`. To fail on those would fail right members for good. The script must `wait`, or the check must test the archive.

**Cost.** None.

**Tests.** `ensemble/killed_packer`, which is expected to fail.
