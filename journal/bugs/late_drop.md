# A dead rank's drop removed a later checkpoint

**Found by** a tester of the operator's tools (a model).

**How it showed.** A rank was killed in `MPIX_Checkpoint_drop` during a cut of 1.7 s. A spare replaced it, and the group saved under the same name. After the heal, a restore gave `MPIX_ERR_NO_CHECKPOINT`.

**Cause.** The registrar served the drop as soon as it came, before the word behind it that the rank had left. Vaults were fenced only against failed machines, and only once gossip had told them.

**Fix.** The later save already brings the [news of the failure](../ends-before-news.md) ahead of itself. The registrar now abandons any call with a member that its machine has fenced. That covers the ranks of crashed and expelled machines too.

**Not chosen.** Asking the dropper whether it still lives costs a round trip, holds up the name while the dropper is silent, and an expelled dropper would say yes.

**Cost.** None on the network.

**Test.** `restores/late_drop`.
