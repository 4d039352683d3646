# The first take after a drop gives no task (open)

**Found by** a tester (a model). A program leaves its loop at the last task, drops the queue and begins another round. That round does nothing, and the status is 0.

**Cause.** A drop ends the loops over its queue: the next take of each taker gives `MPIX_TASK_NONE`.

**Fixed in part.** That no longer applies to a rank which had only read the queue, or to a take with other sizes. Both now get a new queue.

**The rest cannot be fixed without breaking programs that work.** The case and its own control make the same calls with the same arguments, up to and including the take in question: five tasks, the last task, the drop, a barrier, a take.
The control is the guide's loop with a drop in its last task, and ends only if that take gives `MPIX_TASK_NONE`. If it made a new queue, the loop would run the five tasks, drop, and start again, for ever. So would `mirrors/new_queue_closed`. The case needs the opposite answer. Giving the last task a second time satisfies neither.

One rule would pass both listed cases: a new queue, unless `MPIX_Queue_info` has been called since the drop. It would make the control endless, so it was not built.
A call that makes a queue, apart from the take, would end the ambiguity. That is a new feature.

**Tests.** `mirrors/take_after_drop` is expected to fail. `test_only_a_loop_over_the_dropped_queue_gets_no_task` has the fixed part.
