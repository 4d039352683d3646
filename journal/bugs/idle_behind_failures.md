# Machines stood idle behind sixteen failed members

Found by a tester (a model). It is open.

**How it showed.** One member was long, and the next 18 failed at once. Sixteen of them waited for the long one's machine, the only one without a failure. No later member started meanwhile.

**Cause.** [The rule for bad hosts](../bad-hosts-in-ensembles.md) stops the queue while 16 members wait to move.

**Why it stays.** Until one of them has run on the good machine, the leader sees just what it would see if all other hosts were bad. To let them take each other's machines would fail 16 sound members in that case. To let later ones start would hand the whole queue to a bad host, and spend each member's excuse. No change was tried in code.

**Test.** `ensemble/idle_behind_failures` is expected to fail.
