# A checkpoint call hung when one rank was refused its own lock

**Found by** reading (a model).

**Cause.** A rank whose `OwnEpoch` threw went straight to the agreement on the result. The others waited for it to join the call.

**Reproducing it.** My first try stopped the rank just as it was granted the lock. Nothing happened: a paused holder loses its lock only if somebody waits for it. What does work is a second thread that
holds the rank's own segment past `--hold-limit`, since the waiters behind such a lock are dropped.

**Fix.** Such a rank joins with a veto. The others' error for that veto ranks last, so all return the class of the real cause.

**Test.** Case `checkpoints/own_lock_refused`, with `save` and `restore`.
