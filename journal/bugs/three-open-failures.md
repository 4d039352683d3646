# A hang without memory, a storm of datagrams, and a false naming

A model traced these. The first is [fixed](revoke_without_heap.md), and so, later, were [the second](abort_storm.md) and [the third](overtaken_packets.md).

## `recovery/revoke_no_mem` hangs

**Seen.** The form `aside` hung under each of four temporary folders, whose paths had 15 to 29 characters. Rank 0 spins in `MPI_Recv`. A debugger found both `starved` and `handling` set in `port/input.cpp`.

**Cause, from reading.** `news_made_here` sets `handling`, and only the last line of `end_batch` clears it. The listeners allocate in between, as `Receiver::on_news` does for its lists.
If that fails, the exception leaves `handling` set, and the rank never reads its input again. The case leaves less than one message's worth of heap, so the layout decides. We did not catch the throw itself.

**How to go on.** Clearing the flag is not enough, since the news would be half spread. Ending the rank, as `handle_input` does, is safe but fails the case. The listeners should take news without allocating, or from a reserve.
No test fails for this under every layout yet.

## `simulator --seed 2886123679 --fatal-errors`

**Seen.** A job of 1,000 machines is cut in two, and a fatal error aborts it 3.5 s later. Machine 307 dismisses its ranks, and 29 ms later it has passed the limit of 1,000 datagrams in a tick.
The last of them is a verdict, from `Farewell::tell` under `Termination::tick`. `051b1842` fails at the same moment.

**How to go on.** Nothing caps what a farewell sends in a tick. It tells each awaited machine in each tick, and its whole audience at each better verdict. We did not count which of these sent most.

## `simulator worlds --seed 2886129084`

**Seen.** All paths lose 1% of their packets. Then every packet is delayed by up to 400 ms at random, and 1.6 s later machine 4 names itself for a loss of 16% against 2.3%. `051b1842` passes this seed. We did not bisect.

**Cause, from reading.** `Paths::receive` counts a gap as missed, and ignores the overtaken datagram when it comes. So reordering looks like loss.
A naming needs loss in six of nine periods, and the delay covered at most three. The steady 1% must have supplied the others.

**How to go on.** An overtaken datagram should take back its miss. The count also travels to the sender, which takes it to only grow, so both ends must change.

`test_seeds_of_known_issues` replayed both seeds, which now pass.
