# Binding ranks when there are cores to spare

Ranks were bound only if they filled the host. The engine's workers follow their ranks' cores, so the
aim was to bind always, without hurting threaded ranks or a second job on the host.

One core for each rank would do both kinds of harm, and was not built. The first design cut the cores
into contiguous shares, whose sizes differed by at most one.

The test is a loop of about 30 µs of arithmetic and an allreduce, in steps a second, on 16 otherwise
idle cores of a 32-core AMD EPYC virtual machine. Three runs each, alternating with `--bind-to none`.

| Ranks | Unbound | Contiguous shares | Equal shares, the rest common to all |
|---|---|---|---|
| 12 | 30,400 to 34,000 | 32,700 to 33,300 | 31,300 to 34,000 |
| 15, on 3 stand-ins | 10,100 to 11,300 | 9,700 to 10,900 | 10,600 to 11,600 |
| 4, of 4 threads | 18,300 to 26,700 | 25,900 to 27,200 | the same binding: 13,600 once, then 26,800 |
| Two jobs, 8 and 8 | 22,300 to 34,300 | 30,000 to 33,100 | the same binding: 28,400 to 33,500 |
| Two jobs, 10 and 6 | 19,500 to 35,700 | **9,500 to 25,700** | **17,300** to 36,300 |

I had expected any disjoint shares to be harmless. With unequal ones, a rank of the second job can find
all its cores taken by ranks that have no other. The third column always allows every rank a core
of its own, but the kernel finds that arrangement only sometimes, since it takes a chain of moves.

**Chosen:** equal shares with the rest in common, if that rest is at most an eighth of the cores, as for 127 ranks on
128. Otherwise ranks stay unbound, which was level for one job. Two jobs such as 15 and 1 can still collide.
