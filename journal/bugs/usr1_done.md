# A member that stopped in good order on SIGUSR1 was done

**Found by** a tester (a model).

**How it showed.** `#SBATCH --signal=USR1@300` is the usual warning of a time limit. A model saved and exited with 0 on it, and was done at step 1. With a check, it failed for good instead.

**Cause.** Only `SIGTERM` counted as a signal that can cut an attempt short.

**Fix.** `SIGUSR1`, `SIGUSR2` and `SIGINT` put every attempt on that machine in doubt, whether Tidelock passes them on or gets them too. Such an attempt runs on, but only a check can pass it. Otherwise it ends as `killed`, and the member starts again.

| Not built | Why |
|---|---|
| Doubt only an end that comes soon after the signal | Models stop at the next day or month of their own time |
| Call it `stopped`, which uses no budget | With a regular signal, a member that always fails would run for ever |

**Cost.** Without `--check`, a model that takes the signal as an order to save and go on runs again, from its restart files. A scheduler's other signals [came later](warned_prepare.md).

**Test.** `test_only_a_check_can_pass_an_attempt_that_was_warned_by_sigusr1`. Four of its six forms fail without the fix.

**What the fix broke at first,** as a tester (a model) found. A signal during the prepare step threw the whole later run away, and a real failure after a signal lost its reason. Each has a test beside that one. A prepare command that a scheduler's signal kills still fails as `prepare`.
