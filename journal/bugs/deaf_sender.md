# A healthy host is expelled in place of one that sends but cannot hear large packets

**Found by** a tester (a model), under a recorded load with `--expel-after 5`, who then staged it. It is open.

**How it showed.** One host of five lost large packets on their way in. A healthy host's link to it got stuck. The bad host then sent messages to a third, and the healthy one was expelled, with its windows.
The tester saw that in 5 of 5 runs with round trips of 100 ms and an `--expel-after` of 5 or 10, and in none of 2 with 20 ms or less. With the default of 30, it was 3 of 3 at 500 ms, 1 of 3 at 400 ms, and none of 1 at 200 ms.
On crowded cores it needed no added delay. Once, with two bad hosts of six, all four healthy ones went.

**Cause,** by reading. The third host's answers wait behind its own large frame, so the bad host's link is late while it carries bytes. `Dialer::watch_traffic` takes that for a full path, as in [the one-way black hole](one_way_black_hole.md).
`Stalls::grades` gives a full machine the second best grade without trials, though all of this one's fail. The healthy end needs the best: 31 trials of two round trips each. It has 2 s for them if `--expel-after` is 10 or less.

**Test.** `links/deaf_sender` is expected to fail. So that it cannot hold by chance:

- The healthy host would need 25 s for its trials, and has 4.
- The bad host must be full at the verdict. It sends up to 800 KB a second. In single runs, 250 and 400 were enough, and 130 was not.
- The third host's put begins about 3 s before the messages. When both began at once, and `--expel-after` was 15, the right host went.
- The right host must go in three jobs in a row. The first wrong verdict ends the case.

The case failed in 12 of 12 runs, one of them on a single core with threads delayed at random. Its control held in its one run.

**An attempt, not adopted.** [The patch](../paths/full-before-complaint.patch) gives the free grade only to a machine that was already full when the complaint was heard.
With it the case held in one run, which is three jobs. So did the three `links/full_blamed` cases, once each, and 68 unit tests of stalls and membership. The simulator and the other cases with full links were not run, and such cases undid the black hole's fix.
By reading, it leaves out a bad host that seems full before the complaint, as it may under a steady load. And a healthy machine whose path fills just after a complaint loses its protection.

**Not tried:** that a path is not full while its soundings come back in time. They also do so behind a short queue that is really full.
