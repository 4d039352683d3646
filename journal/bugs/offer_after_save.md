# An earlier offer replaced a later, confirmed save

Found by a tester (a model).

**How it showed.** One rank offered, and handed the work to another, which saved the next step. In about one of a hundred tries, a restore then gave the earlier.

**Cause.** An offer returned once its arrays were captured, before the name's registrar had heard of it. The registrar serves calls in the order of their arrival.

**Fix.** An offer that is saved returns once the registrar has it in line. Refusing the lower step would have broken programs that go back, and would not have made a restore wait.

**What it cost.** One round trip for each offer that is saved. A silent registrar now holds that offer until it is passed over.

**What is left.** If the registrar is lost while both calls are open, its successor takes them in the order in which they reach it.

**Tests.** `state/offer_after_save`, and `CheckpointState.AnOfferIsInLineOnceItsRanksGoOn`, which forces the race.
