# A team that moved saved only one of its groups

Found by a tester (a model).

**How it showed.** A team offered "ocean" and "ice" in two groups. After a drain, "ice" began again from nothing. A member of an ensemble that was stopped could lose a group likewise.

**Cause.** A move asked the first offering rank of one machine, and killed the team once that owed nothing. A member was killed by whichever machine was done first.

**Fix.** Both wait for [a muster](../standing-still.md) of all the world's machines. That costs a move or a member's stop up to 0.4 s.

**Tests.** `state/drain_saves_one_group`, `tests/state/test_last_steps.py`, `tests/unit/last_saves_test.cpp`.
