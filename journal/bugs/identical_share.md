# A waiting share with the same command joins the next job

**Found by** a tester (a model). It is open.

**How it shows.** A `--self` share of an abandoned start still waits. The next job has the same hosts, key, directory and command, and no scheduler's id. The two form one job, although an inherited variable differs.

**Why no runtime can tell.** The same commands, at the same times, are also a correct start whose hosts come up slowly and have their own values of that variable, as they do for `HOSTNAME` or a scratch folder. Whatever refuses the one refuses the other.
Only the user knows, and can say so with a new key file, a variable that is typed with `-x`, or a scheduler's id. The old share ends by itself after `--start-timeout`.

**Test.** Case `launch/identical_share` is expected to fail.
