# Small machines

**The question.** Four ranks of `--tile 625 --noise` on each machine of one core and 4 GiB, in teams of 16 that fill four machines. Does that reach a goodput of 90% with a loss each minute?
The machines were virtual, differed in speed by up to a factor of two, and sent through tunnels that use their core. Every figure from them is of one run.

## What a machine has

| | MiB |
|---|--:|
| Available before the job | 3,627 |
| Four ranks, of which 1,100 are state, and the engine | 1,400 |
| Two plain copies | 2,200 |
| Left for drafts, where one segment takes 275 | **about 30** |

So [the design for short memory](short-of-memory.md) had only the spare machines to work with. Sending took about 45% of a core at 106 MB/s, and we take receiving to cost the same. **A byte that crosses thus costs about 9 ns,** and a page that has been free for a few seconds costs 2 to 7 s a GiB to touch again.

## What broke at `6e2ad70e`

The run had 24 + 4 machines and three losses.

- **Two of the four spares were killed for memory when ranks came to them.** They had kept room for a rank's state, and a rank takes a quarter more. A probe of ours had 256 MiB of the second.
- Later saves paused their teams for 24 s, since neither copy fitted at home, and one was put off.
- Two machines were named slow for the work of their own copies.
- Three of the six teams had not finished at the time limit.

## The options

A save's cost is counted in crossings of the network for each byte of state.

| Option | Crossings | Do ranks wait for them? | Verdict |
|---|--:|---|---|
| Both new copies go wherever there is room, as before | 2 | Yes | It stays as the last resort, and for saves that are asked for |
| The capture overwrites the old first copy | 1 | No | The confirmed save has one copy meanwhile. One fault alone would take no work, but a killed rank and a lost machine would, and a checkpoint must outlive both. Not built |
| The ranks wait, send the new save, and then overwrite the first copy | 1 | Yes | It is safe, but lists and the census would need two editions at once. Not built |
| A team saves when its machines happen to hold no other's copy | 1 | No | A guest stays for its whole interval, and must fit between two of its host's saves. So intervals would have to shrink along every chain. Rejected on paper |
| **The old first copy moves away beforehand, where the capture would not fit** | 1 to 2 | No | It is the move of a drain, so there are always two whole copies and no proof changes |

## What was built, and what each part gains

| Change | Its gain |
|---|---|
| Room for all of a rank's memory, which travels with its copies | No kill for memory in any later run |
| A code that keeps 48 to 56 bits of each noisy number, only where memory is tight | The tiles shrink to 0.85 to 0.87, at 0.35 ns a byte. That leaves a machine about 315 MiB, which is room for one draft. Seven whole bytes left about 260, which is just too little. MITgcm's fields gain nothing, since LZ4 already takes them |
| Clearing a machine before a capture | A pause of 0.9 to 2.9 s, where it was 24 |
| Booking room for the second copies first, and giving all back if some is lacking | See the runs below |
| Spare blocks stay in the pool on a tight machine | It spares the fresh pages. It was not measured by itself |
| The pacer counts twice what the steps lost beside a save | The engine sees only its own part of the work. It was not measured by itself |
| No machine is named for other work while it moves 80 Mbit/s of copies | It has a unit test. The last run agrees |
| A quarter of a machine's state saves at a time, with 64 MiB a rank or more | See the peaks below |

**A wrong guess.** `MADV_FREE` seemed ideal for spare blocks: the kernel may take them, and using them again cost 0.01 s a GiB. But a page that is written again stays among the reclaimable ones until the kernel next looks at it. So `MemAvailable` was up to 900 MiB too high, and machines fell to 0. [The patch](paths/lent-pages.patch) was taken out.

**A fault that the stories found.** A save that had been refused everywhere asked the same stores again in the same round. The serial is all that tells two transfers apart, so the end of the first completed the second, with wrong bytes. It now takes a new round. That code never landed.

## The small runs

They had six teams on 24 + 4 machines. The last two had no losses, and `--checkpoint-every 90`, so all teams were due at once and about twice as often as the room allows.

| Build | Later saves that blocked | Their pauses, s | Least memory available, MiB | The end |
|---|--:|--:|--:|---|
| `6e2ad70e`, three losses | 2 of 2 | 24 | 12, and two kills | Time limit |
| Clearing, seven bytes and `MADV_FREE`, three losses | 2 of 4 | 16 to 18 | 7 | All done |
| The same with the narrower code | 10 of 10 | 14 to 57 | 0 | Three teams were unfinished after 520 s |
| With booking, and without `MADV_FREE` | 3 of 5 | 21 to 47 | 39 | All done after 404 s |

Without booking, every team cleared a part of its room, none found any for its second copies, and all fell back to saves that block. In the last run we take the cause to be that only half of so few machines are far enough from a copy, while the spares kept their room for captures. A save with no rivals now takes that room.

## The storm

```sh
bench/storm/storm.py build --machines 128 --spare-machines 8 --slots 4 --team-size 16 --team-span 0 \
    --rack 0 --slow-at 0 --interval 55 --losses 10 --by-hand 3 4 7 --seed 7 \
    --model "--tile 625 --noise --members 144" --hosts ...
```

The build was `2264934c` with the change of `b769e33d`. Two losses were of the power and one was a cut of the network, so seven were silent. They came every 55 s, so that all ten fell while every team had work.

| | Calm | Storm |
|---|--:|--:|
| The whole run, s | 679 | 723 |
| Steps a second that count | 100.4 | 90.7 |
| **Goodput** | | **90.3%** |
| The limit, s: all steps at the bare program's 160 a second, with nothing sent | 360 | 360 |
| Run over limit | 1.89 | 2.01 |
| First exchange of half, 90% and the last of the machines, s | 1.0, 1.0, 1.1 | 0.9, 1.0, 1.2 |
| Their last work, s | 577, 637, 679 | 639, 698, 723 |
| An epoch: median and slowest 1%, ms | 21, 85 | 25, 101 |
| The longest epoch, s | 1.0 | 0.9 |
| Cores up to the 90%, in %: ranks, engines, tunnels and other work, hypervisor, idle | 50, 3, 11, 5, 30 | 49, 4, 12, 6, 30 |
| Points lost to silences, restarts, steps computed again, pauses, and the rest | | 0.2, 0.5, 3.9, 0.6, 4.4 |
| Saves; a typical one's pause and time until safe, s | 6; 4.6, 26 | 28; 4.6, 31 |
| Teams moved off machines that were named slow | 4 | 2 |
| Least memory available, MiB | 280 | 280 |

The answers were the same, and no healthy machine, rank or checkpoint was lost. Teams computed again 6.6 to 7.5 s after a crash, and 10 to 13 s after a silence began. Most of the last machines to finish had waited for their teams' slowest, and a member takes 130 s.

**It meets 90% narrowly, and proves less than it seems to.**

- **Members had the default 400 steps,** which is about one interval. No struck team had a save to go back to, and nearly all saves were a member's first. Most came in its last third, where `1955c4c8` now leaves them out.
- **The second calm run never formed.** The host that had been cut off failed to join again at its one try, went on to that run alone, and gave up before the others came. The fault was the script's and ours: the cut, made by hand, lasted 68 s by the host's byte counters, and `--away` was 60. The join was tried from 60 to 68 s after the planned start of the cut, which came 1 to 2 s late. So no packet of it got out. The script now tries for up to 90 s.
  From 15 to 95 s, the calm run made 102 steps a second, the storm 105, and the next run 101. So the machines may have been up to 3% faster in the storm, which is more than the margin.
- **Teams were moved to no gain,** which the target forbids. Four of the six moves were off machines with much other work, which was the hypervisor's in the one that we looked at. The other two were off a machine that had just taken a restore, which `6b9779ae` now excuses. The calm run's moves cost it about 0.7 points, which flatters the storm.
- It had 128 machines. With 1,000, a team would be struck an eighth as often.

## Longer members

The same machines then ran `ea855b6d` with 32 members of 900 steps and `--checkpoint-every 100`, so that all teams were due at once. It ended after 266 s, since one host had been launched early and reached its time limit. So **its answer was not checked,** and its rates come from the `time_spent` records.

| | |
|---|--:|
| Steps a second before any save | 101 |
| The first saves of all 32 teams: pauses, and time until safe, s | 3.7 to 7.6; 31 to 57 |
| What that round cost each team, from the fall in the rate | about 27 s |
| A crash on full machines: until its team had restored, and until both checkpoints had two copies again | 19 s; 19 s |
| Second saves that were done in the minute after they fell due | 1, with a pause of 3.0 s |
| Saves that were asked for, since the hypervisor took half of a machine's core | 2, which blocked for 45 and 52 s |
| Least memory available; kills for memory | 25 MiB; none |

Both machines had recovered before those two saves ended, so no team moved. No machine was named while it carried copies. **Clearing has thus completed only a handful of times on real machines,** and the goodput of long members is not measured.


## Peaks where memory is to spare

`saving_teams` ran with 256 MiB a rank, four teams of two ranks on each of two stand-in machines, and `--checkpoint-every 8`. The builds before and after `ea855b6d` took turns, on four busy cores. Peaks are over the state, with the arrays.

| Data | Before | After | Target |
|---|--:|--:|--:|
| MITgcm's `global_ocean.cs32x15`, three runs | 3.60 to 3.61 | **2.63** | 2.7 |
| Its `tutorial_global_oce_biogeo`, one run | 3.01 | **2.26** | 2.7 |
| Random bits, one run | 4.91 | 3.52 | 3.5 |

With one team to a machine, the real machines had 3.6 times the state in all. No save was put off after `3997c93d`.

## What stands in the way

- **Bytes.** A first save was measured at 27 s, with its fresh pages. By arithmetic, a later save with clearing sends 1.75 times 0.92 GiB from each machine, which with its pause costs about 18 s of one team. Young's formula then gives endless members 84, 89 and 95% of the rate with no saves at all, on 128, 250 and 1,000 machines. Overwriting the first copy would save three sevenths of the bytes, at the price of a promise.
- **Room comes in whole segments.** A machine has about 45 MiB beyond one draft. With a little less, only the spares would have room, and saves would be put off.
- A repair may take the room that has just been cleared, and the save then blocks after all.
- A team's first saves touch fresh pages, so they pause for 4 s and not 1.
- A save that is asked for, as before a move or at `SIGTERM`, neither books nor clears. On full machines it blocks for 20 to 50 s, which may outlast the grace.
