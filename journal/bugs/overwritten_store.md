# A report omitted a store that the owner had partly overwritten

**Found by** reasoning, as what [an earlier fix](applied_twice.md) had left.

**How it showed.** A local holder stored two words and stopped. The owner cleared the first, and the holder died. The report had neither.

**Cause.** The engine counted a dead rank's last store only if the window still held its value. A store stayed the last until the next was announced, which could be after a page fault of any length.

**Fix.** The next instruction confirms each store, as it already did in delegated writes.

**The second fix.** The rank can die between those two instructions, and its Stage then looked as it does for a store that was never made. It now announces the window's old bytes too. The store counts if any byte has gone from the old value to the new. If none has, nothing of it is left to report.

| Option for the rest | Verdict |
|---|---|
| Report the bytes whenever the store is unconfirmed | A store that faults or is interrupted is the commoner case, and its bytes were never written. Reports would not be exact |
| Count it if some elements match | Zeros match by chance |
| **Announce the old value too** | Chosen. An owner that races with a store that is never made, and happens to write one of its bytes, gets that store reported |

**Cost.** A load and two more stores for each store through a gate. [The costs](../costs-of-fixes.md) has the timings.

**Tests.** `reports/overwritten_store`. With `instant` it uses a watchpoint.
