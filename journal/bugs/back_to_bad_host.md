# One killed rank sent a member back to its bad host

Found by a tester (a model).

**How it showed.** A member on three of four hosts left a bad one. A rank was then killed once on a good host. The member left that, took the bad one again, and failed with four restarts unused.

**Cause.** With too few slots to leave all its earlier machines, it left only the last suspect.

**Fix.** It leaves both if it can. Otherwise it keeps off the machine for which it was excused, since one more such failure would be final. Only when it has failed twice on another, or that budget is used up too, does it go by the last suspect, because the excused failure may have been chance.

**Cost.** If that failure was chance, and another host keeps killing ranks, a large member spends two restarts there, and not one. At first it spent them all, as a later tester (a model) showed.

**Tests.** `ensemble/back_to_bad_host`, `EnsembleMoves` among the unit tests, and the simulator's `MoveChecker`.
