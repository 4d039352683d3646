# A thin host stayed for good, silent to only one machine

**Found by** the simulator, as `--seed 825158640 --bypass` at `b96f799d`. A host sent 1,000 bytes a second from a queue of 2.7 s. One machine's calls to it failed for a minute, and it was not expelled.

A machine falls silent at an age of 3.6 s, and revives only at 2.4 s. Word of this one stayed between the two. The one machine that had found it silent made no complaint of a silent machine's link, and the others had no reason to vote for its expulsion.

Since `62b25cb6`, a silent machine that has been heard in this way for 8 s can be complained of, so the trials decide. Reviving it instead was rejected, since its calls would wait again. It costs nothing.

Other changes had shifted the seed, so the test is `Detector.AMachineThatIsHeardTooLateToReviveItIsComplainedOf`.

## Other seeds, read at that commit

| Seed | What its trace shows |
|---|---|
| 825149320 | At 50% loss, a lucky spell withdrew the only complaint after 1.6 s. That is the known issue of heavy loss |
| 307734860 | A cut pair was found unreachable after 8.8 s. The call was still waiting 1.2 s later, which is the length of a promise, and 17 ms past the bound. Epochs had gone on for 0.3 s after the cut of the stream |
| 307743604 with `--nesting sound` | A rank gave up a wait after its machine had been paused for 4.2 s and found unreachable. The machine that had found it so was then killed, and the checker takes no excuse from a machine that has gone |
