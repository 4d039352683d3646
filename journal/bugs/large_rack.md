# A rack that holds most of a panel still gets a healthy host expelled

**Found by** a tester (a model), from reading [the panel](bad_uplink.md). It is open.

**How it shows.** Five of 11 hosts are behind an uplink that blocks TCP. The host that one of them writes to is expelled, and the rack stays: 12 of 12 runs. With four in the rack, the writer goes.
By arithmetic, a third of the hosts is enough if the host list takes the racks in turn, as with 27 hosts in three racks.

**Cause.** A panel is a sample of nine. If five of them are in the rack, both ends earn the best grade, and the later host goes.

**What we tried.** We counted the jobs of 9 to 299 hosts, in 3 to 12 racks taken in turn, where some panel lies mostly in one rack. There are 419. Three other ways to space the seats left 158, 183 and 557.
Each also let a smaller run of neighbouring hosts fill a panel: 39 to 41% of the job, in place of 44%. That is the usual order, so we kept the spacing.

**What a fix would take.** Trials with every machine, or seats by named failure domains. Neither was tried.

**Test.** `links/large_rack` is expected to fail.
