# An expelled minority restored an older checkpoint

**Found by** a tester of checkpoints (a model).

**How it showed.** Two of five hosts held the registrar and both copies. The rest expelled them and saved step 2. For up to 1.3 s, new restores on the two still gave step 1.

**Cause.** A restore asked only the holders. The one guard was the minority's own timer for being cut off, which stops in a pause.

**Fix.** Before a restore, even one that will find nothing, the registrar sends its directory to both successors and waits for them. Whoever takes over is one of the two, and ignores a machine that it knows to have failed. This needs no clock.

That left a minority that holds the registrar, both successors and the copies. I first gave the registrar a lease, and a new case showed that clocks which stand still defeat it.
So it now asks the machines, and waits until a majority has answered that it is live.

At first the lease stayed in jobs of over 64 machines, to spare them that. Five of 66, paused with their clocks, then gave the older checkpoint 1,475 times in 9.3 s. The lease is gone.
At most 64 questions are out at a time, so that neither they nor their answers crowd heartbeats out of the socket. They start from the same machines each time, whose paths are open by then.

**Other ways.** The two sides share no machine, so only a majority or a lease can tell them apart. Waiting for gossiped stamps from after the call is not safe: the minority's shared clock may be behind, so an old stamp can look new.

**Cost.** One more round trip in each restore, which now also waits for a silent successor, as a save does. With 4 or more machines it also sends a datagram to at least half of them.
256 restores at once, on 256 machines that shared 4 cores, took 0.8 to 1.1 s, against 0.11 to 0.15 s with the lease.
Where new paths take a second to open, a registrar's first restore among 1,000 machines should take about 8 s. That was not measured.

**Tests.** `restores/minority_restore`, and with `pause`. With `pause wide`, `still wide` and `still large` for the majority, and `Standing.*`.
