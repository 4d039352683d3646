# The ensemble hung after one of two machines was frozen for 6 s

**Found by** a tester of checkpoints (a model).

**How it showed.** All ranks were live and no call was waiting, for ever.

**Cause.** The side that had waited for a majority started its member again at step 0 under the same order. The side that had been frozen went on at step 35. Each waited for the other's letters.

**Fix.** A rank whose mate has returned goes on waiting where it was.

**Other ways.** A new order would work too, and would throw away the steps that both sides have.

**Cost.** None.

**Tests.** `recovery/ensemble_returns`.
