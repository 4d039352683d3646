# A sync denies a checkpoint that is whole on disk

Found by a tester (a model), in the last recorded check. It is open.

**How it showed.** One job synced a name. In the next, after five machines had been replaced, `MPIX_Checkpoint_sync` gave `MPIX_ERR_NO_CHECKPOINT` for it. With six of eight machines crashed, 10 of 32 names do so, and with five none. All of them restore rightly, and then sync.

**Cause, by reading.** `Registrar::answer_syncs` answers that a name is missing if its list is blank and may have been lost. It cannot tell whether a newer save went with that list, and a sync must not vouch for one.

**Not tried.** It was found after the last change to the product. A fix could ask the [recorders](../recorders.md) whether any save followed the one on disk.

**Test.** `checkpoints/old_sync` is expected to fail. It did in 20 runs of 20, and its control held in 3 of 3.
