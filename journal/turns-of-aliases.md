# Windows of two ranks over the same bytes take turns

A dead rank's delayed put could [replace a write made through another rank's window](bugs/told-through-another-window.md). Each rank has its own server under its own mutex, so the two windows had no common dates and no common order.

| Option | Verdict |
|---|---|
| Compare the bytes before and after the question to the origin | Not built. It misses a write of the same value, and the comparison is not atomic with the write |
| Common dates, under one mutex round each check and write | Not built. A rank that keeps locking its window would overtake the write for ever, and no server can keep another's locks out |
| One server for all such windows | Not built. A window becomes an alias late, and its epochs cannot move |
| **One turn for the machine's aliased windows** | Chosen. A window that gets the turn takes over [the dates of the others' uses](bugs/alias_convoy.md), and the old rule for released locks does the rest |

Nothing changes until another machine writes to shared memory, so programs on one machine keep their gates. That first write waits for a round of all servers, which closes the gates of the aliases.

**A wrong guess.** I took the engine to know of every alias once it exists. It reads a dynamic window's regions only when an operation comes, so a plain store under such a window's lock was still lost, in 2 runs of 2. The round now surveys the dynamic windows that have changed.

**What remains, by reading.** An alias is missed if it is made, locked and written while the engine's thread stands between its check and one write. So is a region that is mapped, attached, stored to, detached and unmapped with no operation in between. I found no way to stage the first, and did not stage the second.

**Cost.** These are thousands of rounds a second in `epochs/hot_overlap` with `neighbour`: the range of three runs of 1 s, on eight cores of a host whose load was 70. Local ranks lose their gates, and that is nearly all of the first difference.

| Lock | All ranks, before | After | The slowest rank, before | After |
|---|--:|--:|--:|--:|
| `MPI_Win_lock_all` | 3,002 to 4,106 | 68 to 70 | 0.9 to 1.5 | 3.5 to 4.2 |
| Shared | 2,173 to 3,398 | 19 to 41 | 2.1 to 3.8 | 2.1 to 4.2 |
| Exclusive | 1,717 to 2,192 | 20 to 28 | 0.7 to 1.4 | 1.9 to 2.0 |

A write from afar into shared memory also waits for a round whenever some rank of that machine has attached or detached a region since the last. With one attachment for each epoch, a tester (a model) measured such puts as 4 to 5 times slower.
