# `MPI_Win_lock_all` and exclusive locks take turns

## The problem

`MPI_Win_lock_all` took the rank's own window at once, and each other target at its first use, waiting for one grant before the next use.
[That order](bugs/lock-all-order.md) left four faults, each with a case that failed:

- A reader deadlocked with a writer that nests two exclusive locks, unless both went in the same order (`lock_all_own_first`).
- Under `MPI_THREAD_MULTIPLE` a get that was handed from one thread to another saw half an update (`lock_all_handed_on`).
- A paused holder's file write landed after a later holder's (`late_change-lock_all`), and asking every target [had been tried and was worse](bugs/file-fence-too-wide.md).
- Each first use cost a round trip.

Exclusive epochs are the main job's path, so they were to get no further message and no master.

## Why no rule at the targets can do it

Let the reader have read B, and the writer have written A and now ask for B. If the reader then asks for A, it can wait, see half an update, or fail. Nothing else is possible without an older copy of A.
Neither rank says in advance what it will lock next. So the state itself must be prevented, and any open reader must keep out any first exclusive lock, on whatever target.

| Option | Why not |
|---|---|
| Lock every target in rank order | A round trip and a lock for each member. It still deadlocks with a writer that locks downwards |
| Lock every target at once | As many locks, and it deadlocks in both orders |
| Wound-wait, wait-die or detection at the targets | Somebody must fail. A correct program with no fault would get an error, which by default ends it |
| Let the reader see the bytes from before the writer's epoch | Plain stores leave no older copy, and an epoch of `MPI_Win_lock_all` may also write |
| Two levels, with one word at a master | Every exclusive epoch visits the master |
| **Two levels, with the upper one cached** | Chosen |

None of the others was built. The first two and the fifth are what other libraries do.

## The design

[The manual](../docs/internals/protocol.md#intents) has the rules. These were the choices within it.

**A cached lock for each rank, not a mode for each machine.** The first plan had a mode that a leader closes and opens down a tree. That needs round numbers, a way to undo a close when a holder waits for a newcomer, and a way to heal when two leaders have disagreed.
A lock that is kept until it is recalled needs none of these. A newcomer is just another grant. A switch costs what the last turn's holders cost, so it is cheap in a wide window that few ranks use. And a new arbiter needs no state, since it can assume that everybody holds everything.
The price is that there is no tree. The first `MPI_Win_lock_all` on a window sends a recall to every member from one engine.

**The engine keeps the intent,** because a rank that computes would answer no recall. An engine also knows when its rank is paused or dead, and it can go on arbitrating after that rank's death.

**Terms only rise.** With "the lowest member that I can reach", two machines that cannot hear each other follow different arbiters for as long as the cut lasts. With terms, the one that moves on takes everybody along.

**Safety does not rest on it.** Targets still lock, fence and report. `MPI_Win_unlock_all` waits for every grant before it releases a lock, which makes the epoch two-phase even when a fault has let both kinds in.

**An overtaken rank stops waiting.** Passing over a paused or silent rank can bring the old deadlock back when it returns. Leaving that to `--hold-limit` means ten minutes, so that rank's waits for grants end after 2 to 4 s.
I first did the same for a rank that the hold limit had overtaken. But a rank that queues behind a long, busy holder would then get an error with no fault at all.

**An outnumbered side overtakes nobody.** Its notices would arrive after the cut, and end healthy ranks' waits. It goes ahead alone instead of failing, since a job that has really lost most of its machines must still be able to read and save.

**Holding back comes first.** The [rule against starvation](bugs/starved_lock.md) moved from each target's queue to the arbiter. It used to let newcomers join freely for 32 ms, which here would make every switch under load take that long. Now nobody joins for the first 32 ms.
The arbiter, and no target, now has the waiter, so a spell may last until a holder has stayed for half of the hold limit, not a quarter. `starved_lock-400-brief` holds since. Longer epochs still starve, which the manual lists as a limit.

**Files ask one question.** No exclusive lock can follow an epoch of `MPI_Win_lock_all` unless its intent was overtaken. So a lost target no longer matters, and survivors can write. Two gaps showed on paper. An arbiter on the asker's own machine may have been replaced while both were frozen, so the question then goes to another machine.
And an arbiter may be lost between overtaking a rank and that rank's return, so its successor passes the notice on.
Merged collective writes stay merged: a merger that still has its own intent keeps all writers out, whatever became of the ranks that sent it the bytes.

## What it costs

Medians of 201 timings, and the middle of three alternating runs, with all ranks on three cores of a busy host (AMD EPYC, load 30). Stand-in machines talk over loopback. Only the first row's difference and the last's are outside the noise.

| Epoch | Ranks/machines | Before | After |
|---|---|---|---|
| `MPI_Win_lock_all`, a put to each of 16 targets, unlock | 17/17 | 1,829 µs | 997 µs |
| The same with `MPI_MODE_NOCHECK` | 17/17 | 534 µs | 451 µs |
| Exclusive halo: 1 KiB to each of two neighbours | 3/3 | 71 µs | 76 µs |
| The same | 3/1 | 1.8 µs | 1.7 µs |
| Exclusive lock, put, unlock | 2/2 | 13.0 µs | 13.2 µs |
| One rank takes each kind in turn, with a put in each | 3/3 | 50 µs | 44 µs |
| Exclusive lock, put, unlock through a gate (the tenth percentile) | 2/1 | 80 ns | 88 ns |

On 256 ranks and 32 stand-in machines, all on one core, one rank's first exclusive epoch and first `MPI_Win_lock_all` together took 25 ms, with the recall of every member. Each later pair took 15 µs, with the target on its own machine (one run).
The simulator passed with `--nesting sound` on 1,000 machines, five of which lost power (one seed), and on 256 (six seeds). No window of 16,384 ranks was tried.

The 8 ns are the slot's fenced store and its bookkeeping. Without the fence a recall could be missed, and a miss can be a deadlock. The engine could wait out the store instead, but that needs a bound on time or a visit to the rank's core.

The first row is twice the second because of the round trip for the grants. One question to the arbiter after the unlocks would be cheaper. But by then the writes are saved, and no error can say so.

Programs in which one kind of epoch waits for a rank that opens the other used to run if the two met on no target. They now block, as with libraries that lock every target. So does `MPI_Win_lock_all` behind a writer that only waits for a shared lock.
Letting the second kind in after a short patience would save them. But then a slow reader and a nesting writer, which is a correct program, could deadlock again.

## What went wrong

**Records between two ranks of one machine changed places.** The protocol needs each pair's records in order. Links keep that, but each worker loops back its own records after it has let go of the server, so a recall could pass its grant. The simulator has one thread and could not show it.
The audit's `stores` hung once, in `MPI_Win_lock`. Such records now wait in one queue for each receiver.

**The simulator's first failures were waits that add up.** With `--nesting sound`, 13 seeds failed. A holder lost one lock to a 4 s hold limit while a fault held up its next. A rank whose first dial was slow held up the other kind for as long. A deadlock after an overtaking lasted its 2 to 4 s past the end of a cut, or until the hold limit.
All are what the design says, so the checker excuses each, only with `--nesting` and only after a fault or at the hold limit. After that, 6,000 random seeds and 200 of `cut-pair` passed.
Without intents 22 of 150 seeds deadlock, and with early unlocks too, 5 see half an update. A test keeps both findings.

## Tests that changed

| Test | Change |
|---|---|
| `epochs/lock_all_own_first` | Its second barrier lay inside both epochs, and is gone. It now checks both cells, in both of the writer's orders. All four forms hang before this change |
| `lock_all_joins_readers_ahead_of_a_writer` | Its holder had a plain shared lock, behind which the writer now keeps readers of all out. `a_newcomer_joins_its_kind_ahead_of_the_other` replaces it, for both kinds |
| `lock_all_takes_each_target_at_first_use`, `flush_covers_what_another_thread_is_flushing`, `epochs/flushall_lost`, `epochs/refused_unlock_all` | They need an operation that waits behind an exclusive lock, so they pass `MPI_MODE_NOCHECK`. Every check is the same |
| `follow` in `files/locks.cpp` | Its two ranks hold their locks at once, so each has a window of its own |
| The simulator's `a_machine_that_cannot_carry_epochs_is_expelled_and_no_other` | It has 100 seeds for 25, and the same limit of 15 s on their mean. Without the queue of joiners the seeds play out differently, and the first 25 of `lossy-path` on 12 machines gave 15.16 s. Six sets of 25 gave 11.7 to 15.2 s. The mean of 400 was 13.0 s before and 13.3 s after |
