# In a reused slot, a report omitted a dead holder's accumulate

**Found by** a tester (a model). Its recorded load met it 3 times in about 9,800 kills.

**How it showed.** A rank died inside a put to its own window, and was respawned in the same slot. The new rank was killed in an accumulate. All 128 words had changed, and the report had no range.

**Cause.** The first rank's gate went back to the pool with that slot still inside, and was lent to another window. At the second death, the engine found the slot there, and released the owner's one delegation. That erased the count of bytes which the true gate needed.
An earlier tester had seen the stale occupant by reading, and had judged that it cost only speed.

**Fix.** A gate with an occupant is never lent. When a rank ends, the pool's gates are cleared of it.

Checking the window in `forget` and `recall` would have cured this symptom, but left a gate that names the wrong rank.

**Cost.** A walk over the pool at each rank's end.

**Test.** `reports/haunted_gate`.
