# One bad host failed most members

Found by a tester (a model).

**How it showed.** A host that killed each rank at its start drew and failed 6 of 8 members in a second.

**Cause.** Its slots were always the first to be free, and placement ignored where attempts had failed.

**Fix.** See [the rule](../bad-hosts-in-ensembles.md).

**Cost.** A model that fails everywhere gets one more attempt for each member. The folder's format is now version 2.

**Tests.** `ensemble/bad_host`, `tests/members/test_bad_hosts.py`.
