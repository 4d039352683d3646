# A save with a missing pack replaced the last synced one

**Found by** a tester (a model).

**How it showed.** A pack was deleted while its save was being written. The sync failed, and the next job could restore neither step.

**Cause.** The cataloguer looked for the packs only after the commit.

**Fix.** It opens each pack of a save before the commit too, and leaves a save out if one is missing or short. That alone failed 3 of 10 runs on busy cores, where the pack went while the catalog was being written. So a save that fails the second look is taken back, before the old packs are deleted.

**Cost.** Each new pack is opened twice by the cataloguer.

**Test.** `checkpoints/lost_new_pack`, and `KeepTheLastSyncedWheneverANewPackIsDeleted`.
