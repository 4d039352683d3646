# An order to stop or resume a member was lost

Found by a tester (a model).

**How it showed.** While machine 0 was silent for 15 s, `tidelock stop --member` said that the member was stopped, and it ran to its end. With no fault, once all machines had been swapped, members that were held back ran, and one that had been resumed was held again.

**Cause.** The command told each machine itself, and was content with a majority. But only the leader and the attempt's own machines act on an order, and nothing passed it on. A machine guessed what it had missed from the agreed starts and ends, so one that joined took an old stop for the last word.

**Fix.** An order is news with a version, as an order to drain is. The gossip repairs its loss, and a joining machine is sent it. The guessing is gone.

The command draws the version, after asking a majority for the last. If each machine counted for itself, as for a drain, one that was paused could read an old request after the next order, and give it a higher version.

**Cost.** One more round trip for each command, which waits out a silent machine once more, and one item of news for each member that was ever stopped. A member on a silent machine still runs until that machine hears the others again.

**Tests.** `ensemble/hold_missed`, `ensemble/hold_forgotten`, `ensemble/resume_forgotten`, and `unit/holds_test.cpp`.
