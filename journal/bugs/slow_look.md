# A filter was killed while the job's reader paused

**Found by** a fixer (a model), who repeated the launcher's tests on a host with thousands of processes.

**How it showed.** Two tests of `--linger` failed. The output ended at 4.27 MB, which is just what the buffers hold, and the job exited with 1.

**Cause.** The agent looks for leftovers every 100 ms, and each look read all of `/proc`. Time in which the reader takes nothing must not count against `--linger`, but the looks' time always did.
On a quiet host that takes a longer pause: by arithmetic, ten minutes if a look takes 5 ms.

**Fix.** A look counts like the turn that follows it. It also reads the kernel's own lists of children, as ensembles did already, and all of `/proc` only if those are empty.

**What failed on the way.** The first half alone. With 6,000 processes and busy cores one look took seconds, and so used up the time before the buffers were full.

**Cost.** None: this runs only after the job has ended.

**Test.** `output/slow_look`.
