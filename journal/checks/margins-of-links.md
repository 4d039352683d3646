# Failures by chance: the margins of links, machines and health

A model read the tests of `health`, `engine`, `news` and `scenarios`, the drivers of `audit`, and the scripts of `network`, `links` and `machines`. It ran them at `6eb4c961`, with up to about 17 sharing four cores.
No test was changed. *Jitter* is as in [the earlier hunt](chance-core-and-network.md).

| Tests | Jitter | Runs | Not as expected |
|---|--:|--:|--:|
| `health`, `engine`, `news`, `scenarios` and `audit` | 40 ms | 168 | 1 |
| The same without `health`, sanitized | | 157 | 0 |
| `DataPathTest` and `MembershipTest`, sanitized | | 20 each | 0 |
| 74 scripts of `network`, `links` and `machines`, six times | 30 or 80 ms | 444 | 0 |
| `large_rack` | 40 ms in half | 24 | 0 |
| `full_pair`, `no_witness-large`, `sick_holder-late-roomy` and `bad_uplink-tcp-full` | 40 ms in half | 12 each | 0 |

The one was `test_other_work_a_quota_and_stops`. Its machine stayed named for other work while other tests ran on its core. In CI it has whole cores.
`funnel`, `mass_silence`, `lost_refuge` and `smaller_round` were not run, since each keeps several cores busy.

## How far each is from its limit

A few hundred runs cannot show a rate of one in thousands, so we measured what each test bounds.

| Test | Runs | Measured | It would turn at |
|---|--:|---|---|
| `network/sick_host-lossy`, three forms | 172 | At most 31 s | 50 s |
| `links/no_witness-lossy` | 162 | At most 38 s | 60 s |
| `links/no_witness-late` | 36 | At most 34 s | 60 s |
| `links/sick_holder-lossy` | 99 | At most 31 s | 60 s |
| `links/lossy_pair` | 37 | At most 27 s | 60 s |
| `links/full_blamed-lossy` | 36 | At most 30 s | 80 s |
| `test_thin_late_and_lossy_links` | 12 | Named within 7.0 s | 10 s |
| `test_epochs_at_a_lossy_machine_stop_waiting_for_tcp`, sanitized | 10 | At least 1,341 epochs | 300 |
| An engine's growth over 600 deaths | 12 | 640 to 800 KiB | 1,260 KiB, and 32 for the expected failure |
| A join's bytes after four times the deaths, an expected failure | 6 | 2.7 to 2.9 times as many | 1.25 |
| `links/full_pair`, an expected failure | 8 | Always 27 s | 15 s |
| `links/large_rack`, an expected failure | 8 | The healthy host goes even with `--expel-after 10`, which leaves the trials 2 s | The case gives them 12 s |

## What remains

- `test_thin_late_and_lossy_links` can meet [the late naming](../bugs/late_naming.md) of a loss of 20%, which the simulator shows in about one run of 2,000.
- The ranks of `links/roles.c` stop at their first error. If a lossy host recovered in the 2 s before its expulsion, nothing more would be sent and it would stay. No log of the runs above shows such a return.

## A stay after the end

In `files/cut_sharer`, and in `network/udp_pairs` under jitter, hosts can stay after the job's end. By reading, each has the verdict, and waits for a neighbour that it could not hear and that has left or stays too.
It cannot tell that from one that missed the verdict, so it [stays](../../docs/internals/membership.md#leaving) for `--expel-after`. Neither case's result depends on it, and nothing was changed.
