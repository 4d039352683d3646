# A machine lost its heartbeats to its own traffic

**Found by** a tester of grey failures (a model).

**How it showed.** Two ranks put megabytes to four other hosts, through 2 Mbit/s with a queue of 6 KB. With no fault, their machine was found unreachable and its locks were reclaimed.
That is rare: we saw it in 1 run of about 70 on such links. But 20 to 70% of the heartbeats were lost in most of them.

**Cause.** The queue was on the sending host. TCP hears that it is full, and tries again as soon as there is room. A datagram was dropped, and `sendto` reported success.

**Fix.** With `IP_RECVERR` the refusal is reported. The last 16 refused datagrams are offered again every 1 ms, newest first, up to 100 times each. That option also brings ICMP errors, which are read and ignored.

**Not chosen.** A priority for heartbeats does nothing in a plain FIFO. Counting a stream's bytes as life would convince only that stream's other end, and a kernel goes on sending for an engine that has stopped.

**Left.** A full queue in a switch refuses nothing to the sender. TCP backs off there, so less should be lost. We could not try it with `netem`, which the kernel lacked.

**Also fixed.** A restore sent its datagrams from the control plane's thread, into the buffer that the heartbeats' thread used. Found by reading. Sends now take a lock.

**Cost.** One more system call each time the heartbeats' thread reads its socket dry.

**Test.** `grey/busy_sender` counts what arrives of 200 heartbeats: 66 to 92 before, and 190 or more after.
