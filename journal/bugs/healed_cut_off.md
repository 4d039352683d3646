# Calls split or hung after a cut-off healed

**Found by** testers of answers, epochs, messages and recovery (models).

**How it showed.** After a cut longer than `--expel-after` with no majority, a shrink or replacement succeeded at some ranks only, the put of a failed fence landed on a saved write, and sends and saves hung. Checkpoint calls also waited for ever for a cut-off machine with no ranks left.

**Cause.** A call that failed at the cut-off left its votes, offers and puts under way, and they counted when contact returned. The frozen side never saw the cut-off. Checkpoint calls looked only for cut-off ranks that had not failed.

**Fix.** A cut-off is final; see [the decision](../final-cut-off.md). Checkpoint calls fail once any machine is cut off.

**Cost.** A job without a majority cannot outlive a cut longer than `--expel-after`.

**Tests.** `cases/answers/shrink_after_heal`, `epochs/late_fence_put`, `messages/healed_send` and `healed_drop`, `recovery/empty_machine`, `save_after_freeze` and `replace_after_freeze`.
