# A new queue restored the checkpoints of a dropped one

**Found by** a tester (a model), with a master that takes and workers that save. The second round recorded the first round's results, with status 0.

**Cause.** Only a holder's save marked its task as having a checkpoint, and the mark travelled with the holder's `MPIX_Queue_done`. Neither that call nor the queue's drop knew of anybody else's.

**Fix.** Any other saver sets the mark in the queue, in the epoch in which it already asked whether the task is done, and its save carries the queue's number. See [a queue's identity](../queue-identity.md).

**Cost.** Workers that had made no call on the queue now cost one epoch there for each save. Their tasks' checkpoints are dropped twice, the second time by the taker of the last task.

**Tests.** `mirrors/workers_checkpoint`, and `test_the_saves_of_workers_belong_to_the_queue_of_their_master`.
