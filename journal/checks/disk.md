# Trials of checkpoints on disk

These were run on real processes, on one core and ext4, by a model that did not write the feature. The figures count jobs.

## Found

| Fault | Remedy |
|---|---|
| A job with `--self` loses its first host and runs on. The same command, run again there, took every port of its plan for its own and so the job for dead. The living job's syncs then failed | A share asks at the other hosts' ports. An answer means that the job lives. A mute port may be a waiting share or a suspended engine, so the file lock decides |
| Another folder's `catalog-1`, copied in, counted as the later copy. The restore found no checkpoint, and the job deleted every pack | The catalog has a random number for its folder. This changed version 1 before its release, and the sample got the eight bytes |
| A machine that was held up for a second while the first took the folder refused the job as "in use" | It looks once more after its deadline |
| A job that was cut short left its last save unwritten without a word | It says so |

Taking the folder only after the roll call would settle the first without a lock. It was not built, since every machine would then wait between the roll call and its first heartbeat.

## Still open

Four more were [fixed later](../checkpoints-in-a-changing-job.md): a save was forgotten with its lists, a sync succeeded in a deleted folder, `SIGTERM` in the wait for a silent job gave status 1, and 1,024 names left 850 files.

- By reading: a catalog of over 2 GiB, or 38 million segments, is written but then counts as damaged.
- By reading: where locks stay on one host, a suspended job can still lose its folder to a share in the first way above. Two copies of one folder that have grown apart have the same number.

## What held

| Trial | Count |
|---|--:|
| Four groups that save sparse changes, sync, drop and restore each other's names, on 1 to 8 machines. Each job is killed whole, loses or freezes a minority, gets `SIGTERM` or finalizes. File calls are slow, and in some jobs fail at random. Every byte and step is checked against a ledger | 549, with 16,334 restores, 8,208 syncs and 1,149 drops |
| A power cut: the image under a stopped job is copied, and the copy is mounted. No synced save is lost | 25 |
| The file `job-*` is deleted under a job that saves without pause, and a second takes over. It gets all that the first had synced, and no late write counts | 66 |
| Each of eight files is lost, emptied, cut, lengthened, zeroed, altered, or replaced by each other | 142 |
| A machine crashes during a restore from disk, or a drop | 8 |
| Machines crash or freeze between `MPI_Finalize` and the last write: it is written, or the status is 1 | 16 of 17 |
| `SIGTERM` on a slow disk, to `mpiexec`, every process or every share; `scancel` under a real Slurm | 6; 3 |
| Over a real sshd: a rival on the same hosts and on others, a dead host, a folder that is not shared | 5 |
| 1,024 names from 8 machines onto 3, and 24 names from 48 onto 5 | 2 |

Two of the 549 lost both copies of an unsynced save to three frozen machines of eight. One then exited 1, and the other restored the save on disk, as promised.
Names that are not UTF-8 or hold control characters, `umask 077`, unreadable files, `ulimit -f`, and a second job in Fortran and in Python also behaved as the manual says.
Nothing ran on NFS or Lustre, or with more than 96 ranks. Failure domains were only read, beside their own tests.

## Existing tests that the feature changed

| Test | Verdict |
|---|---|
| `unit/checkpoint_test.cpp`, `checkpoint_world.cpp` | As strict. The story moved to a header, and the disk is optional |
| `fortran/checkpoint.f90`, `python/resume.py`, `fuzz/test_fuzz.py` | They only gained checks |
| `cases/open/checkpoints.txt` | `rack_after_repair` must now pass |

## Found by repeating the tests

`test_of_two_jobs_that_start_together_one_gets_the_folder` failed once in ten runs, and in its one run under the sanitizers. A job made its numbered subfolder first, and only then its owner's file.
Another that looked in between drew the next number, found no owner, and took the folder from a living job. The owner's file now comes first. A new test holds a job up just there: it failed before, and passed ten runs after. The unchanged first test then passed 100.
