# Every family of calls, before shared-memory collectives and workers

The state that [boards-and-shelves.md](boards-and-shelves.md) started from, as `bench/calls/compare.py --layouts 4/1 8/2 --seconds 0.03` printed it.

## Method

A call is repeated back to back, and rooted ones take each rank as the root in turn. A figure is the
time of one call at the slowest rank, in the fastest of ten batches in each of three runs. The
Fortran rows time one batch of at least 50 ms in each run. Both runtimes get the same 8 cores, and
Tidelock's engines run on them too. MPICH 5.0.2 has each rank pinned, uses shared memory within a
machine, and between machines the faster of its two TCP transports.

The size is that of the vector, or of each rank's block in gathers, scatters, all-to-alls and
`reduce_scatter`. Messages and one-sided calls go between the first and last ranks. `_x16` is a burst
of 16 messages each way.

## Figures

Microseconds, on a shared 32-core AMD EPYC virtual machine at a load average of 13 to 21, at commit c224cbd.
A layout is ranks/machines.

Tidelock is furthest behind in three places:

- One-sided calls within a machine that are not a short lock epoch (fence, post/start, requests, flushes, and anything
  over 160 KiB) are 3 to 15 times slower. The engine applies them, because only it can fence them; MPICH copies in place.
- Barrier and small allreduce across machines take nearly twice as long. Each step passes through two engines, which here have no core of their own.
- Large all-to-alls and gathers across machines are up to 3.7 times slower, since one engine thread carries a machine's bytes.

| Call/bytes | 4/1 Tidelock | 4/1 MPICH | 8/2 Tidelock | 8/2 MPICH |
|---|--:|--:|--:|--:|
| barrier/0 | 1.39 | 1.19 | 21.3 | 11.3 |
| bcast/8 | 0.822 | 1.52 | 7.97 | 9.94 |
| reduce/8 | 0.713 | 1.84 | 6.18 | 9.32 |
| allreduce/8 | 1.53 | 0.863 | 20.9 | 11.6 |
| iallreduce/8 | 1.61 | 4.46 | 20.9 | 16 |
| allreduce_init/8 | 1.63 | 3.91 | 20.1 | 15 |
| scan/8 | 1.67 | 3.44 | 18.3 | 27.5 |
| bcast/16384 | 16.6 | 14.6 | 39.9 | 36 |
| reduce/16384 | 10.2 | 19.4 | 53.4 | 60.8 |
| allreduce/16384 | 36.4 | 15.3 | 67.8 | 61.2 |
| iallreduce/16384 | 36.7 | 30.4 | 69.5 | 63.9 |
| allreduce_init/16384 | 36.5 | 29.8 | 69.8 | 63.3 |
| scan/16384 | 35.8 | 37.2 | 45.8 | 96.4 |
| bcast/1048576 | 668 | 655 | 1,470 | 974 |
| reduce/1048576 | 330 | 1,170 | 1,260 | 2,610 |
| allreduce/1048576 | 406 | 978 | 1,260 | 1,760 |
| iallreduce/1048576 | 387 | 965 | 1,230 | 1,290 |
| allreduce_init/1048576 | 396 | 821 | 1,260 | 1,290 |
| scan/1048576 | 1,790 | 2,820 | 2,810 | 7,210 |
| gather/8 | 0.701 | 3.02 | 5.3 | 17.5 |
| gatherv/8 | 0.688 | 1.69 | 7.73 | 6.34 |
| scatter/8 | 0.93 | 2.12 | 7.52 | 11.8 |
| allgather/8 | 1.6 | 3.42 | 19.9 | 12.9 |
| alltoall/8 | 1.49 | 5.31 | 33.2 | 39.7 |
| reduce_scatter/8 | 2.08 | 3.56 | 24 | 14.7 |
| neighbor_alltoall/8 | 1.04 | 3.92 | 18 | 13.1 |
| gather/131072 | 39.9 | 117 | 274 | 289 |
| gatherv/131072 | 39.8 | 33.4 | 305 | 83.2 |
| scatter/131072 | 33.6 | 237 | 255 | 396 |
| allgather/131072 | 167 | 279 | 1,290 | 824 |
| alltoall/131072 | 74 | 61.9 | 1,870 | 514 |
| reduce_scatter/131072 | 81.2 | 55.7 | 1,090 | 631 |
| neighbor_alltoall/131072 | 53.6 | 30.7 | 206 | 126 |
| comm_split/0 | 2.06 | 14.8 | 41.8 | 54.1 |
| round_trip/8 | 1 | 2.48 | 21 | 16.8 |
| round_trip/16384 | 18.7 | 23.2 | 51.7 | 39.1 |
| round_trip/1048576 | 908 | 647 | 1,110 | 856 |
| isend_x16/8 | 9.22 | 15.9 | 30.1 | 109 |
| send_init_x16/8 | 5.2 | 15.6 | 25.1 | 112 |
| isend_x16/131072 | 466 | 226 | 1,740 | 1,530 |
| send_init_x16/131072 | 295 | 235 | 1,960 | 1,580 |
| type_vector/512 | 0.236 | 0.169 | 0.247 | 0.158 |
| pack_vector/512 | 0.051 | 0.11 | 0.054 | 0.115 |
| round_trip_vector/512 | 2.29 | 4.02 | 24.7 | 19 |
| type_vector/1048576 | 0.232 | 0.17 | 0.261 | 0.157 |
| pack_vector/1048576 | 59.5 | 61.1 | 62.4 | 62.9 |
| round_trip_vector/1048576 | 1,010 | 5,960 | 1,140 | 1,340 |
| win_allocate_free/4096 | 49.1 | 120 | 222 | 207 |
| put_fence/8 | 4.53 | 1.43 | 49.8 | 18.8 |
| put_post_start/8 | 2.99 | 1.02 | 54.6 | 25.9 |
| rget_wait/8 | 0.643 | 0.05 | 15.4 | 16.1 |
| raccumulate_flush/8 | 0.999 | 0.065 | 30.7 | 17.5 |
| dynamic_lock_put/8 | 2.47 | 3.18 | 18.9 | 40.2 |
| put_fence/1048576 | 273 | 26.2 | 819 | 365 |
| put_post_start/1048576 | 371 | 25.6 | 561 | 665 |
| rget_wait/1048576 | 166 | 23.7 | 553 | 378 |
| raccumulate_flush/1048576 | 130 | 27.2 | 515 | 385 |
| dynamic_lock_put/1048576 | 137 | 326 | 531 | 396 |
| shared_store_sync/8 | 1.66 | 1.19 | 12.6 | 1.23 |
| fortran_comm_rank/0 | 0.0093 | 0.0099 | 0.0098 | 0.0101 |
| fortran_allreduce/8 | 1.73 | 0.862 | 21.1 | 12.6 |
| fortran_allreduce/1048576 | 487 | 975 | 1,200 | 2,320 |
| fortran_round_trip/8 | 0.444 | 2.8 | 19.9 | 17.5 |
| fortran_round_trip/1048576 | 246 | 953 | 1,120 | 1,170 |
| fortran_lock_get/8 | 0.112 | 3.47 | 13.8 | 48.2 |
| fortran_lock_get/1048576 | 553 | 598 | 585 | 407 |
