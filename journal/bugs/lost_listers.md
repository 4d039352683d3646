# A checkpoint was lost with the machines that kept its list, though its copies survived

**Found by** a tester (a model).

**How it showed.** Three machines crashed together, and a restore gave `MPIX_ERR_NO_CHECKPOINT` although both copies were on others.

**Cause.** The next registrar could not tell whether those copies were of the last save, and freed them.

**Fix.** It [makes the list again](../making-a-list-again.md). [Recorders](../recorders.md) let it trust a lone copy, and keep a vanished unwritten save from giving status 0. If a save was under way, it keeps the old one or finishes the new.

**Cost.** Orders have two descriptions of a save. A save that fails for lack of memory takes another round trip, and waits for a silent holder. A save by other ranks than the last sends two more orders for each old segment. Once a name's first three registrars have failed, a restore, sync or drop that finds no list asks every store, and waits for silent ones.

**Test.** `checkpoints/lost_listers` and `CheckpointCensus`. With `second`, where one machine of eight is left, that case shows a limit. With `saving` it failed before a save could be finished. The two tests that strike at every moment of a save were run once with 100,000 seeds each.
