# A model under `setsid` was done with no result

Found by a tester (a model).

**How it showed.** `setsid ./model` exited with 0 at once.

**Cause.** This came with [the rule of proof](../done-on-proof.md), and was in no release. A rank led its process group, so `setsid` forked.

**Fix.** A short-lived child founds the group. The group holds its own end of the agent's lifeline, which also frees two descriptors of the engine for each rank.

**Cost.** One more `vfork` for each rank.

**Tests.** `ensemble/setsid_member`.

**A wrong first form** founded the group by a `vfork` inside the rank's own `vfork`. AddressSanitizer keeps one return address for each thread, so every sanitized engine crashed. It is now a `clone` with its own stack.
