# A member was done although its background step was killed

Found by a tester (a model).

**How it showed.** A rank's script ended with `gzip ... &`. With no fault, 22 of 60 members were done with a cut archive.

**Cause.** A stray was known by its environment, which reads as empty during an `exec`. The one look came just then, and the attempt's end killed the process in silence.

**Fix.** Processes bear [a mark of the kernel's](../done-on-proof.md). A list that cannot be read fails the attempt, and so does a stray that crashes or is killed.

**Cost.** [One limit](raised_limits.md) shows a large number in a member, and cannot be raised.

**Tests.** `ensemble/background_step`, and the tests of strays in `tests/members/test_proof.py`.
