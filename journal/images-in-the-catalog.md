# Images in the catalog

In 0.6.0 the image of a mirrored window was a file that no catalog listed. [The names of the files ordered them](mirrored-windows.md#the-image-on-disk), which needed no fence and no cataloguer.
Testers (models) then found a dozen bugs, and nearly all were a guard that the checkpoints' path had and this one lacked: a missing file passed for zeros, a sync did not look, a failed drop dropped, a job that had lost the folder still wrote.
Each of those guards had been added to the catalog's path for an earlier bug. The second path had saved some code, and inherited none of that history.

## Options

| Option | What it shares with checkpoints | Against it |
|---|---|---|
| A check for each case | Nothing | It cannot tell a missing image from none without a list, which is a second catalog |
| Save the image as a checkpoint | All | Two more copies in memory, and a registrar that must compare images |
| Put it in a pack, and list that | The catalog, sweeping and repacking | Old images must be copied to be listed, which a full disk refuses |
| **Keep the files, and list them** | The catalog, its fence, its checks and the job's last look | A few lines of sweeping of its own |

I measured none of these against another. With the last, a folder of 0.6.0 needs no copying: a catalog of version 1 or 2 is read as if it listed the images beside it.

A host reaches the cataloguer through its machine's first store, which already knows the line of cataloguers. So a window's sync now waits for a silent cataloguer to be set aside, as a checkpoint's does. Opening still reads the catalog directly, and waits for no other machine.

## Which image is later

The catalog refuses an image that is older than the one it lists. The order is the job, the window's number in the job, and the log's batch. The host's reign used to be in it, and is not needed: an image is written only once its batch is committed, and committed batches have one order.
Leaving it out is what lets a drop follow *every* image of a window, whoever becomes its host meanwhile. A drop stays in the catalog until a later job, or a host that wakes could bring the window back.

A request is never repeated to a new cataloguer. The host writes a new file. Otherwise a cataloguer that had failed to list a file could delete it just after its successor had listed it.

## The drop

The folder must come first, or a failed drop has dropped. That leaves a moment at which the catalog has the drop and the window lives, and the caller's machine may die in it.

| Option | Against it |
|---|---|
| Replicate the intent first, as a registrar does | A lost or unopened window has no log, so there would be two paths again |
| Let the host overrule the catalog | The image is gone by then, and the disk may be failing |
| **The catalog decides, and whoever learns of it finishes** | Hosts must ask after each loss of a machine |

A queue is closed, and its tasks' checkpoints are dropped, before its window is. That cannot be taken back, so its drop first has the catalog written once. That stops it on a disk that is already full or refuses writes, but not on one that fails midway.

## What counts as unwritten

Each machine has one record, with names of every kind. The job's end waits on it, its status goes by it, and its last words read it after the engine has stopped. It replaced two counters and a sample that was 100 ms old.

For a checkpoint, recorders know whether a lost save was written. A window has nothing like them, and its writers may have died with its holders. So a lost window fails the job even if it was written. The manual already said "if the job cannot be sure".

## Wrong guesses

- I let an old catalog take in any image beside it, and kept out only those of the running job. A folder keeps its old version until it has a window, so a job that had lost the folder could still put its *first* image there. New images now have numbers from 1,000,000,000, and only lower ones are taken in.
- I took the tester's case of a lost window for a test. It kills three machines by three commands, and in 4 of 5 runs the window moved away in between, so the case held with status 0. The test now freezes all three first.
- I expected that running the folder's fault tests for State, windows and queues would find more. Every failure at the first run was the test's own. The further bugs came from testers who tried faults that no test had for checkpoints either.
