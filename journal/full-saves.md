# Saving 9 GB a machine

**The question.** Full has 32 ranks of 275 MiB of noise on each machine of eight cores and 32 GiB. What does a save cost there, how long does a restore take, and can the job keep 90% while a machine is lost each minute? [The storm itself](full-storm.md) has its own entry.

## On paper

A team lies on 8 of 128 machines, so it is struck every *M* = 960 s. Say that a save costs *C*, is safe after *L*, and is restored in *R*. The best interval then loses √(2*C*/*M*) + (*L* + *R*)/*M*. For 90%, a save of 2 s would have to be safe and restored within 34 s together.

## Measured

These are virtual machines whose traffic goes through tunnels on their own cores. The hypervisor took 0 to 45% of a machine. Ranges are over the few runs that were made, and the other figures are of one.

| | |
|---|---|
| Raw TCP between idle machines | 80 to 270 MB/s to one peer, and 430 to 660 from three. With traffic each way, 60 to 180 |
| What that costs | 80 to 180 MB/s each way slowed the bare arithmetic by 12 to 27% |
| Steps of a team of 256 | 1.2 to 1.8 a second. Its slowest machine sets that, and the others are about half idle |
| Free memory with both copies | 5 GiB |
| A restore, from the crash until the team computes | 42 s, of which the bytes took about 35 s: **1.2 times**. The holder was an idle spare |
| A restart with no save | 9 s |
| A first save's pause | 4 to 11 s. It then slows steps by 10 to 25% |
| Until a save is safe | 86 to 250 s, and twice it was unfinished after 190 and 260 s |

**The slowest pair of machines sets *L*.** In a save of two teams, the pairs carried from 25 to 190 MB/s, and the slow ones were those with the most stolen time. Their round trips were 30 to 100 ms.

So *C* is about 35 s, *L* 250 s and *R* 45 s. By arithmetic, endless members would then keep about 60%. The example's members of 400 steps last about 300 s. They do best with no save at all, and then lose half a member at each strike, which leaves 83%. **Neither reaches 90%.**

## What was changed

### Fresh pages, on all cores

A first save of half this state paused its team for 14 s, with 6.5 of the 8 cores idle.

**A wrong guess** was that a chore wakes no second worker. Waking one changed nothing, on one host or on four machines, since each rank's call has already woken its own.
The workers took turns in the kernel. Each mapped its own huge page, next to the last so that the mappings would join. But joining waits for all faults in the mapping, and a fault of a page that the hypervisor has taken back lasts milliseconds. Now 64 pages are mapped at a time (`764e574a`).

`saving_teams` with 32 ranks of 100 MiB, on each of 18 machines, half of which ran the new one first. The figures are the pause in seconds, as the median and the range.

| | Old | New |
|---|--:|--:|
| The first save | 3.6 (0.4 to 8.2) | 1.1 (0.3 to 2.3) |
| The second, which also takes fresh pages | 6.3 (4.2 to 8.4) | **1.5** (0.9 to 2.3) |
| The third | 0.20 | 0.18 |

Our own host was too noisy to show any of this.

### No save that a task's end makes useless

A save that is safe for *U* seconds before its task ends keeps the work since the last one with a chance of *U*/*M*. So it pays only if that work exceeds *C M*/*U*, and the interval is now at least that (`1955c4c8`).
No call says how long a task is. A task is taken to end at the last one's step, and is saved as usual once it has passed that. So a wrong guess delays one save, and never beyond the ten minutes.

The first cost is now guessed from the bytes of the whole machine, since its ranks share cores and link. For Full that gives 18 s where it gave 4.5. Neither change's gain in goodput was measured by itself.

### No such save in a first task either

In [the first storm](full-storm.md), 6 points went to saves of first tasks, whose end nobody knew. Three guesses were changed (`126b34f0`):

- Work with no known end is taken to last as long again as it has. For a save that is safe at once, that bars only the intervals under 0.7 of Young's.
- Until a save has been timed, a machine is taken to send 60 MB/s. A save that its task cut short no longer counts as timed.
- A large state's first cost is twice the guess above, or 37 s for Full, which is what was measured.

With a loss each minute, Full's first save now comes after about 280 s, where it came after 95 to 280. Endless members lose little by that, since their best interval is 260 s.

## A restore of this size, through a second loss

One team of 256 ran on eight machines with spares. After its first save was safe, a machine was crashed, and 18 s later another, in the middle of the restore.

| | First run, at `32ea8b88` | Second run, just before `03f23376` |
|---|---|---|
| The save | With `--checkpoint-every 50` | By `tidelock save`, with default settings |
| Its pause, and until it was safe, s | 19, 251 | 6.4, 95 |
| The second loss | The replacement | Another of the team's machines |
| From that until the team computed, s | About 87 | 33 |
| The answer | The run was given up: see below | **The same** as that member's in the calm run at full size |

**Healthy machines send at the link's limit, and a save waits for the others.** In the first run a healthy one sent its 9.2 GB at 160 MB/s, where raw TCP does 60 to 180 with traffic each way. The hypervisor took 55% of another, which sent at 41 MB/s and had 5% of its cores idle. The team left that machine at its restart, and so the restore waited for it too.

The first run also showed three faults.

- Its `restarted` event said 0.8 s, since it stopped waiting for a restore after a minute. That is fixed (`03f23376`).
- **Later saves blocked the team for 55 to 115 s each, and then failed.** Nine machines cannot hold two saves of one such team, [as is known](short-of-memory.md#what-stands-in-the-way). But the save finds that out only by filling them, down to 13 MiB, and the fixed interval had it try again after 20 s. The team kept a sixth of its rate. Nothing was killed, and the last save stayed. This is open, and has no test. Failing at once when the bookings are refused might do, if no save that would fit is ever refused so.
- Meanwhile `tidelock status` said both that saves took all the time, and that the ranks were in a deadlock. This is open too, with no test.

## What was tried and left out

| Design | Result |
|---|---|
| [The listener's work goes round the cores](paths/rotating-listener.patch). One worker did most of a save's work, 40 to 50% of a core whose four ranks the team waits for | On 16 machines, in two runs each, one team's steps were slowed by 7 and 10% instead of 14 and 15%. The other team's figures were noise. On an idle host, in three runs each, nothing was gained beside saves, and `ensemble-4x` fell from 147 to 132 thousand a second. One of those runs did not end within its 40 s, and we did not find out why |
| [A machine's second copies go to four partners](paths/scattered-partners.patch) | The median machine sent 133 and 126 MB/s instead of 93 and 112, but the slowest only 57 and 58 instead of 48 and 38. Four times as many pairs of losses would destroy a save |
| [At least 2 MiB under way](paths/wider-throttle.patch) | A slow sender carried about 72 MB/s in each of three runs, against 73 and 50. So the throttle is not the main limit, though that machine once sent 150 MB/s more of raw TCP to another peer |
| Spreading a lost machine's ranks over several spares | Not built. It could gain 20 s, or 2 points, but each spare would then be a machine of many teams |

## What stands in the way

- **The bytes.** Noise shrinks by 15% at best, and each byte costs about 10 ns of some core. Only a design that does not send the state, such as one that logs strips and computes a lost tile again, could be several times cheaper.
- **A save waits for its slowest sender,** which is the machine that loses most to the hypervisor. Its tunnel and its engine compete with ranks that are never idle.
- **A second save can block.** With three teams, two spares and a save every 40 s, one team paused for 66 s. Its machines had under 0.5 GiB free for a minute, and none was killed.
- A team's first task, and that of a new attempt, has no known end. So a slow team may still begin a save too late.
