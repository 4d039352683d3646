# A shard of the unit tests ran past its limit

**Found by** a full run of CI on `847ab887`, where it was the only failure.

**How it showed.** Shard 5 of the sanitized unit tests was still computing after 300 s.

**Cause.** The limit covered a whole shard, and GoogleTest deals tests to shards in turn. So every new test dealt the slow ones anew. Timed again, the shard took 330 s, and the other seven 66 to 158 s. It held the two slowest tests, of 108 and 80 s, and two more of over 40 s. Nothing hung.

**Fix.** Each test runs in a process of its own, under the same 300 s. The slowest test now has 2.8 times the time that it needs, however they are dealt.

| Option | Outcome |
|---|---|
| More shards | Not built. The two slowest could still meet, and the next new test would deal again |
| Fewer steps in the slow tests | Not built. They inject faults, and their workload must stay |
| One entry in pytest for each of the 445 tests | Not built. Each would queue for four cores |

**What is weaker.** A shard's sum has no bound now. That bound was no promise of the product. A hang still fails after 300 s.

**Cost.** 445 starts of a process. No product code changed.
