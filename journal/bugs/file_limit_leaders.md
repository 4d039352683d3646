# Under `ulimit -f`, only a shared window's leader reused its room

**Found by** a tester of the epochs (a model).

**How it showed.** With one shared window of a fifth of the limit at a time, the third failed with `MPI_ERR_NO_MEM` if each had another rank 0.

**Cause.** The [list of freed room](file_limit_reuse.md) is private to the rank that reserved it.

**Fix.** If rank 0 finds no room, the first of the window's ranks that has enough lends it, and gets it back. Borrowing before that was tried, and cut up room that larger windows needed.

**What remains.** Room that a process outside the window holds, or a dead one, is out of reach, and so is a stretch that two ranks hold in parts. A list in the machine's shared page would have to stay whole when a rank dies while changing it.

A tester (a model) showed that this takes only a plain ensemble: with 1 GiB, 30 of 40 members were done that each made and freed a window of 16 MiB. That is [fixed](#room-that-is-left-at-the-end).

**Cost.** Two more collectives, only where the call would have failed.

**Test.** `cases/epochs/file_limit_leaders`.

**An attempt that was undone.** `e7f40101` kept freed room in [one list for the machine](../paths/shared-freed-room.patch), which passed these cases. A tester (a model) then ran out of room with windows that took 16% of the limit, and no fault.
By reading, a rank that frees takes the neighbouring room out of the list while it merges, so another rank takes fresh room meanwhile. Rank 0 may also give room back after another rank's `MPI_Win_free` has returned.
A next attempt must keep room visible at every step. `windows/freed_room_race` guards against the first fault.

## Room that is left at the end

The private lists stay, so the ranks of one world use their room as before. `MPI_Finalize` moves a rank's list into the machine's page, where a later rank looks after its own list and before it takes fresh room.
A merge makes the longer neighbour grow in its place, so only the shorter one is out of sight for a moment.

That mends `windows/members_freed_windows`, and `LeftRoom`'s unit tests race four threads. Room is still lost if its rank dies or never frees the window, and is out of reach while its rank runs outside the new window (`windows/file_limit_leaders-outside`).

**Cost.** A look at 512 words for each shared or dynamic window. The room can now go to another member, so a forked child that writes to a window after its parent has freed it can hurt a stranger, under such a limit only.

**A second attempt that was undone.** With that list, every free left its room to the machine at once. `file_limit_leaders-outside` then held.
But four ranks that each kept making and freeing a window of their own, of 40, 80, 120 and 160 MiB under 1 GiB, ran out of room in round 99, where the private lists last for all 3,000. A small window takes a part of the room that a large one has just freed.
