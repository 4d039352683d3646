# An expelled minority restored an older checkpoint

**Found by** a tester of checkpoints (a model).

**How it showed.** Two of five hosts held the registrar and both copies. The rest expelled them and saved step 2. For up to 1.3 s, new restores on the two still gave step 1.

**Cause.** A restore asked only the holders. The one guard was the minority's own timer for being cut off, which stops in a pause.

**Fix.** Before a restore, even one that will find nothing, the registrar sends its directory to both successors and waits for them. Whoever takes over is one of the two, and ignores a machine that it knows to have failed. This needs no clock.

That left a minority that holds the registrar, both successors and the copies. I first gave the registrar a lease, and a new case showed that clocks which stand still defeat it.
So it now asks every machine by datagram, and waits until a majority has answered that it is live. With over 64 machines the lease stays: it hears a majority, and its pauses in the last 5.6 s of running time
add up to less than half the margin between noticing a silence and expelling for it. The lease ends in real time, so a pause that has not been noticed yet ends it too.

**Still open,** with over 64 machines, if that whole minority is paused together with its clocks. Its ranks are expelled, and change nothing elsewhere. No case has that many hosts.

**Other ways.** Asking a majority in any job closes it, but each restore would then reach 500 of 1,000 machines, whose first packets have taken seconds, and the ensemble restores once for each member. The two sides share no machine in what remains, so only that or a lease can tell them apart. Waiting until the gossip has a majority's stamps from after the call would need no clock, but would add a round of gossip to every restore. That was not tried.

**Cost.** One more round trip in each restore, which now also waits for a silent successor, as a save does. With 4 to 64 machines it sends each a datagram, at the same time. With more, it waits up to 5.6 s after a long pause: over 13 s by default.

**Tests.** `restores/minority_restore`, and with `pause`. With `pause wide` and `still wide` for the majority, and `Standing.*` for that and the lease.
