# A new queue counted as finished by the last one's last task

**Found by** a tester (a model). The holder of the last task dropped the queue, asked `MPIX_Queue_info`, and took again. All later rounds did nothing, with status 0.

**Cause.** Whether a take followed a drop was known only from the exception of the old connection, which the other call had consumed. That the rank held the last task was then applied to whichever queue it found.

**Fix.** A rank keeps the number of the queue that gave it its task, and compares it. The same mistake was in three more places: the tasks that a rank has given up, a former taker's `MPIX_Queue_done`, and a team that keeps the last task until it ends.

**Tests.** `mirrors/new_queue_closed`, and `test_only_a_loop_over_the_dropped_queue_gets_no_task`.
