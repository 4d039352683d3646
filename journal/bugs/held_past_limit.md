# A complete job was ended for its time limit

**Found by** a tester (a model).

**How it showed.** Its ranks ended just after `mpiexec` was stopped. [The end was held](../end-on-proof.md) for 10 s, in which the limit passed. It was in no release.

**Cause.** An agent enforced the limit at the very moment at which it gave up on `mpiexec`, and released the end.

**Fix.** One without ranks waits 10 s more. Any host that still has ranks enforces the limit as before.

**Cost, and what is left.** A running `mpiexec` still gives 124 if the limit passes while a host that is cut from it holds the end.

**Tests.** `launch/held_past_limit`.
