# Recorders: what outlasts a checkpoint's list

**Problem.** A [census](making-a-list-again.md) could not trust a copy whose partner was lost with the list, since a later save might have passed it over. And an unwritten save could vanish with all its copies and lists, and leave status 0.

| Option | Why not, or why |
|---|---|
| Most machines keep the whole list | A list of 4,096 segments has 160 KiB, and jobs without a folder would pay at each save |
| Fail every job that has had a wide loss | It fails those that have recovered |
| Tell all machines of each name once | A name that was synced and then lost from memory would fail the job |
| Note each save in the folder | A hung file system must not hold up a save |
| A save waits for a silent second holder | The manual promises that it does not |
| **Most machines keep two numbers** | Chosen |

One number is the save that is unwritten. The other is the last edition whose holder was passed over. That is rare, so a job without a folder and without faults records nothing.

A large job has the same 63 recorders for every name, or every machine would need links to every other. So the record is sure to outlast the loss of half of the machines, or of 31.

A majority alone would not do for the status, since a job can outlive most of its machines. So a save also waits for the other prompt recorders. It gives them 2 s, because one that only the registrar cannot reach is never called silent.

## What no design can give

Let the only survivor hold a second copy. It receives the same records whether the others crashed at once, or first lost touch with it, saved again and then crashed. A save may not wait for it, so both can happen, and it must not give its copy (`lost_listers second`).
Two ways round that were built, and each made the case pass. Trusting the copy restored a save that had been replaced (`TrustsNoHolderThatASaveMayHavePassedOver`). Making every save wait for the holder as well broke the promise that it does not (`SavesWithoutASilentPartner`).
A lease on being sure was not built. It would cost each holder a steady exchange with its registrars, and would still lose the copy after a cut.

For the same reason, survivors that were all out of reach from an unwritten save until its loss cannot know of it. Take two runs, in both of which all other machines crash, and the survivor then finishes.
In one, nothing is saved in the last seconds. In the other, a save gives up on the survivor, whose streams are held up, and is lost unwritten. The survivor receives the same in both, so it gives both the same status.
The first is a job that has survived, and is promised 0. The second has lost a save, and is promised 1. Only a save that waited for every machine could keep both promises.

Giving 1 whenever the losses could have hidden a save was built, by counting the machines that were lost before the last writes too.
It failed a job that lost seven of eight machines after a sync, then saved again and had that save on disk. It also failed `test_no_restore_goes_back_while_every_machine_is_replaced`, which loses nothing.

## Cost

With a folder, a save takes three more records for each recorder, and one round trip that runs beside the successors'. For up to 2 s after any recorder freezes, saves wait for it. They also wait while most recorders are silent. None of this was timed.
A move, and a save by other ranks than the last, can take one more round trip.
