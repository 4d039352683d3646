# A filter read slowly

Found by a tester of the launcher (a model).

**How it showed.** 300 MB from a filter that outlived its rank took over 60 s, against 2 s if the script waited for it.

**Cause.** The agent read all of /proc once a turn, and a turn passes on one pipeful.

**Fix.** It looks when a child has changed, and otherwise every 100 ms.

**Cost, and what is left.** None known.

**Tests.** Case `operator/slow_filter`.
