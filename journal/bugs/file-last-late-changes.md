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

A missing file has no bytes to lock, and NFS keeps a folder's lock to one machine. The close of a revoked file may wait for nobody. Bytes that the program has locked cannot be locked again.

**Tests.** In `files/`: `late_change-group_iwrite`, `guarded_iwrite`, `frozen_sharer`, `cut_sharer`, `refused_sharer`.
