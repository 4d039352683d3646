# Checkpoints in a job that changes, and saves in the background

**Problem.** A checkpoint store stood beside each rank of the first world, and went by that rank's number. So a new rank could not save, an empty machine held nothing, and no checkpoint could outlive the first machines.
Saves also held the program up until their second copies were made. `docs/checkpoints.md` has the result. No alternative below was built unless it has figures.

## Stores belong to slots

A store's address is its machine and slot. The link names the machine, and the record's header the two slots. A member's rank travels in its `Join`, since a failed rank's late call must still be refused.
One store for each machine would be simpler, but would put all of a machine's comparing and copying under one mutex.

## Who keeps a name's list once machines join

| Option | Why not, or why |
|---|---|
| Hash names over the present machines | It is even, but a join then takes names from living registrars. That needs a handover, and "the first in line that has not failed" would no longer be safe by hearsay |
| **Machines that join go last in every line** | Chosen. A term still only counts failures |

The price comes when the starting machines have nearly all gone: the oldest machine then keeps every list, spread over its stores. By arithmetic the main job would send it about 10,000 short records a second. [A handover](checkpoints-in-a-storm.md) was built later.

A list is held along the line until its holders span two failure domains and include three that are not draining. That length, its *reach*, never falls, because undoing a drain would leave a stale list further down.
The old limit of eight successors had to go: machines that join one after another are neighbours.

## One rule places, repairs and moves copies

`Layout::fitness` ranks a machine as the holder of a second copy. A registrar reviews its copies after each commit and each change of a machine, and a move is a repair that keeps the old copy until the new one is listed.
Drains and joins needed nothing else. A rank on a draining machine pays for that simplicity: each save makes a first copy there, which then moves away whole.

The quarter is measured twice, among all hosts and among those that are left. The first alone leaves no fit partner once most hosts are lost. The second alone allows pairs that one rack of the original job could take.

My first repair drew its partner by the round's serial, as before. Each attempt then used three serials, so with three candidates it asked the same full machine for ever. An existing test caught it, and attempts are now counted.

## A save that every list has forgotten

A job's end waited only for the machines that list a save. Now each store that holds a part of it, even a draft, waits too, until the registrar says that it is written. That costs one short record for each copy.
A holder tells a new registrar of the save and of the list's reach. A registrar beyond that reach knows that it may have missed a commit, and records the save as lost and unwritten.

Holders and lists can also all go together. No survivor can then know, unless every save involves every machine. Two rules err on the safe side:

- A registrar that is past the first three in line does not take a blank list to mean that the disk is up to date. Its sync says that the name is unknown.
- A job fails if three machines that [could hold a whole list](checks/saves.md) are lost during its last writes. I first counted retired machines too, which failed a healthy job that had been drained.

What remains: if a group's ranks, their second copies and their lists are all lost before the job's end, and the program never asks for that name again, the status tells only of the lost ranks.

Rebuilding a list from the holders would save the data too. It was not built, since a holder cannot tell whether another group has replaced its copy elsewhere, and a restore must never go back.

## Saves in the background

The store fills its draft at once, and then tells the rank. A successor may start the call again when the window has long changed, so the call keeps the draft's blocks, which are shared as they are with the disk.
Such a draft therefore logs no changes, and writes each changed extent afresh.

The ranks agree twice, on the capture and on the result. Without the second, one rank could have the result while another had first heard of a member's death.

Fresh pages cost more than the copy, so a store keeps the blocks for its next capture. `bench/checkpoints 64 3 2 2`, with 2 ranks on 2 machines and three busy cores, gave a median pause of 8.7 ms against 12.1 ms for a plain copy, in one run.
The first two saves of a name get no kept blocks. The first blocking save of that run took 416 ms, on a host that takes free memory back.

## Silent machines, and what grows

A save passes over a partner once that is found silent, and does not wait for it to free anything. A silent registrar or successor still holds a name up until it is expelled, which is 3 names in 128 for the main job.
A partner that falls silent between a commit and its settling holds up that name's next call.

A restore still asks a majority of the machines. Any smaller fixed set can be expelled together with its clocks stopped, as `minority_restore.sh still large` does, so only a lease or a random sample could be cheaper, and either can give a stale checkpoint.
All of a machine's waiting restores share one poll. A save asks nobody but its holders and its list's.

With groups of 16 saving 3 KB a rank to memory and disk, the engines' extra processor time for each segment was 0.75 ms on 16 machines and 1.1 ms on 64, in one run each on three busy cores.

**The ensemble's rate with saves every 20 s is not established.** Four alternating runs gave 45.9 steps a second without, 40.5 with, 33.5 without and 28.1 with, while other work on the host grew. Ten minutes earlier it gave 90.
In a profile with saves every 2 s, clearing fresh pages for second copies and the page cache took 11.5% of all processor time, and no other symbol of the saves over 1%.

## Files and speed on disk

Registrars started their writes on the second, but each by its own clock, so a machine wrote a pack for each registrar's machine. They now use the lease clock, which all share, and a write that nobody awaits gathers for 60 ms.
1,024 names of 16 ranks on 8 machines, saved over 14 s, left 116 files, or one a second for each machine. A similar job had left 850.

Writing ran at 1.0 to 1.3 of the plain rate in eight runs. **Restoring still misses the aim of 0.8.** Two runs each, on three busy cores:

| Share of the plain rate | 16 MiB a rank | 256 MiB |
|---|--:|--:|
| Before | 0.58, 0.34 | 0.79, 0.62 |
| No record from a store to itself (kept, as it saves a copy; four runs) | 0.53 to 0.63 | 0.54 to 0.74 |
| That, and `POSIX_FADV_WILLNEED` 8 MiB ahead | 0.50, 0.64 | 0.36, 0.28 |
| That, and `O_DIRECT` | 0.65, 0.57 | 0.72, 0.63 |

The last two were a preloaded `pread`. None shows a gain beyond the noise. The windows are filled only after every byte has been checked, so that copy cannot overlap the reading.
