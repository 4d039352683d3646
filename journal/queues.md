# Queues

A queue had to be library code over a mirrored window: lock, draw with an atomic, repair what a dead holder left. [The design](../docs/internals/queue-design.md) says what was built. This says why.

## No lock across a round trip

The obvious queue locks, reads the table, decides, writes and unlocks. [Earlier figures](figures-of-earlier-commits.md) give such an epoch 300 to 10,000 a second, and a lock, an atomic and an unlock in one packet 63,000. 1,024 first takes would need 0.1 to 3 s.
Worse, a holder whose machine falls silent keeps every team waiting for 4 s, and a loss should cost other teams nothing. A packet that arrives whole is never a holder for any length of time.

So every epoch is a list of operations that depend on no read of the same epoch. MPI has no indirect store, so an epoch cannot draw a number and also record who drew it. That makes the draw a hint, and a compare-and-swap in a second epoch the authority.

| Option | Epochs for each task | Why not, or why |
|---|--:|---|
| Read, decide and write under one lock | 2, each held for a round trip | Slow, and a silent holder stalls everyone |
| Draw the next ticket inside `_done` | 3 | Two ranks that take turns would get 0, 2, 1, 3 |
| The holder puts its result with no seal, and others use overflow cells | 3 | A third area that grows, and must be folded back in a later job |
| Draw, claim; seal, record | 4 | Chosen. A stranger's `_done` takes the same path as the holder's |

The seal is there because a put is unconditional. "The first result counts" fails if a holder's put lands after a former taker has recorded the task.

The first form opened a new queue as it does one from an earlier job: one rank is elected and holds the lock, and the rest poll. That cost each first take at least seven round trips. With the sizes in one word, any number of ranks can begin a queue by compare-and-swap, and a first take has five.
In four alternating runs of 1,024 teams on a host whose load was 300, all first takes came in 0.56 to 0.90 s before and 0.47 to 1.01 s after, which shows nothing but the load.

## Who holds a task

A task is free once *all* ranks of its taker have failed, finalized or taken again, and a taker may be any communicator.

| Option | What stood in the way |
|---|---|
| The task names its taker's first rank | It is handed out while other ranks still work on it |
| The task names runs of ranks, as a revocation does | Too many runs are rounded up, and a bystander then holds the task for ever |
| Lists of ranks in a heap | 138,000 attempts leave 9 MB of them, and ranks that leave one by one rewrite the list each time |
| A seat for each rank | Chosen. Taking again overwrites the seat, so it needs no step of its own. A team's attempts share seats, so age costs nothing and "its own task first" is one read |

The cost is that a survey reads 8 bytes for each rank of the job. Only a restart, a waiting team or the end of the queue causes one.
Writing just one seat for a whole team would make that 16 times less. It was left out, since a team that splits would then free its task too early.

Seats have one flaw, which reading found and a test then showed as a hang. A take's first rank writes the others' seats, so a rank that got an error and finalized can be seated afterwards, and it never fails.
An agreement at the end of each take does not help, since a revocation must end it. So such a rank announces that it has finalized, by the news that spares use.

The first plan asked the engine about ranks by a record. Engines already write the ends of worlds and the stages of teams into shared memory, so a take reads those and sends nothing.

## Dropping a task's checkpoint

The first form synced the queue and dropped the checkpoint inside `_done`, with the seats as the marker of a drop that was due. A disk that is busy with large saves, or hangs, would then stop every team at the end of its task.
Now `_done` drops only from memory. The sync and the drop from disk run in the background, and a third bit for each task is the marker. That also deleted two repairs, in the survey and in a later job's opening: the taker of the last task drops whatever is still marked. That let the folder grow with the losses, so [earlier takers help now](age.md#the-folder-kept-the-checkpoints-of-finished-tasks).

## "Unfinished" at the job's end

Nobody is left to read the window then, and the last team to finalize cannot know that it is.

| Option | What stood in the way |
|---|---|
| Gossip "opened" and "finished" | The job's end can overtake the news, and a machine that joins misses it. Either fails a good job |
| Carry hashes of names in the world's progress | It is inexact beyond some number of queues |
| The queue's host reads the header before it reports its end | Chosen |

The host alone is not enough: if it is lost just then, the job would exit with 0. The other holders may lack the last write, so they cannot judge. They hold their own ends until their copy is finished, the host has spoken, or they have become the host.

## What the tests found

`tests/unit/task_queue_test.cpp` puts each of six faults before each step of each epoch, with and without teams, and with takers that split, take again and record others' tasks. It then draws up to eight faults for each of many seeds. With threads as takers it took 17 to 56 s for a case on a busy host. With fibers it takes 0.1 to 0.6 s.

- It found one bug, once other takers could run between a survey and the look at its ranks. The count of losses was read after the survey, so a rank that claimed a task and died in between was counted as seen. Its task then waited for the end of the queue.
- Its other failures were all in its own checks of order, which had not allowed for the seats of a claim that fails or is cut short. Such seats keep a task from others for a moment, and can give a team a task that it was never told of.
- Setting the bit "handed out" before the seats, to avoid the second, was wrong: a death between the two then leaves an orphan that no survey is triggered for.
- Of 14 deliberate bugs, the first form of the test missed five. It had not checked that an undone task comes before a new one in a later job, that a task is reserved for a team's next attempt, or that a task is undone when it is handed out. One is still missed, which costs only time: a later job that does not take back the tickets drawn in vain.
- On a running job, a thread that polled `MPIX_Queue_result` starved another's take, since a flag was their lock. They now draw numbers.

## Figures

`bench/task_queue.cpp`, on four cores of a busy host that all ranks and engines share. Each figure is from one run.

| Takers | Machines | All first takes | Empty tasks a second |
|---|--:|--:|--:|
| 64 teams | 4 | 0.012 s | 23,300 |
| 256 teams | 8 | 0.068 s | 20,100 |
| 256 ranks, no teams | 8 | 0.039 s | 18,600 |
| 1,024 teams | 8 | 0.300 s | 10,000 |

On 16 real hosts with two cores each, 1,024 teams printed nothing within 35 s. That run was not repeated, so the cause is not proven. The benchmark prints only after it has read 20,000 results, which then took an epoch each, and so 35 s at 1.75 ms for each. In 16 network namespaces of one host the same run finished, with all first takes by 0.45 s. Results that are read in order now come 64 at a time.

## A `SIGTERM` that lost results

Under delays, a job that was stopped just after its first results exited with 75 and left no queue on disk, in 5 runs of 60. Engines counted a window as unwritten only at their next tick, and the launcher ends the job once no engine counts anything. They now count it before the write's answer leaves, and 100 runs of 100 pass.

## A dropped queue left its tasks' checkpoints

A reading of the code found that a new queue could restore an old queue's saves: those of undone tasks, and those whose drops from the disk still waited for the queue's sync. `MPIX_Checkpoint_drop` now drops them before the queue. Takes and stored formats are unchanged.

| Option | Why, or why not |
|---|---|
| Await the pending drops before the last task | It misses unfinished queues, and makes the last task wait for the disk |
| Mark each save with its queue's identity | It changes the format, and forbids saves that are made before the queue |
| Drop what the queue's bits name | The image on disk may lag behind the saves, and opening a damaged one ends the job |
| Drop every task's name | Millions of drops |
| The bits if this job has the queue, and the catalog's names (chosen) | The bits cover memory and writes under way, and the catalog covers earlier jobs |

A holder asks nobody before it saves, so a save during or after the drop survived, until [registrars learned to discard it](who-may-save.md). A drop still does not find a save in memory of a task that nobody took, or the saves of a queue that never reached the folder.
