# A moving team was killed as it finished its task

Found by a tester (a model).

**How it showed.** A machine was drained while its team wrote a task's output. The team was killed with no save and no result, and computed the whole task again.

**Cause.** A rank dropped its debt as it entered `MPIX_Queue_done`, before the ranks had met. The move took that for a finished save.

**Fix.** The debt ends once the result is recorded. The team then stands still at its next take, and leaves between two tasks, with no save.

**Test.** `moves/killed_before_done`.
