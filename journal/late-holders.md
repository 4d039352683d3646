# A late holder of a mirrored window

**Problem.** A commit needs every holder, and a holder was replaced only once it counted as silent. So in [the storm](storm-on-teams.md) every team between two tasks waited for up to 3.6 s, whenever one of the queue's three machines fell silent.

## The choice

The plan was to commit on two of three. Working it through showed two faults.

- It does nothing when the host is the silent one, which is a third of the cases.
- A lone survivor cannot know whether it was passed over. So the loss of two holders would lose a window that today goes on, and with it the job. To keep that, the host must record the passing over where it outlives both, and that is a view.

So the view is the majority that matters, and it takes milliseconds. All that was slow was the decision to ask for one.

| Option | Verdict |
|---|---|
| Commit on two of three | Only its commit rule was built, to measure it: [the patch](paths/majority-commit.patch). It lacks an election and ignores domains, so it is unsafe |
| A shorter limit for silence | A wrong guess there costs locks and ranks, and a pause of 2 s must be harmless |
| Suspect a holder only when a call waits | Each wait is then the whole patience, and origins would have to complain to the heir about the host |
| **The holders ping each other, and leave a late one out** | Chosen. The log, the takeover and the fencing are unchanged |

It costs four small records each 80 to 100 ms between a host and each other holder, however many windows they share. A wrong guess costs two views and a snapshot, and prints that a copy is lost.
Only the host and its partners ping. Pings between the other two would turn a cut between them, which harms nobody, into an expulsion.

## Figures

The storm of 16 teams on one host, with a loss every 8 s. Tasks were cut to 4 s, since with those of 40 s no call on the queue met a silence in any of the three designs.

```sh
bench/storm/storm.py build --machines 16 --spare-machines 12 --slots 2 --team-size 2 --rack 0 --slow-at 0 \
    --model "--steps 40 --tile 16 --sleep 100 --members 640" --interval 8 --seed 3 --stages storm
```

Preloaded wrappers timed each take, result and restore, from an attempt's first result on. The table has the sum of a team's calls of over 0.2 s, added over all teams, and the longest.
The three designs of a row ran at the same time with one seed, among six jobs on four cores, and gave one answer. They were built on `f950d25e`.

| Seed | Silences | Design | On the queue, s | The longest | In restores, s | The longest | Steps a second |
|---|--:|---|--:|--:|--:|--:|--:|
| 2, with 1,024 members | 18 or 19 | Before | 132.9 | 3.57 | 78.3 | 3.53 | 135.5 |
| | | Two of three | 84.9 | 3.53 | 66.0 | 3.44 | 138.0 |
| | | **Pings** | **0.1** | **0.21** | 89.8 | 3.44 | 139.4 |
| 3 | 11 | Before | 57.5 | 3.32 | 20.9 | 3.20 | 138.2 |
| | | Two of three | 27.9 | 3.33 | 35.1 | 3.49 | 139.6 |
| | | **Pings** | **0.8** | **0.39** | 35.4 | 3.40 | 140.7 |
| 4, `--random` | 11 or 12 | Before | 37.1 | 4.05 | 35.5 | 3.83 | 137.6 |
| | | Two of three | 30.5 | 3.81 | 64.5 | 26.99 | 137.6 |
| | | **Pings** | **0.2** | **0.20** | 40.9 | 3.44 | 139.8 |

Restores wait somewhat more than before, probably because the teams that the queue held up now reach them during the silence.
Pings made 17, 7 and 13 placements, against 17, 7 and 12 before, so wrong guesses were rare even there. Nothing was measured on real machines.

The other targets for mirrored windows and names, on four cores of a busy host at `d424f575`, three runs each:

| | Target | Measured |
|---|--:|--:|
| `hot_mirror rate`, 500 origins on 25 machines, over an ordinary window | 0.6 | 1.59, 1.57, 1.40 |
| The longest wait when 30 of 500 are killed; frozen | 5 s | 0.30 to 0.41; 3.79 to 3.91 s |
| 200 origins in flushes when the host is killed; frozen | 5; 6 s | 0.04 to 0.07; 0.29 to 0.37 s, which was 3.4 to 3.6 |
| `task_queue`, the first takes of 1,024 teams on 8 stand-ins | 0.5 s | 0.24, 0.28, 0.28 s |
| `first_saves`, the median in a new job; among 72,000 names | The same | 0.21 to 0.24; 0.21 to 0.25 ms |

The first save after 1,080 replacements was not measured again. Two runs were ended after 7 and 8 minutes, the further one at 958 replacements.

## What the simulator found

- **Two holders took the window from each other 400 times a second,** if each found the other late and no third copy was ready. That was an old fault for a pair that cannot talk. The placements filled the stuck link, which then passed for a full path, and so silences were noticed 0.6 s late.
  A deposed host now waits 2 s. Takeovers in `worlds --mirrors` fell from 4.8 to 0.8 a seed.
- **A holder can now be left out without noticing anything.** If all who knew of that then crash, it would serve its old copy. Random faults did not show that in 2,000 seeds, so `brief-cut` stages it: 14 of 100 seeds lose a saved write without a guard.
  A crash now counts as unheard for `Absence` unless a fresh ping has come back from each partner, since an answer comes behind its sender's placements.
- My first guard relied on the running clock to show a pause of 0.2 s, which is just what that clock allows for one. 15 of 3,000 seeds still lost a write. A pause now voids the pings before it, and 4,500 seeds pass.

3,000 seeds of `worlds` and `joins` and 400 of `absences` then had no wrong history. Users found a window lost 76 times in the first 3,000, against 39 times in 2,000 before.
One seed, `joins --mirrors --seed 2137`, missed the bound of an expulsion: a machine that had joined just before a silence was noticed took its own 3.6 s to notice it.

## What stands in the way

- **Lists.** The restore of a new task's name waits for its registrar and both successors, although it finds nothing. With tasks of 4 s that is 1.2 to 1.9% of the teams' time, and with tasks of 40 s about 0.05%.
  Pings do not carry over. A list's holder is replaced by [setting its machine aside](silent-list-keepers.md), which costs a seat, moves all of its copies and makes its crash unprovable, so a guess is too dear.
  A blank list could do without its successors' answers, which would remove two thirds. They also fence a registrar that a joined machine has replaced, so that needs another fence. It was not built.
- Two holders that fall silent within 0.3 s of each other, or one that has never answered a ping, are still waited for until the silence is noticed. So is a silent rank that holds the lock.
- A pause in which the clock stands still leaves no trace. So [the host now warns the holder](checks/tight-saves-and-late-holders.md), which left the case of two such pauses. [Fenced crashes](fenced-crashes.md) have replaced all these guards.
