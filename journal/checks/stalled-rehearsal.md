# Two network cases failed in one stall of the host

A run of CI at `3ead7dbc`, on 24 of 32 cores, failed `network/false_loss` and `network/crash_behind_cut`, and nothing else. Other work had overloaded the remaining cores, and some of it made network namespaces.

Both failed within the same 18 s. In that time the kernel logged about 3 changes of network devices a second, against some 50 before and after, and a dozen other tests each took about 10 s longer than usual.
One case's jobs did not finish within their 9 s. In the other, a cut that should last 6 s outlasted `--expel-after`.

I take the cause to be the kernel's lock on network devices, held up by a process on the overloaded cores. I did not reproduce that. Both cases were [restaged later](chance-core-and-network.md).
The harness reported no stall, since it watches only whether the test's own cores run.
