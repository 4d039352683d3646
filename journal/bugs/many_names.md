# Among 20,000 names, a restore after a crash did not return

**Found by** a tester of limits (a model).

**How it showed.** After a machine's loss, a team's first restore took 0.1 s among 1,000 names, 5 s among 10,000, and over 90 s among 20,000.

**Cause.** Every name began its repair at once. Each record then searched lists of all the transfers, and each tick advanced every registrar, though nearly all only waited for an answer.

**Fix.** A store has at most 64 repairs under way, and the other names take turns. A name with a call is never held back. A registrar that waits for answers asks for no tick.

**Other ways.** Indexing each list would have mended four places, and left the restore's records behind those of 20,000 repairs.

**Cost.** If 64 of a store's repairs wait for a silent machine, its other repairs wait too, until that machine answers, is set aside or has failed.

**Tests.** `limits/many_names`, whose two restores now take under half a second.
