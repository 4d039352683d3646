# A machine that slept through a cut-off waited again

Seed 1583001421 had four machines and no error handler on a window, so calls wait for a silent machine until it is cut off. Two machines lost power, and a third was then paused for 29 s.
The fourth cut the two off after `--expel-after`. The third woke, and began to wait out the rest of its own 30 s, because time for which an engine is stopped is not held against others.

A paused machine already took the word of one that had cut *it* off. This one had returned just in time to be spared, and so was told nothing.

A resigned machine now answers each heartbeat with the set that it has cut off. The receiver believes that only of a machine whose silence, with the receiver's own sleeps added, has lasted `--expel-after`.
It also listens for 3.6 s first, since it may form a majority with machines that have returned.

| Option | Why not |
|---|---|
| Count the sleep towards each silence, with no witness | The silent machine may have been heard during the sleep, and would be cut off early |
| Flood the cut-offs as news | News lasts. A minority's word would reach the majority, and make a later, brief loss of that majority final |
| Excuse the wait in the simulator | The manual does say that a machine's own pause adds to its waits. But the job already knew the outcome |

None of these was built. `SleeperTest`, in `unit/membership_test.cpp`, has the story and the return of the majority.
