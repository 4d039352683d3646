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

**Small private mappings** were at first taken for a program's data, and left out. They now count too. `/proc/PID/pagemap` says whether their pages are there, which needs no thread, and a page of which the rank has its own copy is not asked about again.

**Every other wait for a disk** cannot be foreseen: swap, a checkpoint's copy, a page evicted between the two calls, a region attached a moment ago, or an `mmap` of the rank's during a stall. So the liveness thread asks `/proc` why the engine is stuck.
If a thread sleeps on a disk, the engine tells every machine so, every 0.4 s, and their time to expulsion begins anew. It does that for at most `--hold-limit`, or one dead disk would hold the job for ever.

The machine is unreachable meanwhile, and that is meant. Its engine serves nobody, and only that state frees its ranks' locks elsewhere and fails calls within 5 s. With heartbeats its streams would stall for 8 s, and then one end would be expelled.

**What remains.** The liveness thread can itself be swapped out. Swap was not tried, since no test may turn it on.

**Cost.** Single words put to a cached, shared file between two stand-in machines: 9,000 to 9,900 a second, from 352,000 to 391,000 (three runs each, on 4 cores of a busy host). Each fragment of up to 64 KiB pays this once. Other windows pay one reading of `/proc` when they are made.

**Tests.** `cases/local/stalled_file` and `cold_file`, and `operations_on_a_file_keep_their_order` in `tests/create`. `remains/private_mapping`, and `local/stalled_save` for a checkpoint.
