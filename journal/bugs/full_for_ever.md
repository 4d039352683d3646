# The packs of a failed write kept the disk full

**Found by** a tester (a model).

**How it showed.** A disk was full during one sync, and all 20 later syncs failed. With room for 2.5 saves, one crash during the last write lost that save.

**Cause.** The cataloguer answered at the first failed part, and deleted the other machines' packs only in its next batch. That came when the next write had failed for want of their room. A write that was abandoned left its packs in the same way, and a last save had one try.

**Fix.** A failed save waits for all its parts, and its packs are deleted before the answer. The last part of a pack that nobody wants starts a batch too. A full disk counts only when two writes in a row have met it, since the first may have met the packs of an abandoned one, of any name.

**Not chosen.** Asking the cataloguer to sweep before a rewrite does not do: the abandoned write's other packs are then still being written.

**Cost.** A sync that meets a full disk writes twice.

**Test.** `checkpoints/full_for_ever`, `crash_in_last_write`, and `DeleteThePacksOfAFailedOrAbandonedWriteBeforeGivingUp`.
