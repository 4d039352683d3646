# The manual's prepare command found no restart file on scratch space

Found by a tester (a model).

**How it showed.** Where each attempt's folder was a link to scratch space, every attempt began at the beginning.

**Cause.** `find` does not follow a link that is named without a slash at its end.

**Fix.** The sample has the slash. No code changed.

**Test.** The tester's script, run once with and once without it. The suite has none.
