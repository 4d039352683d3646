# `MPIX_Queue_result` gave a dropped queue's result

**Found by** a tester (a model), once in 20 to 300 rounds on busy cores.

**Cause.** Results are read ahead, and only the engine's news of the drop discarded them. A message could overtake that news.

**Fix.** They are used for 50 ms, and a drop lets 60 ms pass after it has closed the queue. [The entry](../queue-identity.md#results-that-were-read-ahead) says why nothing simpler is right.

**Cost.** The drop of a queue that the job has opened takes at least 60 ms. With round trips of 50 ms or more, each result takes one.

**Tests.** `test_results_that_were_read_ahead_end_with_their_queue` forces the race by stopping the reader's engine. `mirrors/stale_result` is the tester's case.
