# Two rare faults in a storm of respawns

**Found by** `test_the_news_of_a_death_waits_for_no_probe`, which failed 2 of 15 runs around `78dbdc7b`, each in its own way. A model found the causes by reading, and then forced them.
The failed runs left no trace, so the match rests on the symptoms.

## A wrong status

**How it showed.** All 200 rounds were done and all six last ranks passed. The job still failed, with "rank 9 was killed by signal 9, and no rank survived to finalize".

**Cause.** The last round kills the asker, so its world is called off, and that world's ranks are killed. Their deaths counted as losses. If the news of one came after the survivor had left, nobody had outlived it.

**Fix.** The news says that the rank's world was called off, and such a rank is not counted. Leaving out every rank that never left `MPI_Init` was rejected, since one that was admitted is a member.

**A wrong guess.** We blamed [two last survivors](two_last_survivors.md), but only one rank of that test counts as a survivor.

**Test.** `test_a_rank_that_was_called_off_is_no_loss_even_if_it_ends_last` gave the same message at `28a023a3`.

## A wait for a probe

**How it showed.** In a sanitized run, four of 263 calls took 0.6 s, and the next slowest 0.15 s.

**Causes.** The news of a death waits until the rank's last records are acknowledged. Two races left that to the next probe.

- The sender waited for every frame that it had sealed by a certain time. Another rank's frame could slip in before that time, and nothing asked for an answer to it.
- The receiver made its answer due while it was still acting on the frame. Another thread could send that answer at once, without the acknowledgment.

We fixed the second first, and took it for the whole cause. Six sanitized runs then still had six such waits.

**Fix.** The sender waits only for the frame that has the word of the death, and the answer becomes due when all of that frame has been acted on. None of these fixes costs anything.

**Tests.** `DataPathTest.ADeadRankIsOwedNothingThatOthersSentAfterIt` and `ADeadRanksLastRecordsAreAcknowledgedEvenIfAnotherThreadAnswersFirst`. The storm's test is strict again.
