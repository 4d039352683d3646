# The engine keeps a digest of what a report calls safe

## The problem

A range with flags 0 may be rolled back. If the owner has stored there since, the rollback destroys saved data. The [first fix](bugs/store_after_report.md) had the owner copy those bytes at its lock and compare at its unlock. It watched one writer at two moments, and [each repair of it](bugs/store_in_long_report.md) left a hole: a store with no lock, under an older lock, after a detach, or beside an operation's write past 16 MiB.

## What was built

The engine digests the bytes when it files the report, and compares when somebody counts the reports. Locks no longer matter, and the library's 308 lines are gone.

The hard part is that operations rewrite some of those bytes, which must neither spoil the report nor hide a store beside them.

| Option | Verdict |
|---|---|
| A copy of the bytes | 256 MiB more for a report of 256 MiB, in the one process that must not run out of memory |
| A hash for each piece, checked before each operation there and made anew after it | The plan at first. A rollback puts range by range, so a report of 16 million words would hash each piece thousands of times (an estimate: not built) |
| The same, over the report's first ranges and with no record of what is rewritten | A store into bytes that are flagged as rewritten would spoil the report |
| A sum of each word times a weight for its place | Built. An operation subtracts the bytes that it replaces, so it costs only its own length. If a store had changed them, the difference stays in the sum |

The sum has 128 bits. With 64, flipping the signs of two doubles cancels whenever the weights are odd; `plain_store-mapped-signs` guards that. A library's hash cannot take bytes out again. The weights are fixed, since this guards against accidents only.

Pieces span at most 16 KiB, so that the work goes in slices. A piece gets a bitmap at its first partial rewrite, and goes once it is wholly rewritten. So in a halo exchange that ignores its reports, the digests last until the next step.

- **Gates.** A subtraction needs the old bytes, which a gate's log does not have. So the engine makes the writes between the first and the last watched byte.
- **Who waits for the digest.** Only locks whose holders can store, also on overlapping windows, and answers. Holding every grant would tie the 5 s bound to the report's size. The price is on the safe side: bytes that another holder rewrites while a long digest is being taken may stay watched, and a later store there spoils the report.
- **Many readers** share one comparison, provided that it began after each had asked.
- **Dynamic windows.** A piece lies in one region. It is passed over while that is detached, and compared again if it comes back. `MPI_Win_detach` has its region compared first, if the rank has ever locked its own part and a report is open.
- **Mapped files.** The digest waits for its pages, as an operation does.

## What it costs

One reading of 256 MiB takes 65 ms of a core, and 73 ms if every other word is reported (best of five, in one process). A loop that worked out each word's share of its block took 136 ms for the first. With that loop, and other tests on the same three cores, the epoch after a reclaim of 256 MiB took 0.2 to 0.75 s in six runs, where it had taken 4 to 14 ms. A bystander on another window waited at most 10 ms, and the engine's peak grew from 262 to 265 MiB (`bigreport`).

Writers to bytes that stay reported pay for the subtraction, and local ones for the engine. `bench/reports` with 256 MiB, three ranks on three cores of a busy host, one run each, gives their rate as a share of that with no report:

| Each epoch, with every other word reported | One machine, before | after | Three machines, before | after |
|---|---|---|---|---|
| One word | 0.48 | 0.10 | 1.10 | 0.93 |
| A row | 0.65 | 0.12 | 0.95 | 0.65 |
| One of 8 columns | 1.00 | 0.11 | 1.02 | 0.24 |
| Any column | 0.15 | 0.07 | 0.44 | 0.12 |
| 1,024 scattered words | 0.61 | 0.21 | 0.64 | 0.29 |

With one word reported, every share was between 0.92 and 1.19, before and after. The loss was accepted, since it ends with the repair.

## Four regressions, found by comparing with the release

| How it showed | Cause | Fix |
|---|---|---|
| 62 ranks queued to lock, count and go on beside a report of 256 MiB. The last waited 9 to 15 s, where it had waited 0.03 s | Each count began a comparison after its grant | A count that waits with its lock takes the first comparison to begin after it arrived, or after the owner's last unlock if that is later |
| With `--hold-limit 1` and 1 GiB, each repairer lost its lock during its count, again and again | The wait counted as idleness | It counts as a use while the server is working, but not while it waits for a disk |
| A rank that only logged reports got `MPI_ERR_RMA_CONFLICT` while the owner repaired by stores | Its count compared in mid-repair | It shares the comparison of the owner's count until the owner unlocks. Nobody else can roll back before that |
| A store was missed if half of the region had been attached again, or if the region was detached at the filing | A piece that could not be read was passed over, or never made | Such a piece spoils the report once any of it is attached |

Reusing any recent comparison would also help ranks whose `MPI_Win_lock` waits for the grant, as under `MPI_THREAD_MULTIPLE`. But it would miss a store with no lock that came before the count, so those ranks still pay for one each.
Dating a count by its lock has the same fault, since the rank can hear of such a store through a file between the two calls. That was built and undone. The last of 126 ranks in `cases/reports/slow_count-threads` waited 1.8 s. But a store between a rank's grant and its count was missed if the owner had counted meanwhile, and the range had flags 0.
A lazy lock in a process with one thread would mend only the test, and was not built.
Comparing in `MPIX_Win_reclaim_ranges` would make that call communicate.

## What no digest can see

A store of the value that is there leaves memory as it was. Only write protection would show it, and that makes system calls fail on those pages, such as a `read` into the window. So `cases/reports/store_after_report-same` stays expected to fail, and the manual has it as a limit. So is a store that comes before the digest with no lock to wait for it.

That is a proof about digests, and not about every runtime. Take two runs in which the owner stores a word's own value, once inside a range and once beside it on the same page. They make the same calls, and leave the same bytes and the same page tables. These ways round it were weighed, and two were built and undone:

| Way | Why not |
|---|---|
| The kernel's dirty bits, which fail no system call | They are the same in both runs. So a harmless store beside a range would spoil its report |
| Spoil a report whenever its owner has had the lock | Built. It mends `store_after_report-same`, and spoils true reports in 7 of the 25 other cases that were run, such as `watched_repair` and `store_in_long_report`. Their owners take the lock and leave the ranges alone |
| The processor's watchpoints | They tell the runs apart, but x86 has four, of 8 bytes each |
| Protect the pages, and step through each store | Built as a small program on x86. It tells them apart, at 25 µs for each store to the page. It missed a store of 16 bytes that began before the range, since a fault names one address. A `read` into bytes beside the range failed with `EFAULT` |

**Tests.** `unit/digest_test.cpp` checks 200 random histories against a model. `cases/reports/plain_store`, `store_in_long_report`, `slow_detach`, `slow_count`, `watched_repair`, `reused_region` and `busy_neighbours` run real processes. The simulator, whose ranks never store, requires that no report is ever spoiled.
