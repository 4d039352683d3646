# Piped input was several times slower

**Found by** a tester (a model).

**How it showed.** 1 GB into `wc -c` took 3.7 to 5.7 s, against 0.8 to 1.0 s before [the tap](hangup_cuts_input.md).

**Cause.** The tap showed the rank one page at a time, since the poller tells only of a read from a full pipe.

**Fix.** It shows 64 KiB, and looks by a timer whether that has been read. Each wait is an eighth of the time that the rank has taken so far. The source is enlarged, so that its writer goes on meanwhile.

**Other ways.** Giving the rank the pipe itself, and holding a writing end open, hides the producer's end from the agent too. We first did without a timer, and topped up a pipe as large as the source at each event. A tester (a model) showed stalls of 100 ms: a write that blocks gives no event unless the pipe was empty.

**Cost, and what is left.** A rank that reads only after a long while can wait up to 0.1 s for its second piece.

**Tests.** `launch/input_in_bulk` and `piped_by_stdio`.
