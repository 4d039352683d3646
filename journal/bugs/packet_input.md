# Input from a socket of records was cut

**Found by** a tester (a model), as a regression of [the tap on rank 0's input](hangup_cuts_input.md).

**How it showed.** Rank 0 got only the first 4,096 bytes of each `SOCK_SEQPACKET` record.

**Cause.** The tap reads in pieces, and such a socket drops the rest of a record.

**Fix.** Only pipes and stream sockets are tapped. Rank 0 inherits any other, as it used to.

**Cost.** A hangup that cuts such input is not noticed.

**Test.** `launch/packet_input`.
