# A helper that worked in bursts was killed, with status 0

Found by a tester of the launcher's latest fixes (a model). [The fix for monitors](monitor_holds_filter.md) had caused it.

**How it showed.** A rank left a loop that slept 0.6 s and then packed a file, six times. It was killed after the first.

**Cause.** Work counted only if a process was busy at most looks. After a second without such work, a pause of 0.3 s was enough to be killed.

**Fix.** The pause must be a whole second too.

**Cost.** A monitor that wakes more often than once a second may never be seen idle for that long. It then costs 30 s and status 1, which loses nothing.

**Test.** `operator/bursty_helper`.

## Still open, from the same tester

The first has since been fixed. The second is expected to fail.

| Case | What happens | Cause |
|---|---|---|
| `operator/fifo_argument` | An idle helper that writes to a named pipe costs 30 s and status 1 | Any such argument marks a filter |
| `clients/deferred_length_section` | A receive into `names(2:3)` of deferred-length strings fills `names(1:2)` | gfortran 12.2 miscomputes the section, also without MPI |
