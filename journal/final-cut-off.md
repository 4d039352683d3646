# Being cut off is final

**Problem.** On a side without a majority, calls fail after `--expel-after`. What they had sent cannot be recalled, so when contact returned it counted at ranks that had seen no error.

| Option | Why not |
|---|---|
| Wait without limit | No live process may wait for ever |
| Mend each protocol: rejoin old rounds, withdraw offers, a second era for lockless epochs | A call that returned during the cut can never agree with one made after it |
| Treat those cut off as failed | Both halves would shrink, and go on as the job |
| **Never talk to them again** | Chosen |

**Three details.**

- The old rule cut off any machine that had been silent for long, at any moment without a majority. Made final, one dead machine and a hiccup of two others would doom healthy ones. So a machine resigns only when the long-silent ones alone leave no majority. A call can therefore wait until `--expel-after` from the last fault, not the first.
- A cut can heal when only part of a side has resigned. Gossip through the rest then makes everybody look live. A complaint for each pair would have reused the rule for stuck streams, but comes to 250,000 items at 1,000 machines. One item says that a machine has resigned, and any majority expels it.
- A lockless put may lie in the socket of a frozen target. It needs a lease like any record, so the origin lets its last promise run out before it tells its ranks, and makes no other.

A resigned machine still sends partings in place of heartbeats, so that it learns of its expulsion and ends its ranks.

**Removed.** Withdrawn offers, and the library's care for a cut-off that came and went between two calls.

**Cost.** A job on two machines ends after a cut longer than `--expel-after`. A machine that was frozen meanwhile [is told when it wakes](bugs/woken_cut_off.md), unless the others have left.
