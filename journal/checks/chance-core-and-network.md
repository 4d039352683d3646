# Failures by chance: the core and the network

A model read the tests of these folders that had changed since `b96f799d`, except Fortran's, and ran them all. Up to 32 tests shared six cores, in shuffled order.
*Jitter* is a preloaded library that holds up half of all threads at system calls, each time for up to the given length.

| Tests | Jitter | Runs | Failed |
|---|--:|--:|--:|
| `contract`, `scenarios`, `engine`, `health`, `collectives`, `messaging`, `create`, `files`, `memory`, `objects` and `fortran`, sanitized | | 1,222 | 1 |
| Cases of `network` and `links`, 3 times | 40 ms | 198 | 7 |
| Cases of `epochs`, `reports`, `recovery`, `messages`, `collectives`, `files`, `python`, `windows` and `fortran`, twice | 40 ms | 1,092 | 8 |
| Cases of full, late and lossy links, 9 times | | 306 | 0 |
| Expected failures, `false_loss` and `crash_behind_cut`, 12 times | 60 ms | 300 | 0 |
| Tests of `contract`, `files`, `messaging` and `create` that take whole cores, three at a time | 200 ms | 686 | 0 |
| Small cases that sleep or are new, three at a time | 250 ms | 140 | 0 |
| Small expected failures, twice, three at a time | 500 ms | 28 | 1 |

## Tests that were wrong

| Test | Seen | Cause | Change |
|---|---|---|---|
| `network/firewall_restart` | 2 of 3 | The flush and the crash ran on two clocks. A flush 1 s late came after the first keepalive, and left too little of the 6 s that the case means to give. With the flush 1.7 s late it failed 3 of 3 | The crash comes 6 s after the flush has ended. With a late flush it held 6 of 6 |
| `epochs/told_in_epoch-near-all-store` | Held, though it should fail: 1 of 2 at 500 ms, 0 of 14 at up to 60 ms | By reading, it fails only if the put leaves within 50 ms and arrives within its lease. No event can ensure that | It is marked `sometimes`. It shows a limit, so no fix is awaited |
| `epochs/in_a_row-stop` | Held, though it should fail: 1 of 2 | Not traced. Its waiters take their order from sleeps | [The bug](../bugs/waits_in_a_row.md) is fixed. It takes 3.7 to 3.8 s of its 6.2 |
| Any test's clean-up | 25, beside the table's | The harness read every process's name as UTF-8, and one on the host was not | It reads bytes |
| `network/false_loss` | [Once, earlier](stalled-rehearsal.md); 0 of 15 here | A job of 5.3 s had 9 s | It has 60 s. Every job must now finish, where one of four was enough |
| `network/crash_behind_cut`, `crash_in_cut` | The first once, earlier; 0 of 15 here | By reading, `ip link` ended the cut, and waits for the kernel's one lock on all network devices | A filter in the bridge makes and ends the cut |
| `network/cut_pair` | By reading | It would hold, though it should fail, if the cut came 1.7 s late, after the last epoch | The epochs go on for as long as the cut |
| `python/python_freed_window` | By reading | The first read had to come within 0.3 s | The owner waits for it |

## Put down to the overload

None of these was traced or changed.

| Test | Seen | How |
|---|---|---|
| `network/mass_silence`, `network/funnel`, `windows/manywin`, `recovery/revokes` | 3 of 3, 1 of 3, 4 of 4, 1 of 2 | Each keeps several cores busy, and ran past 75 s |
| `epochs/pscw_pipeline`, `epochs/scatter_stall-65536-single` | 1 of 2 each | They time a cost, and have whole cores in CI |
| `test_other_work_a_quota_and_stops` | 1 of 1 | The machine with other work was not named. All had other work |
| `network/ipv6-both` | 1 of 3 | Its job's 30 s ran out before the script struck. Three other cases that make hosts lost 12 to 23 s at that time |

## Margins that remain

- `epochs/hot_overlap` needs five rounds of each rank in one second, and `python_extension` must end within 1.5 s.
- The cases of lossy links draw their losses afresh, and `messages/chatter` its victims. Each of the former held 12 times of 12, which cannot show a rate of 1 in 100.
- `test_costs_at_four_times_the_ranks` allows `sparse` to grow by 216 bytes. Nine runs lay within 48.

A search of `simulator`, `fuzz` and `unit` for clocks and sources of randomness found none that decides a result. The fuzzers have a fixed seed and count.
