# Many regions or dynamic windows made a healthy machine unreachable

**Found by** a tester (a model).

**How it showed.** With no fault, one put of 8 bytes stopped the target's heartbeats. After 60,000 attachments of shared memory it gave `MPIX_ERR_UNREACHABLE`, and after 150,000 the machine was expelled. A rank with 2,500 dynamic windows became unreachable too.

| Cause | Fix |
|---|---|
| Each new piece of shared memory was compared with all that began within the longest piece's length of it, and the pool itself was the longest | Pieces are kept apart by the power of two that bounds their length |
| The first survey looked at every region in one step | It looks only at those attached since the last. One is also made whenever the log of 4,000 changes is full |
| Each dynamic window read the rank's `/proc/PID/maps` for itself, and each adds a line there | One survey serves all of a rank's windows, and the limit of a tenth of the time is the rank's |
| A frame was applied whole, with no look at the clock | The rest of a frame that has taken a tick waits for the link's next turn |

The last was added because the first three left a step of 0.9 s: a put still looks at each of its rank's dynamic windows, for bytes in common.

**Cost.** One reading of the clock for 64 records of a frame, one survey for 4,000 changes, and an entry for each region until it is surveyed. None was timed.

**Tests.** `windows/much_attached`.
