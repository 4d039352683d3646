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

**Cost.** These are thousands of rounds a second in `epochs/hot_overlap` with `neighbour`: the range of three runs of 1 s, on eight cores of a host whose load was 70. Local ranks lose their gates, and that is nearly all of the first difference.

| Lock | All ranks, before | After | The slowest rank, before | After |
|---|--:|--:|--:|--:|
| `MPI_Win_lock_all` | 3,002 to 4,106 | 68 to 70 | 0.9 to 1.5 | 3.5 to 4.2 |
| Shared | 2,173 to 3,398 | 19 to 41 | 2.1 to 3.8 | 2.1 to 4.2 |
| Exclusive | 1,717 to 2,192 | 20 to 28 | 0.7 to 1.4 | 1.9 to 2.0 |

## The maker of an alias waits

At first the writer looked for new aliases before each write. Reading showed two holes in that, and both were then staged.

| Hole | Test | Lost before the fix |
|---|---|---|
| An alias is made, locked and written while an engine's thread stands between its check and the write | `epochs/alias_in_write`, which holds up that system call | 4 runs of 6 |
| A region is mapped, attached, stored to, detached and unmapped before any survey | `epochs/told_in_other_epoch` with `unmapped` and `unmapped_first` | 2 of 2 |

The first form of `alias_in_write` never lost the store: on two cores, one thread of the engine served both ranks. Its preloaded library now claims more cores.

| Option | Verdict |
|---|---|
| Take every detached region for an alias of everything | Not built. It leaves the first hole, and costs each put a round trip while any rank attaches |
| One mutex round each check and write | Not built. An attachment does not go through the engine, so it could not take that |
| Every attachment waits for the engine | Not built. All programs with dynamic windows would pay for a reading of `/proc` each time |
| **It waits once another machine has written to shared memory here** | Chosen. A call that makes an alias then takes each server's mutex in turn, so it follows any write that is under way |

What came and went before that first write is unknown, so its round counts all shared memory as used just then. The counts of changes, which every far write summed, are gone. That first round is now needed even if the machine has no alias yet.

Attachments of shared memory [now wait from the start of the job](bugs/attached_alias.md), and one that [comes back](bugs/reattached.md) is dated.

**Forcing the race.** `alias_in_write` often passed without its fix. The engine's control thread waits for the held server at its next tick, or at the news of the death, and then answers no neighbour.
So the preloaded library also stops the engine's clock, the origin stops its own engine before it dies, and there are two neighbours, of which at most one has the held thread.
With a build in which a new alias waits for no other server, both forms lost the store in 10 runs of 10.

**Cost.** After that first write, `MPI_Win_attach` took 118 µs, where it had taken 0.2 µs. Until then it still takes 0.2 µs. Each is the mean of 2,000 calls in one run, with four ranks on two cores.
