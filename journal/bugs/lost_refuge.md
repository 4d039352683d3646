# The example's last regulars evicted themselves

**Found by** a tester (a model).

**How it showed.** A host lost power as the two others with regulars were drained. Their save waited for its expulsion, and they then evicted themselves.

**Cause.** The group looked for a healthy regular before the save, and only by what it had heard.

**Fix.** The captain runs an epoch on a healthy regular before the save and again after it, and the group agrees on the answer. Leaving a slow machine needs such an answer too.

**What remains.** That regular can still die just afterwards, as the last one always can. Starting recruits before regulars leave would narrow that, and was not tried.

**Cost.** Two round trips and two reductions for each move.

**Test.** `machines/lost_refuge`.
