# `scancel` marked unfinished members as done or failed

Found by a tester (a model).

**How it showed.** Of 2,880 running members, 7 were done although cut short, and 37 failed for good.

**Cause.** Slurm signals children first. A `SIGTERM` that reached the engine after the ranks had ended was taken for moot.

**Fix.** A host's `SIGTERM` counts until it has reported the attempt's end, and it reports no sooner than 250 ms after the last process. The same holds for the check, and for a prepare command that fails.

**Cost.** That wait, for each attempt. A signal that reaches the engine still later passes unseen, and no wait can end that: Linux keeps no record that a handler ran. A model that its handler ends with 0, and one that finishes at that moment, leave the same zombie. [Tracing and a preloaded library](../tracing-members.md) see the signal, but fail right members. Only a check can tell.

**Tests.** `ensemble/scancel_ensemble`. `test_sigterm_may_reach_children_first` forces the race. `ensemble/ranks_signalled_early` shows the limit.
