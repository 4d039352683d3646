# A survivor excused losses that came after it had left

**How it showed.** A spawned rank noticed one death, finalized and exited. Then every other rank was killed, and the job exited 0. The mirror image did the same: the first world ended, and its children were killed afterwards.

**Cause.** "A survivor noticed" was one bit for the whole job. Within a world that is sound, since `MPI_Finalize` waits for the whole world. Between worlds nothing orders a survivor's end and a loss.

**Fix.** When a survivor leaves, its machine notes what it knows to be lost: the final machines, and the number of failed ranks on the others. The progress carries the best informed of these notes.
A survivor counts for other worlds only if that note covers every loss. Each machine checks the note at its own end too, since its progress may overtake its news.
At 1,000 machines the note made heartbeats outgrow a packet, so the progress then goes in a datagram of its own.

| Other way | Why not |
|---|---|
| More conditions in the rank, as in the two [earlier repairs](../checks/healing.md) | A rank cannot know what happens after it has left |
| Compare times on the shared clock | It orders events only to about 20 ms, and nobody knows when a machine crashed |
| One count of all failures | A machine that joins never hears of failures on machines that have gone |
| Count a new rank only if it is the last at work | Two worlds that finish together would each see the other at work, and fail a good run |

**What is left.** Two last survivors that each missed a different loss [failed the job](two_last_survivors.md). A rank that has called `MPI_Finalize` is still a survivor of its own world if it is killed while it waits there.

**Tests.** `test_a_spawned_rank_that_noticed_one_loss_excuses_no_later_one`, `test_a_first_rank_that_has_ended_excuses_no_later_loss`.
