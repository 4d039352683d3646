# A queue's identity

Testers (models) found four ways in which a dropped queue reached the next of its name. [Earlier fixes](who-may-save.md) had given holders' saves and drops the queue's number. Three things still went by name: a taker's own past, the saves of ranks that hold nothing, and results that had been read ahead.

## Takers

A rank used to learn of a drop by an exception from its connection, which any call could consume. It now keeps the number of the queue that gave it its task. One case stays open, with [a proof](bugs/take_after_drop.md).

## Saves by workers

| Option | Verdict |
|---|---|
| Drop every done task's name | A round at a registrar for each task, and with a folder an image and a catalog, even in a queue that saves nothing |
| The registrar ignores a save of a dropped queue at the restore | The number would have to be committed with the save and stored in the folder, or a failed save revives the old one. The old save would still take room |
| A done task's drop leaves a mark at its registrar | A registrar that stays for each task |
| **The saver sets the task's bit in the queue** | Chosen. A rank that knew the queue already made an epoch there for each save |

A rank that has never named the queue asks its own engine whether the job has one of that name. Only the first rank of the save does so, or a team whose first rank takes would send all its other ranks to the queue's host.

A worker's save need not be ordered with the master's `MPIX_Queue_done`, so it can land after that call's drop. The bit therefore stays set, and the taker of the last task drops the name again.

## Results that were read ahead

| Option | Verdict |
|---|---|
| No reading ahead | 64 times as many round trips. A report on 150,000 members would take minutes |
| Ask the own engine before each answer | Our first plan, since links carry a drop ahead of messages. But early copies pass no engine, and nor does a file |
| The drop waits for every reader's machine | It would wait 3.6 s for a silent one, and still need a clock for that |
| **Results last 50 ms, and a drop takes 60** | Chosen. It holds however the reader hears of the drop |

A read that finds the queue closed keeps nothing, so the 60 ms count from the closing, and overlap the drops of the tasks' checkpoints.
