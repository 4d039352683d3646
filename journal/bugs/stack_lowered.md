# A lowered stack limit

Found by a tester of the launcher (a model).

**How it showed.** Ranks started by ssh segfaulted on hosts that have no stack limit. 0.1.0 ran them.

**Cause.** The launcher's limit was forwarded also where it was the lower one.

**Fix.** The agent takes the higher of the two.

**Cost, and what is left.** A limit cannot be lowered for other hosts from the launcher's shell; a wrapper can do it.

**Tests.** Case `operator/stack_lowered`; `test_the_umask_and_the_stack_limit_are_forwarded`, which now raises the limit where it lowered it.
