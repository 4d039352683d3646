# A report omitted a store that the owner had partly overwritten

It is narrowed to one instruction, and **open** there.

**Found by** reasoning, as what [an earlier fix](applied_twice.md) had left.

**How it showed.** A local holder stored two words and stopped. The owner cleared the first, and the holder died. The report had neither.

**Cause.** The engine counted a dead rank's last store only if the window still held its value. A store stayed the last until the next was announced, which could be after a page fault of any length.

**Fix.** The next instruction confirms each store, as it already did in delegated writes.

**What remains.** The rank can die between those two instructions. Its Stage then looks as it does for a store that was never made, and a dead process shows no place.

| Option for the rest | Verdict |
|---|---|
| Report the bytes whenever the store is unconfirmed | A store that faults or is interrupted is the commoner case, and its bytes were never written. Reports would not be exact |
| Count it if some elements match | Zeros match by chance |
| Announce the old value too, and count a store if a byte has gone from the old to the new | It should work, and was not tried. It costs a load of the window before every store |

**Cost.** One more store for each store through a gate. [The costs](../costs-of-fixes.md) has the timings.

**Tests.** `reports/overwritten_store`. With `instant`, which uses a watchpoint, it is expected to fail.
