# Ordering late file changes stopped survivors' writes, and made others slow

Found by a tester of the files (a model), in the fixes for [shared holders](file-shared-holder.md) and [collective calls](file-other-late-changes.md), before they were released. The times are the tester's, on 4 cores.

| How it showed | Cause | Fix |
|---|---|---|
| Under `MPI_Win_lock_all`, no file could be written once a used target had been silent, even after its expulsion or its return | Only a death that closed sockets was excused. A machine that loses power is silent first | `MPI_Win_lock_all` is not confirmed. A shared lock is excused once its target has failed, unless it is known to have been lost before |
| The same after a report had refused a shared lock | It counted as lost, though nobody had taken it away | It is excused, and so is one that was never granted |
| Under `MPI_Win_lock_all` on 32 ranks, a collective write took 736 ms for 12, and a write at the shared pointer 66 ms for 0.4 | Writes were not merged, and each asked every used target | As the first |
| With one rank's shared lock on its own window, a collective write took 140 ms for 14 | Nothing was merged if only some ranks held a lock | All wait for earlier holders, meet again, and then merge |
| With each rank's exclusive lock on its own window, a collective write on 256 ranks took 1,846 ms for 9 | Any exclusive lock made all ranks write in turns | Only a lock that can pass on stands for other ranks, and only for those with a weaker one |
| A death during a close under a lock left a file with `MPI_MODE_DELETE_ON_CLOSE` behind | The deletion's turn failed, and nobody took over | The first survivor deletes, as after a death before the close |
| After a rename, a call on another file dropped the program's `lockf` | The library closed its second descriptor once the name was gone | It does so only if the file has no name at all |

**Other ways.** Refusing only if the target has since granted an exclusive lock needs the target's answer, which a silent one does not give.

**Cost.** A late change under `MPI_Win_lock_all` is open again. Where two ranks of a collective write hold different locks of one kind, each part is ordered only by its own rank's. A blocking collective call in which only some ranks hold a lock has one more reduction.
Ranks that rely on another's lock still write one after another.

**Tests.** `clients/saved_after_loss`, `clients/left_scratch`. In `tests/files/locks.cpp`, `a_renamed_file_keeps_the_programs_lock`, `ranks_with_a_lock_each_write_at_once` and `writes_under_lock_all_are_merged`, which watch the system calls and not the clock, and `a_late_write_comes_before_the_read_of_a_holders_mate`.
