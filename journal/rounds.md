# Running a crowded core in rounds

## Questions for real machines

Each was written down before its cluster was started. One pod of 16 machines with two cores answers them, since the groups of a pod use no other.

1. **What do one wake-up for each step, late unlocks and rounds gain, each by itself, and how long should a round be?** Loopback cannot say: there a packet costs a twentieth of what it does in a tunnel.
2. **The same again without the costs that the first profile showed. What would it be worth to take two steps while a tile is in the cache? What does compression gain, and what rate does a link measure there?**
3. **What does each change gain, in three turns with the bound and the release? Do saves suffer in rounds? Do rounds pay with four ranks to a core?**
