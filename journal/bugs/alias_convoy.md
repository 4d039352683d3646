# Each aliased window in the line cost a round trip

**Found by** a tester (a model). It came with [the turns of aliases](../turns-of-aliases.md).

**How it showed.** A host with round trips of 0.5 s put to 14 ranks that exposed one array. A dead holder's lock on another such window passed on after 6.5 s.

**Cause.** A window that got the turn counted as used until then, even if the last user had been the same origin. So each asked anew.

**Fix.** The machine keeps the dates and sources of the aliases' uses, each dated by its arrival. One echo then serves all who stand in the line.

**What remains, by reading.** A rank that locks its own window unlocks after its turn. If such ranks alternate with far writers in the line, each pair still costs a round trip.

**Test.** `epochs/alias_convoy`.
