# A job saved nothing when Slurm signalled all but mpiexec

**Found by** a tester (a model). Under `salloc`, a preemption or `--signal=TERM@60`, all ranks were dead after a second. Nothing was saved, and nothing was named.

**Cause.** A host took its own signal for a possible stop only with `--self` or in an ensemble. Under `mpiexec` it waited for an order that never came.

**Fix.** Every signalled host saves at once, and the engines find out by gossip whether all have had the signal: see [one-stop](../one-stop.md).

**Cost.** Where only one host is signalled in a job with a folder, its ranks get the signal after a save and at least 5 s, and no longer after one.

**Tests.** `cases/operator/salloc_last_save`, with `plain` and `warned`; `state/test_stopping_crossed.py`; `StopTest`.
