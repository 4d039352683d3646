# One killed rank sent a member back to its bad host

Found by a tester (a model).

**How it showed.** A member on three of four hosts left a bad one. A rank was then killed once on a good host. The member left that, took the bad one again, and failed with four restarts unused.

**Cause.** With too few slots to leave all its earlier machines, it left only the last suspect.

**Fix.** It leaves both if it can. Otherwise it keeps off the machine for which it was excused, since one more such failure would be final. Only when it has failed twice on another, or that budget is used up too, does it go by the last suspect, because the excused failure may have been chance.

**Cost.** If that failure was chance, and another host keeps killing ranks, a large member spends two restarts there, and not one. At first it spent them all, as a later tester (a model) showed.

**Tests.** `ensemble/back_to_bad_host`, `EnsembleMoves` among the unit tests, and the simulator's `MoveChecker`.

**Against the old rule.** Both schedulers were given the same 20,000 random scripts for one member on up to six machines, with at most one bad host, chance failures and stops. The member was done only under the new rule in 1,886, and only under the old in 80.
Each of those 80 had a chance failure, which makes a healthy machine suspect. No rule can tell that from a lasting fault.

**Still open.** Two chance kills on one sound machine send the member back to the bad one, where it fails. A later tester (a model) showed that. The first form of the fix avoided it, at the cost above. `ensemble/two_kills_bad_host` is expected to fail.
