# A report told of a death before the dead rank was fenced

**Found by** a tester of epochs (a model), in the fix of [the dead rank's write](dead-write.md).

**How it showed.** A rank died while a cut of 1 s delayed its put. The next holder of another lock read the report, redid the work and saved it. The old put then replaced it, with no report.

**Cause.** The dead rank's engine had its locks reclaimed at once, but logged the `End` only with the gossip, which waits for the very machine that lacks the put.
`fence_machine` had the same order for a shorter time: it filed reports and granted locks, server by server, before it logged. That was found by reading.

**Fix.** Fence every server, log, and only then reclaim. The dead rank's engine logs right behind its last records, so the `End` precedes the `OriginState` on every link, and the receivers needed no change.
An `End` now usually beats the gossip, so it no longer makes an engine tell its ranks: they wait for the gossip as before, or for 3.5 s.

**Other ways.**

| Option | Verdict |
|---|---|
| Hold the reports until the gossip | A cut to any machine would delay every reclaim by 1 s |
| Log at the receiver of the `OriginState` | Misses the targets on the dead rank's own machine |
| Log before the fence | Another thread would find the `End` and go on past a server that is not fenced yet |
| Tell ranks as soon as the `End` and the last records have come | A survivor's fatal error could end the job before the cause of death is known. And the 2.5 s for late records would begin 1 s sooner |

**Cost.** One more pass over the servers for each death. An unacknowledged write of a dead rank is dropped a little more often.

**The list of failed ranks** lagged behind the report by up to 1 s. A report now says whether its origin has failed, and the library lists that rank at once.
Its cause cannot serve, since a rank that finalizes with a lock leaves the same one. Calls on the dead rank still wait for the gossip.

**Tests.** `late/reported_dead`, and `ServerTest.AFencedMachineIsReportedOnlyOnceItIsLost`. No test forces the race between threads in `fence_machine`.
