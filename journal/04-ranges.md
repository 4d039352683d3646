# Exact ranges, paid for only at a reclaim

**Problem.** A report must list exactly the bytes that a holder wrote and never saved, with no gap of a strided type, and flag those that another
operation has written since. Almost no epoch is ever reclaimed, so the cost must not fall on every write. Memory must level off in an epoch of millions of puts.

| Option | Why not, or why |
|---|---|
| An interval map for each holder, updated by each write | A tree operation for each block: 3,840 for one 30 KiB column. With 500 `lock_all` holders each write would also have to visit 500 maps to flag rewrites |
| A bitmap for each holder | 32 MiB for each holder of a 256 MiB window |
| **One append-only log for each target, of strided runs, folded into maps only when needed** | Chosen |

A write appends 48 bytes, or extends the last entry. A sole holder's confirmed flush, or the last holder's unlock, drops the log unread. Folding replays the log in order,
puts unconfirmed entries into their holder's map, and builds one "last writer" map, from which all rewrites follow. In a profile of 8-byte puts the append was 0.44% of samples. The other two options were not built.

My first draft folded the whole log at a fixed number of entries. An entry can be 8,192 blocks, so one fold could have held the engine for many seconds and made it look dead.
A long log now first drops repeated strided runs, and then folds at most 32,768 blocks at a time.

The reclaim itself still folded everything at once. I wrote that down as a limit, and then measured it: a holder killed after an unflushed put of 16 million separate words (every other word of 256 MB)
stopped its target's engine for over 3 s, and the live machine was declared unreachable. A report is now filed at once, and remembers which log entries are its own. The log is folded in slices,
and only a rank that asks for the ranges waits for them. The lock then passed on in 0.05 s, and the 16 million ranges took 7 s, on a loaded host.

A cleared log at first kept its memory. In the soak the engines grew in steps, by up to 1.6 MiB in 20 minutes, and I could only guess at the cause. The heap of a running engine showed it:
blocks of 786,432 bytes, which is a full log of 16,384 entries, one for each target that a fault had once kept busy. That is bounded, but by 768 KiB times the targets of a machine.
Freeing the log at every clear would make a program with long epochs allocate it anew each time. So it is freed only when an epoch ends that used less than a sixteenth of it.

**Left.** The report still needs a tree node for each range, about 80 bytes, and its answer is sent in one piece.
