# Poor but allowed paths failed their trials

**Found by** a tester (a model) of `2fbccabf`, which had caused it. Beside a full link, locks were lost and a host that should have stayed was expelled.

| Scene | Cause | Fix |
|---|---|---|
| A host or its witness has round trips of 0.5 s | A trial takes two round trips, but had the time of one lease | It has two |
| A host loses 25% | An alibi took 8 trials in a row | One is enough, and [soundings](lossy_pair.md) judge the loss |
| The only witness is firewalled, or beyond the full uplink | Full machines were never tried | They are, after 1 s |
| Two hosts are behind the full link | A load test's bursts went to each neighbour in turn, so a good neighbour kept it going. They took up to half of the link, and kept its queue from draining | Bursts stay with a neighbour until one fails |

The fixes are in `14fe1065` and `5888caa9`. A run of 5 trials was tried first. At 25% it still failed 3 of 3 runs.

**Test.** `cases/links/failed_alibi`, and `ThinLinkTest.ToOneNeighbourGetsOneBurstOfALoadTest`.
