# Checkpoints on disk: one catalog, packs by machine, and a fence without locks

**Problem.** A checkpoint must outlive its job. The main job has 1,024 names of 16 ranks on 128 machines, each saved every 20 s, on a file system that is hurt by many files and syncs.
The loss of any one file must show, an expelled machine or an old job may write at any later time, and the first format must be readable for good. `docs/checkpoint-format.md` has the result.

## What says that a checkpoint exists

| Option | Why not, or why |
|---|---|
| A manifest for each name, renamed by its registrar | 51 renames and over 100 syncs a second, and names become paths. A lost manifest looks like a name that was never saved |
| A manifest for each machine | Names move between machines and jobs, so a reader merges manifests and needs tombstones. A lost one still shows nowhere. Nobody knows when a shared pack is free |
| **One catalog for the folder, in two copies** | Chosen, and the only one built. A drop is an absence, a pack is free when it is not listed, and a missing file is always noticed |

The main job's catalog is 1 MB: 104 bytes a name and 56 a segment. One commit serves all that is waiting, with three syncs. Commits are not paced, so under a steady trickle of saves they run back to back.
The price is one machine that every sync, drop and restore from disk depends on. While it is silent they wait, and saves and restores from memory do not.

Writers report straight to the cataloguer, and not through the registrar. Otherwise a pack that holds two names could be deleted for the one before the other had been reported.

## Keeping late writers out

| Option | Why not, or why |
|---|---|
| File locks | Some file systems keep them to one client, and a cut-off job keeps its lock |
| Check, then rename | A writer can sleep between the two |
| Numbered catalogs, made with `link` | Deleting old ones frees their numbers. A sleeper then succeeds, reports a sync, and deletes packs |
| Rename the old writer's subfolder | An NFS client goes on using its handle |
| **Remove the subfolder from which it renames** | Chosen. The server refuses the rename |

What I say of NFS and Lustre here is reasoning. Nothing has run on them.

Whether the old job lives is a separate question, and only politeness depends on it. A lock would call a job alive that is cut off but still reaches the disk, so the new job asks at the old one's ports.
Another job may have been given the port, so an engine's greeting now carries a tag of its key. A job on one host listens on loopback only, and there the lock does serve.

## Writing behind the program

The writer shares the blocks of the settled copy. A later save that would patch a shared block writes a fresh one instead. So nothing is copied for the disk, and a stuck file system costs one more copy at most.
A restore from disk is a save whose source is a file: it becomes a checkpoint in memory, and the usual restore follows. No window changes before every byte is checked, and the disk's threads never touch a window.

The job's end waits on a count of unwritten names that a registrar's successors keep too. With the registrar's count alone, its death after the others had said that they were done would end the job unwritten.

## The checksum

One core, 512 MiB in extents of 2 MiB, best of three, at `-O2`:

| | GB/s |
|---|--:|
| libsodium's BLAKE2b | 0.58 |
| libsodium's Poly1305 | 3.0 |
| XXH3, 64 bits | 15.9 |
| A plain write with `fsync` | 1.4 |

BLAKE2b alone would miss the aim of 80% of plain writes. Poly1305 would add nearly half to a write. XXH3 costs a header at build time.

## Speed

The figures are in the manual. Writing ran at 0.9 to 1.7 of the plain rate. **Restoring misses the aim of 0.8, at 0.5 to 0.7:** it reads all, and only then copies into the windows. Copying as it reads would give up leaving the window alone on damage.

My first measurement of writing was 0.26 to 0.82, and I blamed the single writing thread. It was the host: the save had used up the memory that was freshly freed, and the page cache then got pages that the host had taken back.
`paths/disk-writers-and-own-pieces.patch` has what I built meanwhile, two alternating runs each on two busy cores:

| Share of the plain rate | As it is | With the patch |
|---|--:|--:|
| Write, 16 MiB a rank (four packs at once) | 1.21, 0.90 | 1.04, 1.01 |
| Write, 256 MiB | 1.28, 1.67 | 1.35, 1.63 |
| Restore, 16 MiB (no record from a store to itself) | 0.50, 0.48 | 0.56, 0.47 |
| Restore, 256 MiB | 0.62, 0.69 | 0.44, 0.65 |

Neither shows a gain there. Try both again on many cores and a parallel file system.

## Evidence

`tests/unit/disk_format_test.cpp` and `checkpoint_disk_test.cpp` cut the power before every operation on a file, with any subset of the unsynced names kept, and have a later job restore.
They found one fault at their first run: a restore that was abandoned just after loading left its copies unsettled, and the repair then failed. I then broke the code on purpose.

| Fault put in | Tests that failed |
|---|--:|
| No sync of a pack; of its name; of the catalog's names | 25; 15; 21 |
| The earlier writer's subfolder is left | 2 |
| Packs are deleted although one copy of the catalog could not be read | 1 |
| A block is patched while it is being written | 1 |
| Such a block is used again | 0, so a test was widened, and then 1 |
| Packs of a save under way are deleted | 0, so a test was added, and then 1 |
| Successors do not count unwritten names | 2 |
| An expelled cataloguer answers | 2 |

A tester (a model) then found three faults outside that logic, which `tests/disk/test_interruptions.py` now covers. A share under `--self` took all its job's ports for its own, so running the command again on a lost host took the folder from the living job.
A machine that was held up for a second while the folder was claimed refused the job. And an abort left a save unwritten without a word.

## What is left

[Later work](checkpoints-in-a-changing-job.md) has closed the rest of this list.

- Lost unsynced writes on real processes. Only the model drops them; killing every process leaves the page cache.
- The rate of the ensemble while it saves to disk, and the time from `SIGTERM` to a saved exit, are not measured.
- An abort does not wait for writes. That includes the abort of a job without an error handler in which `SIGTERM` kills only some ranks.
- Each save is written in full. A table entry could name an extent of an older pack, in a version 2.
- A job takes no notice if its folder is emptied under it and a second job is then started there: both have the number 1.
- A job that is killed while it starts leaves an empty `starting-` file.
- `waits_for_disk` counts these threads too, so an engine that is stuck for another reason may be excused while they wait.
