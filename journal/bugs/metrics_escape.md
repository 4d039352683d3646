# The metrics had JSON's escapes

**Found by** a tester (a model), with a tab in a name.

**Cause and fix.** Labels were quoted as JSON. They now escape only the backslash, the quote and the newline.

**Test.** `operator/metrics_escape`. No Prometheus was run.
