# One window on a slow file got a healthy machine expelled

**Found by** a tester of one machine's memory (a model).

**How it showed.** One put to a window on a frozen file system made every window of its machine unreachable, and after 30 s they were lost. With no fault at all, one strided accumulate on a file that was not in memory did the first of these.

**Cause.** A worker slept in the rank's page fault, inside `process_vm_writev`, and a stuck worker stops the heartbeats.

**Fix.** The engine reads from `/proc` which of a window's pages lie in files. An operation on such pages is held back, like one that waits for its link, until a thread of that window's own has faulted them in.
That thread changes no byte: it makes the same system call with no local buffer, and the kernel pins the pages before it finds that out. So it needs no fence, and a free, a reclaim or a revocation never waits for it.

| Not built | Why |
|---|---|
| Let the thread apply the operation | A write could then land after its epoch was reclaimed or its window freed, unless all of those waited for the disk |
| The same, and unmap its source to cancel it | Nobody would know how much had been written, so the report could not be exact |
| Keep the heartbeats going | Every window behind that worker would still hang, and its links would be blamed |
| Refuse such windows | They are legal, and work |

I guessed that the thread was slow for sharing its worker's core. With all cores it was slower (2,600 puts a second against 3,900), because waking an idle virtual core takes longer. The worker now yields to it, and does not sleep.

**What remains.** A worker can still sleep on a disk in these cases, of which only the private mapping has been reproduced:
the page is cleaned or evicted between the two calls, which takes a stall that begins under load; the page is in swap, or in a private mapping under 16 MiB; a checkpoint copies the window;
a region was attached in the last moments; or the rank calls `mmap` during the stall, which blocks its other windows of this kind.

**Cost.** Single words put to a cached, shared file between two stand-in machines: 9,000 to 9,900 a second, from 352,000 to 391,000 (three runs each, on 4 cores of a busy host). Each fragment of up to 64 KiB pays this once. Other windows pay one reading of `/proc` when they are made.

**Tests.** `cases/local/stalled_file` and `cold_file`, and `operations_on_a_file_keep_their_order` in `tests/create`. `remains/private_mapping` shows a healthy machine expelled for one slow read under a small private mapping, and is expected to fail.
