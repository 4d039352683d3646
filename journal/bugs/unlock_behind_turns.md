# An unlock during a nonblocking collective write slows all its ranks

**Found by** a tester (a model).

**How it shows.** The ranks write interleaved columns with one `MPI_File_iwrite_at_all` under shared locks, and every eighth unlocks before its wait. With 64 ranks on four cores that took 7.6 s, and 0.4 s if all waited first. 16 ranks showed nothing.

**Cause,** by reading. Each rank needs a turn of its own, of several meetings. One that unlocks waits in a `Guard` for the same bytes, and reads its input only between naps of up to 50 ms. Every meeting waits for those naps.

**Fix.** While a nonblocking collective is under way, a nap is cut into pieces of 0.2 ms, with a look at the input between them. It still counts as one nap, so the rank's own pause is no part of the 3 s bound, and the file's lock is tried no more often.
To end a nap when input comes would have needed another clock for that bound.

**Cost.** Such a waiter wakes up to 5,000 times a second. The tester's write on 64 ranks and four busy cores took 1.5 to 3.3 s before and 0.07 s after, in three runs each. Part of that is the work of [a second fix](unlock_behind_parked.md), which was timed with it.

**Test.** `files/unlock_naps` watches the lengths of the naps, since a ratio of times could pass by chance.
