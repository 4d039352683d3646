# Piped input was several times slower

**Found by** a tester (a model).

**How it showed.** 1 GB into `wc -c` took 3.7 to 5.7 s, against 0.8 to 1.0 s before [the tap](hangup_cuts_input.md).

**Cause.** The tap showed the rank one page at a time, since the poller tells only of a read from a full pipe.

**Fix.** The rank's pipe is as large as the source, so it is full whenever that is. The tap tops it up through a third pipe, in which it drops what it has shown before.

**Other ways.** Giving the rank the pipe itself, and holding a writing end open, hides the producer's end from the agent too.

**Cost, and what is left.** Input from a socket still comes a page at a time.

**Tests.** `launch/input_in_bulk`.
