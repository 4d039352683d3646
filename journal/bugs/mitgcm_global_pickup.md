# MITgcm resumed from a pickup that lacked one rank's tile

**Found by** a tester (a model).

**How it showed.** With `globalFiles`, a machine crashed before its rank had written. The file had its full size, with zeros for that tile. The next attempt resumed from it, and the member was done with a wrong state.

**Cause.** The recipe took a full size and finite values for proof that a file was whole.

**Fix.** Where all ranks write one file, a pickup counts only once a later one has begun, or if the attempt before started from it.

Refusing `globalFiles` would have stopped runs that work. Looking for zeros fails, since land is zeros too.

**Cost.** Such a run goes back one pickup further.

**Test.** `recipes/mitgcm_global_pickup`.
