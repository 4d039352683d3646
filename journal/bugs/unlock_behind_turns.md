# An unlock during a nonblocking collective write slows all its ranks

**Found by** a tester (a model). It is open.

**How it shows.** The ranks write interleaved columns with one `MPI_File_iwrite_at_all` under shared locks, and every eighth unlocks before its wait. With 64 ranks on four cores that took 7.6 s, and 0.4 s if all waited first. 16 ranks showed nothing.

**Cause,** by reading. Each rank needs a turn of its own, of several meetings. One that unlocks waits in a `Guard` for the same bytes, and reads its input only between naps of up to 50 ms. Every meeting waits for those naps.

**Fix.** None was tried. A nap could end when input comes. But such waits count their time in naps, so that the rank's own pause is no part of them, and their 3 s bound would need another clock.

**Tests.** None. It shows only as a ratio of times on crowded cores, which could pass by chance.
