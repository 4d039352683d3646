# Threads were held back for a waiter that had stopped

**Found by** a tester (a model). [Doubling spells](starving_threads.md) made an old fault worse.

**How it showed.** A rank was stopped while it waited in `MPI_Win_lock_all`. Another rank's uncontended locks then took 2, 4 and 8 s.

**Cause.** A paused or silent waiter kept its request, so the recall stayed.

**Fix.** An engine withdraws its paused rank's request, and asks again when that runs. The arbiter recalls nothing for a machine that it has given up.

**Cost.** Such a waiter starts again at the first spell.

**Test.** `test_nobody_is_held_back_for_a_waiter_that_has_stopped`.
