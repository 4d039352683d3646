# Another ensemble's output was emptied through a link

Found by a tester (a model).

**How it showed.** A prepare command linked in a spin-up's files, and the spin-up's `stdout` was lost. A deliberate link to a log was removed at a restart.

**Cause.** The guard compared the file only with those of the same member's attempts.

**Fix.** A hard link is always removed. A symbolic one is removed if it names a `stdout` that has text, or a `stderr` beside it.

**Cost.** A deliberate link to such a file is removed too. The output is then in the attempt's folder.

**Tests.** `ensemble/linked_stdout`, `ensemble/scratch_stdout`.
