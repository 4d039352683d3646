# A drop that failed deleted the synced checkpoint

**Found by** a tester (a model).

**How it showed.** The dropper was cut off, or died. The others could still restore the checkpoint, but the folder had lost it.

**Cause.** The registrar asked the cataloguer before its successors knew, and gave the drop up with its caller although the request went on.

**Fix.** See [deciding a drop](../deciding-a-drop.md).

**Cost.** Two more round trips for a drop in a job with a folder.

**Test.** `checkpoints/cut_off_dropper`, `dead_dropper`, `LoseANameOnlyToADropThatEverybodySees` and `KeepANameWhoseDropHasFailed`.
