# A report named bytes that a failed write never wrote

**Found by** a tester of late writes (a model).

**How it showed.** A put of three pages wrote one. The report named all three, and marked another rank's torn page as rewritten.

**Cause.** The count of bytes moved was dropped.

**Fix.** The ledger records only those. A flush that carries a rejection fails, so it no longer puts ranges in doubt; that part was found by reading, and has no test.

**Other ways.** None was tried.

**Cost.** None.

**Tests.** `late/failed_write_report`.
