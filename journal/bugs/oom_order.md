# The kernel would have killed an engine first

**Found by** a tester of one machine's memory (a model).

**How it showed.** In a job started with `oom_score_adj` at 1000, an engine that had filled two windows had a higher score than either owner.

**Cause.** Ranks cannot be put above 1000, nor the engine below what it inherited, and the window pages that it has touched count as its own.

**Fix.** Once a second, if its score has reached its highest rank's, the engine drops those pages from its mappings, for at most 5 ms of a tick.

**What remains.** It can be first for the two seconds that this takes, and checkpoint copies are really its own.

**Cost.** In such a job, page faults when it next uses those pages.

**Test.** `cases/local/oom_order`.
