# A host that was added after an expulsion did not excuse a failure beside the forerunner

Found by a tester (a model).

**How it showed.** A team's host was expelled, and the operator added another. The team failed there on its old rank's lock, and the job ended with 7.

**Cause.** A host that joins is told of old attempts before it is told of the machines' fates, so it saw no expelled machine in them.

**Fix.** It asks the membership, which has the whole welcome by then.

**Cost.** On such a host, `--expel-after` counts from its joining.

**Tests.** `teams/forerunner_on_added_host`.
