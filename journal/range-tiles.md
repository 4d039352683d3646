# Ranges in batches and tiles, and the server's jobs in slices

This replaces the folding of `04-ranges.md`. The log stays.

**Problem.** Four ordinary loads stalled an engine until its machine was called unreachable.

| Load | Cause |
|---|---|
| 32 ranks add into 65,536 scattered words | Each fold visited every holder's tree, to flag rewrites |
| One 8-byte report is open while others write columns | Each column became a tree node for each block, and a reader waited for an empty log, which never came |
| A dead holder put every other word of 256 MiB | 16 million nodes of 80 bytes, and a 400 MB answer in one piece |
| A rank with 1,500 windows dies | Each of its targets scanned all epochs |

## Options

Only the last was built. The others fell to arithmetic.

| Option | Why not, or why |
|---|---|
| A bitmap for each holder | 500 holders with one column each touch every page of 500 bitmaps |
| Keep only the log, drop exact repeats, and sweep it at a question | Puts of random lengths never repeat, so memory grows for as long as a report is open |
| Send the log to the asker | The same growth, now on the wire |
| **The log, and behind it a short log for each 16 KiB tile** | Chosen |

Three ideas carry it.

1. **A write names its batch,** which is one holder's writes between two flushes. Saving frees the id, and reclaiming gives it a report. Neither visits a write.
2. **A tile keeps marks in time order,** as strided runs of 16 bytes. Who rewrote whom follows from the order, so a write visits no other holder. When a tile's marks have
   doubled, one backward pass with 2 KiB bitmaps restates them. That is the only per-element work, and its size does not depend on the window's.
3. **A reader has a horizon,** the end of the log when it asked. Its answer is packed into strided runs, and the library unpacks them only into the caller's arrays.

## What went wrong on the way

- Dropping a repeated column could drop the only rewrite before a reader's horizon. Entries before a horizon now stay.
- With every other word of the window in an open report, scattered saved writes broke its marks into ever smaller pieces: 255 MiB and up to 570 ns a write. A tile now notes
  such writes in one bitmap: 35 MiB, and about 220 ns. Prefetching 16 entries ahead made that 120. It first gained nothing, because GCC had deleted the call.
- My first benchmark showed columns at 0.98 of their rate under that report, and scattered words at 0.03. Both were wrong. The columns had not yet filled the log, and the words paid
  their debt of seconds, as the first reader would have. With a report open the log now holds at most two million blocks, and the benchmark fills it first.

## Slices

Protocol code reads no clock, so each step has an estimated cost, and a server spends about 0.5 ms between two calls of `work()`. Only that call refills the allowance. If each call
had its own, a turn with a thousand calls would again be unbounded. A lost origin's epochs are marked at once, which fences them, and ended later. Their targets grant and answer nothing
until then, so nobody sees the delay.

An unlock needs no report if its epoch arrived whole. That was judged by equal clock readings. Now the host numbers its deliveries, and the epoch is whole if none came after its first write was applied.

A holder that finalized and was killed during a revocation kept its lock for ever: its engine left the answer to a notice of failure, which a finalized rank does not get. It now always answers.

## Figures

16 cores of a shared 32-core virtual machine, one run each. The old code failed all four at the usual size.

| | Usual | Larger |
|---|---|---|
| Scattered adds by 32 ranks | 65,536 words each: 0.74 s | 16 times as many: 10.3 s |
| The ledger alone, with those adds | 77 ns each, 5 MiB | 10 times as many: 94 ns, 127 MiB |
| Columns a second, before and after an 8-byte report | 30,000 blocks: 28,794 and 30,270, engine 9 MiB | 300,000: 1,128 and 1,344, engine 28 MiB |
| Counting a report of every other word | 256 MiB: under 5 ms, 6 MiB beside the window | 2,560 MiB: 40 ms, 18 MiB |
| The longest flush after a death | 1,500 windows: 40 ms | 15,000: 20 ms |

`bench/reports` gives writers' rates as a share of that with no report. Four writers, medians of five rounds.

| Each epoch | Other machines: one word open | Half of all open | Same machine: one word open | Half of all open |
|---|--:|--:|--:|--:|
| One word | 0.88 | 1.03 | 0.89 | 0.74 |
| A row of 16 KiB | 1.22 | 0.95 | 1.05 | 0.74 |
| One of 8 columns | 1.05 | 1.21 | 0.99 | 1.02 |
| Any column | 0.95 | 0.33 | 1.24 | 0.43 |
| 1,024 scattered words | 0.90 | 0.53 | 0.86 | 0.66 |

The host was busy, and the values over 1 show the noise.

**Left.** Under a report that covers half the window, new columns and scattered words lose up to two thirds, and writers on the same machine a quarter. Each block must set a bit in 32 MiB of bitmaps, which is a cache miss beside the one for the
data. Until a report is read, the sizes in `tidelock status` count a byte as often as it was written, unless the report is small.

## Local writers under a small report

A gate kept every saved write while any report was open, so each 2,048 writes cost a visit by the engine, and a fold. It now publishes the interval that holds the reports' bytes, and keeps only writes that touch it.
While the engine knows of a live holder's unsaved bytes, the interval is the whole window. Widening it by those writes would never narrow it again.

| Share of the rate with no report; one writer, Zen 3 | One word open: before | Now | Half of all words: before | Now |
|---|--:|--:|--:|--:|
| One word | 0.93 | 1.05 | 0.53 | 0.51 |
| A row | 0.98 | 1.08 | 0.63 | 0.61 |
| One of 8 columns; any column | 1.02; 1.01 | 1.06; 1.02 | 1.03; 0.94 | 1.11; 0.93 |
| 1,024 scattered words | 0.52 | 1.08 | 0.37 | 0.36 |

Under the large report every write may really rewrite something. In a profile, 85% of the ledger's recording time is two misses for each write: the tile, and the page walk to its bitmap. The worker pays them on the writer's core.
A report with few bytes far apart also has a wide interval, and costs what it did.
