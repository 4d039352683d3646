# The late file changes that were left

These were open after [shared holders](file-shared-holder.md) and [collective calls](file-other-late-changes.md).

## A nonblocking collective write under another rank's lock

Its later steps run while input is handled, where a rank cannot wait for a file lock or a confirmation. So the turns were dropped in silence.

| Option | Why not, or why |
|---|---|
| Take the turns in `MPI_Wait` | The others would wait for a rank that waits for something else, and the holder may have unlocked by then |
| Let each rank lock its span to read | All could write at once, but later readers would not wait |
| Always refuse | An unchanged program with an unrelated lock would lose its data in a run with no fault, since few check a file call |
| **Refuse if a holder's window has a handler** | Chosen. Otherwise the lock's loss is fatal at the holder's unlock, and the job says so |

It is refused at every rank, with or without a fault, so a program meets it in its first run. Turns that never wait would be better, and need a coroutine that can await a window's answer.

## A shared lock whose target failed

The news of a lost lock can die with the target. Refusing after every death is exact, but stops the survivor that saves its results before it unlocks (`saved_after_loss`), which is by far the likelier program.
So the rank looks for signs that it was silent during the epoch: its engine says that it has slept for over 2 s, or a machine that still lives was silent, as all are to one that is cut off. The same holds for a revocation.
A third machine's long pause thus refuses a change that was safe, until the rank unlocks. A cut of only that pair, or a clock that stood still, leaves no sign.

## A shared lock that was never granted

`MPI_Win_lock` returns before the grant, so a rank whose lock a report had refused went on to write, unguarded and untold. That took only one fault. The change is now refused until a call on the window has given that error.

## Left as limits

A late change is ordered only if its writer holds a lock in the kernel that the next holder meets, and has confirmed the window's lock inside it. Each of these lacks one of the two. Those with a test have [since been fixed](file-one-rule.md), as has the refusal of a nonblocking write.

| Change | Why it stays | Test |
|---|---|---|
| Under a program's lock to the end of the file | Every byte that could stand for those is locked too. A second file needs a writable folder, and a name that all jobs find | `late_change-within_endless_lockf` |
| A creation in a folder that cannot be read | There is nothing to open and lock | `late_change-create` |
| The deletion at a revoked close, by a rank with no lock | It may wait for nobody, so it cannot ask the holder. Never deleting would leave a file behind at each recovery | `late_change-group_revoked` |
| The part of a rank that has as strong a lock of its own | Nothing says which lock guards which bytes. Turns for all would end parallel writes, and let one lost lock refuse every rank's | `late_change-group_own_lock` |
| A shared holder that was cut off from its target alone | It sees just what `saved_after_loss` sees, which must write | `cut_sharer-pair` |
| Under `MPI_Win_lock_all`, with half of the machines cut off | It sees just what the survivors of the other half's loss see | None |
| A nonblocking collective read, at a rank with no lock | It cannot wait while input is handled. It changes no file | None |

## Bytes under a program's finite lock

They cannot be locked again, so a paused writer's change there landed after the next holder's. Whoever leaves bytes out now locks one far byte in their place, and so meets the others that do.
That orders writes under different locks of programs too, which costs only time. `late_change-within_lockf` tests it.

**Tests.** In `files/`: `late_change-group_iwrite`, `guarded_iwrite`, `frozen_sharer`, `cut_sharer`, `refused_sharer`.
