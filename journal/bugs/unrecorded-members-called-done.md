# The last line counted members that could not be recorded

Found by a tester (a model).

**How it showed.** With the disk full, the run ended with 75 and "2 of 2 members done". The next command ran one again.

**Cause.** Only the leader knew of its trouble, and any machine may give the last line.

**Fix.** A run that ends for its folder gives no count.

**Cost.** None.

**Tests.** `ensemble/last_block`.
