# Two rare faults in a storm of respawns

**Found by** `test_the_news_of_a_death_waits_for_no_probe`, which failed 2 of 15 runs around `78dbdc7b`, each in its own way. A model found both causes by reading, and then forced them.
The failed runs left no trace, so the match rests on the symptoms.

## A wrong status

**How it showed.** All 200 rounds were done and all six last ranks passed. The job still failed, with "rank 9 was killed by signal 9, and no rank survived to finalize".

**Cause.** The last round kills the asker, so its world is called off, and that world's ranks are killed. Their deaths counted as losses. If the news of one came after the survivor had left, nobody had outlived it.

**Fix.** The news says that the rank's world was called off, and such a rank is not counted. Leaving out every rank that never left `MPI_Init` was rejected, since one that was admitted is a member.

**A wrong guess.** We blamed [two last survivors](two_last_survivors.md), but only one rank of that test counts as a survivor.

**Test.** `test_a_rank_that_was_called_off_is_no_loss_even_if_it_ends_last` gave the same message at `28a023a3`.

## A wait for a probe

**How it showed.** In a sanitized run, four of 263 calls took 0.6 s, and the next slowest 0.15 s.

**Cause.** The news of a death waits until the rank's last records are acknowledged. The receiver made its answer due while it was still acting on their frame.
Another thread could send that answer at once, without the acknowledgment, which then waited for the next probe.

**Fix.** The answer becomes due when the whole frame has been acted on. Neither fix costs anything.

**Test.** `DataPathTest.ADeadRanksLastRecordsAreAcknowledgedEvenIfAnotherThreadAnswersFirst`. The storm still shows such waits, so there is another cause, and its test keeps its mark.
