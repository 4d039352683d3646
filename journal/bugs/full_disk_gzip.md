# A full disk fails a member whose tool tidies up

Found by a tester (a model). It is open.

**How it showed.** The disk filled during `gzip history`, which removed its partial file and exited with 1. The member failed, and stayed so once there was room.

**Cause.** The engine learns of a full disk by a small write after the attempt. By then there was room again.

**Why it stays.** The only trace is a message in `stderr`, which may be about another disk. To go by it would let one member close machine after machine. No change was tried in code. `--retry-failed` runs the member again.

**Test.** `ensemble/full_disk_gzip` is expected to fail.
