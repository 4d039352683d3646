# A checkpoint was lost with the machines that kept its list, though its copies survived

**Found by** a tester (a model).

**How it showed.** Three machines crashed together, and a restore gave `MPIX_ERR_NO_CHECKPOINT` although both copies were on others.

**Cause.** The next registrar could not tell whether those copies were of the last save, and freed them.

**Fix.** It [makes the list again](../making-a-list-again.md). [Recorders](../recorders.md) let it trust a lone copy, and keep a vanished unwritten save from giving status 0. Still open: the checkpoint is lost if a save of it is under way.

**Cost.** Orders have 48 more bytes. A save by other ranks than the last sends two more orders for each old segment. Once a name's first three registrars have failed, a restore, sync or drop that finds no list asks every store, and waits for silent ones.

**Test.** `checkpoints/lost_listers` and `CheckpointCensus`. With `second`, where one machine of eight is left, that case shows a limit. With `saving` it is expected to fail.
