# A confirmed checkpoint restored with wrong bytes

**Found by** a tester of checkpoints (a model).

**How it showed.** A store, a pending receive or a put through another window changed the memory during one save. Three quiet saves followed, the saver's machine crashed, and the restore gave wrong words with success.

**Cause.** `Store::send_piece` read the live window twice, once for each copy. Later saves compare the window with the first copy only and send the differences, so a second copy that once differed was never corrected. A partner that replaced a crashed one was also fed from the window, long after the first copy had been filled.

**Fix.** The window is read only into the vault's own draft. Whatever a partner gets is read back from that draft (`Draft::piece`), which now keeps an index of its logged changes. On the way I found that a draft that ran out of memory still counted the piece as taken, so a second partner could have completed a copy with a hole. It now takes all of a piece or none.

**Other ways.** Packing the changes first and adding the packed bytes to the draft mends the first form only. Copying the changed bytes aside and using them twice is a little quicker for sparse changes, but leaves two paths to keep alike. I tried neither, and took the one rule.

**Cost.** A piece with a few changes is copied once more, in the cache. See [the timings](../cost-of-the-fixes.md).

**Tests.** `recovery/stale_copy`, `restores/stale_copy_receive` and `stale_copy_partner` in `tests/cases`; `Vaults.KeepBothCopiesTheSameWhileTheWindowChanges`.
