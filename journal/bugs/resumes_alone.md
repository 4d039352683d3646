# A suspended host that was cut off resumed alone

**Found by** a model, while [suspended shares](suspended_shares.md) were fixed.

**How it showed.** A host from `--join` or `--self` followed another's suspension. After a cut of 10 s it ran again, while the rest were stopped.

**Cause.** It stayed stopped until its leader answered or was lost, and took a cut for the leader's power loss.

**Fix.** When its leader falls silent, it calls that one again, and a few others. It resumes only if one of those takes or refuses the call while the leader's host does not. A stopped engine's kernel takes calls, so the followers of a dead leader still wake each other.

**Cost, and what is left.** A host that reaches no other stays stopped until it does, or gets a signal. So does one that is cut from a suspended `mpiexec`. Alone it would have had no majority.
Hosts that are cut off together still resume. One may also do so just as a cut heals, until its leader's next order.

**Test.** Case `launch/resumes_alone`, whose form `leader` shows that the loss of a leader still ends a suspension.
