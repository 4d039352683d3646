# A full link passed for a sick host

**Found by** a tester (a model), after `cases/network/busy_host` had failed now and then. With no fault, a job that filled a link of 2 Mbit/s lost locks, or a healthy host with its windows. It was worse under cubic than under BBR.

## Causes and fixes

Fixed in `f056e159`. [The design note](../full-paths.md) has the options, and the forms that failed.

| Cause | Fix |
|---|---|
| Each new connection sent all the frames again that the peer held for want of a lease, ahead of the probe | Frames say what has arrived |
| Links under 64 KiB/s never counted as full, and a starved link was excused only by an answer | 4 KiB/s counts on a backed-up connection, and any byte excuses |
| A receiver with half a frame waited for nothing, so its bytes did not count | It probes |
| Only frames said that a path was full, so a starved or new link never heard | Heartbeats say it, to every machine |
| TCP times out all the time behind a deep queue. So links were dialled ten times a second, and each new connection lost the frame under way | Behind a full path, a dial waits 3.6 s and gets 8 s |
| A full path drops packets, so its machine was named for loss, and frames were repeated as datagrams. In one seed 5.5 million copies crowded out TCP | No frame is repeated behind a full path. This came later, and ended the one failure below |
| A queue that grows to 3 s at once leaves a gap of 3 s in the heartbeats, which are then 3 s old | Behind a full path, a stamp counts from its arrival |

## Cost

- A frame's header has 56 bytes in place of 48.
- Behind a full path, a silence is noticed later by the time in the queue and 0.6 s: at most 7.6 s in 300 seeds with queues of up to 3 s. A pair that cannot talk is found after 28 s in place of 8.
- A late host with 1 MiB under way passes for full at first. Its job ended within 36 s in 48 runs, where it took about 21 s.
- A path stays full for 4 s after its last bytes, in place of 2, since a queue that grows at once leaves a gap of 3 s. So connections that only carry the same bytes again are found stuck 4 s later.
- A link must carry about 7 KiB/s to count as full in time. Its own bytes used to excuse it from 4 KiB/s.

## Tests

`cases/links`, `cases/network/busy_host`, `unit/full_path_test.cpp`, and the simulator's `full-link` and `full-link-loss`.

| Check | Before | After |
|---|---|---|
| `full-link`, failures in 100 seeds on 5, 9 and 16 machines | 80, 89, 93 | 0, 1, 0 |
| `busy_host put`, 15 at a time | 2 of 48 failed | 100 of 100 passed |
| `sick_host`, six forms under both congestion controls | | The sick host went in 48 of 48 |
| Each line of `cases/links` | 7 of 9 failed | 80 of 80 passed |
