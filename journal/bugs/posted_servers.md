# Output servers with receives posted ahead lost saved steps

**Found by** a tester (a model), in [the wait for output servers](server_move.md), before it was released. Two servers that share a collective lost about 40 of 150 lines at a stop or a move.

**Cause.** A server counted as idle when it waited with no unmatched message. One that has posted its receives ahead has matched them all, and may be waiting only for the other server.

**Fix.** A receive that is complete, and that the program has yet to collect, counts as a backlog too. That left one line missing in 2 runs of 6: a collective through shared memory ends without any input, so the server still passed for idle while it wrote. The end of such a wait now ends the idleness.

**Cost.** A server that never collects such a receive holds a stop for its whole grace.

**Test.** `lab/posted_servers`.
