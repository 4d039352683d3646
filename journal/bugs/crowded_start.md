# A stranger's idle connections stopped a start

**Found by** a tester (a model).

**How it showed.** 12 of 50 jobs failed with "cannot call the launcher" while a process without the key kept connecting.

**Cause.** The launcher drops its oldest unproved caller, which may be an agent. Before the start, an agent took any break for final.

**Fix.** An agent that is dropped before any answer calls again, until `--start-timeout`, and repeats its report. A refused call still fails at once.

**Cost, and what is left.** None.

**Tests.** Case `launch/crowded_out` forces the race, and `crowded_start` meets it by chance.
