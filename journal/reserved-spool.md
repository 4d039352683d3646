# Reserving room for a cut-off host's output

**Problem.** A host that is cut off from `mpiexec` writes its output to a file only after 10 s. If its ranks had exited by then and its disk had filled, no engine was left to fail the job ([full_spool](bugs/full_spool.md)). Each beat predicted whether there would be room, which a disk that fills during the cut defeats.

| Option | Why not, or why |
|---|---|
| Fail every job with an unheard host | Most have their output safe in the spool |
| Hold each rank's exit until its output is safe | Every job's end would wait for its reader |
| Keep a ballast file, and delete it when needed | Whatever filled the disk takes that room too |
| Refuse to start with no reserve | Hosts with no writable folder run well while `mpiexec` is there |
| **Allocate an unnamed file at the start, and name it when both folders refuse** | Chosen. A job that is killed leaves nothing behind |

The bytes that can be on their way are bounded: the host's window, and its ranks' pipes. Twice that is reserved. Each write extends the file to keep that bound ahead, and if it cannot, ranks that still run are made to fail.
Ranks that have ended can add nothing, so what they printed fits. A host with no reserve says so at the start, and fails the job if it is unheard at the end.

**Cost.** 2 to 8 MiB and 0.5 MiB a rank on each other host, which is memory if `/tmp` is. A job can fail for want of room though its output just fitted. The writer's queue shrank from 4 MiB to as little as 1 MiB in large jobs, to keep the reserve small.

**What failed.** The file was first named when the room was reserved. The job's id is not final until the start, so the name was not the one that `mpiexec` gave; a test over ssh showed that.

**Processes that outlive the ranks.** They can print past the reserve, or be killed after `--linger`, when no engine is left to fail the job. So one bit, that some machine's last rank left processes, travels with the job's progress and its verdict. `mpiexec` fails a job that has the bit and an unheard host (`output/unheard_leftover`).
This also fails such a job whose output is safe. At first it failed one whose leftovers were on another host too, so the bit has become the set of those machines (`output/heard_leftover`). Holding the last rank's exit until its leftovers end was not built: `--linger` counts from the job's end, which would then wait for itself. A word from the agent to `mpiexec` cannot pass the cut.

**What is left.** Many unfinished lines of nearly 1 MiB can overrun the reserve. Naming the file needs room in its folder. A file system that allocates anew at each write may not keep the reservation. Only tmpfs was filled in tests.

**Tests.** `output/late_spool` in four forms, `full_spool` and `false_spool_loss`.

The status has since come to [rest on proof](end-on-proof.md), and no longer on the size of the reserve.
