# A lossy host kept healthy ranks from a shared lock

**Found by** a tester (a model), as a lead: a host that lost 30% of its packets held up a healthy pair's shared put for 39 s.

**How it showed.** Four hosts each locked one target shared, put the same bytes and unlocked, over and over. Healthy ranks, the owner among them, waited as long as the lossy host's stream stalled.

**Cause.** While a holder's write waits for an echo about an epoch that has begun or ended, no later lock is granted. That only keeps the write from being overtaken for ever. The [other such waits](../checks/shared-writes.md) end when the echo is overdue, and this one did not.

**Fix.** It now ends too. The write still needs an echo from after every lock that has overtaken it.

| Longest epoch of a healthy rank, in seconds | Before | After |
|---|--:|--:|
| Puts of 8 bytes, with no error handler | 6.3 | 0.3 |
| With a handler | 0.8 | 0.5 |
| Puts of 1 MiB, with no handler | 12.3 | 3.2 |
| With a handler | 7.9 | 1.7 |

Each figure is from one run of 30 s.

**What remains, by reading.** A lossy host's request that is first in the queue, and whose lease has lapsed, still holds up those behind it. That is the order of arrival.

**Cost.** A write that has waited that long may need another round trip. A grant reads the clock only while such a question is out.

**Test.** `ServerTest.AQuestionKeepsSharedLocksOutButNotForLong`.
