# Only some machines heard of a death

**Found by** three seeds of the simulator, after which [its checker was loosened](../checks/simulator.md#a-death-that-was-never-gossiped).

**How it showed.** A rank died, and its machine lost power 0.1 s later. Machines that had its `End` called it failed. The others called it unreachable until the expulsion.

**Cause.** Only the rank's own machine gossips its failure.

**Fix.** A machine that has had the `End` for 3.5 s gossips just that. Whoever hears it acts as on an `End`, and waits no further if the rank's machine is silent.
Gossiping the failure itself had been rejected, since nobody else knows its cause. This news claims none, so the real announcement can still follow.

**Cost.** One item of news for each such death.

**Test.** The checker's excuse is deleted, so every seed demands that all know what one knows. The scenario `unheard-death` stages it.
