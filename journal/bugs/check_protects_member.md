# A check that write-protects its member's folder ends the run

Found by a tester (a model). It is open.

**How it showed.** One member's check ran `chmod -R a-w ..` as a plain user. No other member started, and the run exited with 75.

**Cause.** The leader cannot put its mark and link in that folder, and takes one member's error for the whole folder's. A check may protect its attempt's folder. No change was tried in code.

**Test.** `ensemble/check_protects_member` is expected to fail.
