# Both copies stayed in one rack after a brief shortage of memory

**Found by** a tester (a model), in the fix 5d7878cf. It was never released.

**How it showed.** A lost copy went to the saver's rack, since the other was short of memory for 3 s. It was still there 15 s later, and the loss of that rack lost the checkpoint.

**Cause.** For ten minutes [after running short](small_rack.md), a machine refused such a move unless its own copies had shrunk. It never saw that others had freed memory.

**Fix.** Before it refuses, it asks the system whether there is room for twice the copy, by the same test that its allocations use.

**Cost.** A few reads of `/proc` for each refused move. Spare blocks are judged by that test too, so near `ulimit -v` they are freed sooner.

**Test.** `checkpoints/passing_shortage`.
