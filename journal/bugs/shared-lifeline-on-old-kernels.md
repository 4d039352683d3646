# On kernels before 5.6, a member's end would have killed its machine

Found by reading the code (a model).

**How it showed.** It was never seen, since no such kernel was at hand, and it was in no release.

**Cause.** Each rank opened the agent's lifeline anew, to aim it at its own group. Until Linux 5.6, `pipe_release` signals every reader whenever any one closes. The first rank to end would have had the kernel kill the engine and every other member.

**Fix.** Each lifeline is [a pipe of its own](children-outlive-an-engine.md).

**Cost.** None beyond that.

**Tests.** `test_no_two_lifelines_share_a_pipe` checks the descriptors, and not the old kernel's answer.
