# The simulator is every window's memory

**Problem.** A checker that sees only calls and results must search for an order that explains them. The simulator can do better, without a hook in the product.

- The checker implements `protocol::Memory`, so it sees each access as it happens. An operation's first run has one block, so its unused stride carries the operation's number.
- The hard part was the other direction: saying which errors and suspicions a set of faults *excuses*. Too strict, and overlapping faults give false alarms; too lax, and it checks nothing. I began strict and read
  each failure. Four were the checker's own: a cut-off machine with no ranks may exit; a machine that wakes with the whole tally may reach the same verdict 0 as those that expelled it; an engine reclaims just before it
  announces an expulsion; and a machine that aborts alone behind a cut has its own reason.
- Ranks are busy only around each fault's start and end. A seed then costs about 10 ms.

**Checks that checked nothing.** Reading the checker again showed three: the check of news fell due after the job had begun to end; the check for a stuck pair passed when nobody was expelled; and the check for a fatal loss was
excused by the loss itself. The rare branches are now counted, and the test suite requires the counts.

**The fuzzers' first version was worthless.** It ran clean, with 2,400 to 3,200 edges covered, and a list of covered functions showed that it had never decoded one operation or accepted one heartbeat. Starting from sound
records and damaging them reached both within 40 s.
