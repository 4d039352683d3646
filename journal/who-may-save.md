# Who may save a name

Two wrong answers had one cause: a registrar took any save of a name from anybody. It now keeps a `Tenure` of 32 bytes beside the list, and replicates it even while the list is blank.

## Two teams under one name

The manual's first listing had every team offer `"tide"`. A team that started again restored another's arrays, and the job ended with 0. But teams share names by design, so one team must still be able to hand its state to another.

| Option | Verdict |
|---|---|
| Names for each team | It ends handing over, and tasks |
| Refuse a save that replaces an edition which the team has not seen | The first saves come after 85 s. A team that is struck just then restores the other's, has thus seen it, and goes on. The error needs a further save by the other team, which may never come |
| Refuse the restore | It cannot be told from a handing over, and the error would come only after a fault |
| A table of owners in a mirrored window | Every team would wait for one host, and the window would show in the status and the folder |
| **The first offer or save claims the name at its registrar** | Chosen. The mistake ends the job in its first step, in every run |

A claim from an offer is never taken from a running team, since no call says that offers have ended. One from a save passes to a team that has seen that very save. The tenure keeps the edition before it, so two teams that have both read a save cannot both take over while the first one's save is under way.

The caller judges whether the owner has ended, and asks again. A team that starts in the slots of another knows of that end, and the registrar's machine may not yet.

It costs a round trip to the registrar at a name's first offer and before each save, and only in a job with several teams. The names of tasks make no claim, so an ensemble over a queue pays one small reduction there.

**What no rule can find.** A team that first comes to a name after the other has finished with it is doing exactly what a handing over does.

## The holders of a dropped queue

A holder asks nobody before it saves, so a save during or after a drop reached the next queue of that name. Reading for the fix found two more of the kind. A take between the drop's survey and its end got a task whose checkpoint nobody dropped. And the holder's `MPIX_Queue_done` recorded its result in the new queue.

| Option | Verdict |
|---|---|
| Refuse the drop while a task is held | A queue could not be cancelled, even by the holder itself |
| Ask the queue before each save | Every team's saves would wait while the host is silent, and a drop can still come between the question and the save |
| Mark each save with its queue, and ignore it at the restore | Windows' saves have no table for the mark, so the folder's format would change. The old save would still replace the new holder's |
| Hold the queue's lock through the drop, against takes | A paused dropper loses it |
| **Close the queue, and leave its number with each held task's registrar** | Chosen. Saves and takes make no further round trip |

The number is the window's, which all machines agree on, and which rises. Closing reuses the header's word for "the last task counts", with a value that belongs to this job, so the format is unchanged. The engine drops a queue that this job has opened only if the call names it as closed. That covers a queue which is opened during the drop.

The price is that an interrupted drop leaves a queue that hands out nothing more in this job. Reopening it would need the registrars to forget, which races with a second drop.

## The late drop of a done task

The fix above guarded saves and forgot drops. A done task's checkpoint is dropped during the rank's later MPI calls, and both that drop and the sync before it went by name. So a rank that computed for a while after `MPIX_Queue_done` deleted a confirmed save of the next queue. A reading of the two changes together found it.

Each such drop now carries its queue's number, and the registrar discards it once that queue is dropped. The old save still goes, because a task's bit "yet to be dropped" is set before its drop begins, and the queue's drop covers those tasks. A discarded drop does not count as a success, so the bit stays for a queue's drop that has to be repeated.

That was the first plan, and it is not enough. The queue's drop does not reach the registrar of a task that is recorded after its survey, or whose bit the last taker's drop has cleared. Telling the registrars of all tasks would cost a drop and a tenure for each, even where nothing was saved. So the tenure also keeps the latest queue whose holder has saved the name, until that save is dropped. Drops for earlier queues are discarded, and that includes the slower of two drops of one queue.

## Saves by others than a holder

That left two cases: a save by a rank that holds no task had no number, and neither had the drop of a queue that this job has not opened. Both came from asking "which queue is this save for?", where the drop needs to know "which drops does this save follow?". Every save can answer that, since every machine knows the placements.

| Option | Verdict |
|---|---|
| The registrar looks the queue up in its machine's placements | It is as good, but the stores would need a second table of names, or the mirrors' mutex |
| **Each rank asks its engine, and the save carries the answer** | Chosen. A local round trip, only for a name like `x/3` that the rank does not hold as a task |

An unopened queue has the number 1, below all others: only a name's first window in a job can come from the folder, so any drop of the name has ended it.
Four new cases in `tests/queues/test_drops.py` lose a confirmed save without these two numbers.

**What is left.** Links carry placements ahead of messages, but a file does not. A rank that hears of the drop through a file, and saves before its machine has the view, has only the mark that the drop left with the registrar. That covers every task but one which a stranger records during the drop.
