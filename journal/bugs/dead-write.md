# A dead rank's write landed after its death was announced

**Found by** testers of epochs and of late writes (a model).

**How it showed.** After a cut of 1.7 s, or behind large gets, a dead rank's put replaced a saved write or a restore, with no report. Lock, fence and post/start epochs did it, and so did a crashed machine's last frame.

**Cause.** The news left after 1 s, and only the dead rank's own stream fenced it.

**Fix.** Engines fence before they tell, and links carry the fence.

**Other ways.** See [Ends travel ahead of the news](../ends-before-news.md).

**Cost.** See there.

**Tests.** `epochs/dead_write`, `epochs/behind_reads-late`, `late/dead_fence_put`, `late/crashed_frame`, `ServerTest.AFencedOrigin*`, two rules of the simulator, and `failed_lanes` in the audit.
