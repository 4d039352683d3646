# An epoch's error changed its class

**Found by** a tester of the core (a model).

**How it showed.** In a window whose ranks had different sizes, a put to a silent machine gave `MPIX_ERR_UNREACHABLE`. After that machine was back, the unlock gave `MPIX_ERR_LOCK_LOST`.

**Cause.** The put had asked for the target's size, and threw that question's error. The epoch did not count as having told its own, so it was still free to change it.

**Fix.** If the same obstacle has ended a question and the open epoch, the call returns the epoch's error.

**Test.** `cases/epochs/class_changes`.
