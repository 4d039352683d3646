# An asker acted on decisions that could die with it

**Found by** a model, from reading. A cut between the callers, followed by a crash of the asker's machine, shows both forms.

**How it showed.** If the first agreement's result was lost, no survivor knew the token of the world that had been started. Its ranks stayed if they were paused.
If the second result was lost, the survivors started again, and killed ranks in which `MPI_Init` had returned.

**Cause.** The asker is the root of both agreements, and acted on each result before any other rank had it. See [respawn.md](../respawn.md).

**Fix.** A token is now a hash of the communicator, the call and the asker, so it needs no decision. An asker first calls off the tokens of the failed members below it.
New ranks are admitted only after a third agreement, which shows that every survivor has the second result.

| Other way | Why not |
|---|---|
| Another agreement before the world is started | It costs a round, where the hash costs none |
| New ranks await the word of a second caller | Both callers may be on one machine |

**Cost.** One more agreement in each spawn or respawn that succeeds. The asker's engine keeps a token for each failed member below the asker.

**Tests.** `test_paused_ranks_end_although_the_decision_to_start_them_died_with_the_asker`, `test_no_rank_leaves_mpi_init_on_a_decision_that_can_die_with_the_asker`.
