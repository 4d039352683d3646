# Late holders, double silences and tight saves, recorded under faults

The rules and the verdicts are model-labelled. Their author wrote none of the product's code.

**In 57 runs and 27 trials of the audit, no confirmed write or result was lost, and no restore or answer was wrong.** Three runs [failed](#failures): two on a time bound, and one in the driver.

## Method

The promises and the older loads are those of the checks on [teams and queues](teams-and-queues-recorded.md) and on [lists and folders](lists-and-folders-recorded.md). `tests/churn/overlaps.py` adds these, with 12 ranks on 6 machines:

| Load | Each round |
|---|---|
| `stutters`, `stutters-on-hosts` | One or two holders of a mirrored window pause for 0.3 to 1.8 s. Then a present or former holder crashes. |
| `hushed-keepers` | Two machines are silent at once. In half the rounds a third crashes. |
| `tight-keepers` | Ranks only offer, 8.8 MB each. An engine's limit falls until an old first copy is sent away. Then its source, its destination or any machine crashes. |
| `halves` | Half of a machine's teams are told to move. Then that machine or their new one is struck. |

No event tells of a machine that is set aside, a copy that is sent away, or a row. Stand-ins that share cores never qualify for a move of halves. So 23 runs and 15 trials had [probes.patch](../paths/probes.patch), which records the first three, and takes the decision to move halves. The others ran the product unchanged.

```sh
export PYTHONPATH=tests
python3 -m churn.run teams keepers teams-on-hosts lone-takers lone-keepers large-keepers members surge --seed 2600 --jobs 5 --keep
python3 -m audit.run pauses-spread machines cargo-crowded stores-cuts --seed 2600
git apply journal/paths/probes.patch   # and build again
python3 -m churn.run halves stutters stutters-on-hosts tight-keepers hushed-keepers --seed 2600 --jobs 5 --keep
mkdir rows; TIDELOCK_RUN_DIR=$PWD/rows/run python3 -m audit.run massacre-spread cargo-massacre pauses-spread cuts cargo-crowded --seed 2600
```

Up to twelve jobs shared four cores, and the host's load was 60 to 320.

| Commit | Seeds | Runs |
|---|---|--:|
| 26639b51 | 2100, which also had `old-keepers`. 2200 and 2300, with first drafts of the drivers and probes | 15 |
| 86c2961c | 2400, and its three failed runs again | 16 |
| eb8d2095 | 2500, 2600 | 26 |

## What the loads met

| Path | Times |
|---|--:|
| A machine was set aside | 124 |
| It was set aside beside another | 22, and 9 crashes came within 2 s |
| A machine paused for up to 2 s, in a round that began so | 200 |
| Such a round left a holder out | 78, and 73 crashes came within 2 s |
| An old first copy was sent away | 181, and 40 crashes came within 0.2 s |
| A team moved in a half | 49, and 39 faults came within 2 s of an order |
| A row was applied by one copy, in the audit | Over 263,000 |

The first draft of `tight-keepers` met 1 such crash in 10 rounds: copies leave when the limit first falls, and seldom later. The driver now strikes at the first one.

## Promises

Counts include the calm runs, and count each rank's call.

| Promise | Checked | Verdict |
|---|--:|---|
| **Mirrored windows** | | |
| Never two holders, and a read has each confirmed write once and nothing else | 41,937 | held |
| No ticket is drawn twice, and tickets follow real time | 252,051 | held |
| A report has exactly the unconfirmed writes that were applied | 51, of which 33 had ranges | held |
| A lost holder leaves a report | 44 | held |
| An image is of one instant, and has all up to a sync | 16 | held |
| Others' calls wait at most 5 s after a crash, and 6 s in a silence | 686 and 1,565 | held |
| **Saves** | | |
| A restore gives a whole save, or changes nothing | 104,170 | held |
| It is no older than the last confirmed save | 50,730 | held |
| It is no older than an offer that was reported as saved (new) | 132 | held |
| A save that two losses took is reported | 6 | held |
| A former taker's save, or one after the result, is discarded | 15,824 and 9,624 | held |
| A dropped name has no save, and a claimed one is refused to others | 2,777 and 6,608 | held |
| A save finds memory while three machines have some | 6,995 | held |
| The folder has the last synced save, and a later job gets the right one | 310 and 633 | held |
| One fault delays a save or restore at most 5 s | 6,381 | **missed 4 times** |
| With several faults, any call waits at most 20 s | 14,538, of which 10 took over 6 s | held |
| **Queues** | | |
| A task has one taker whose calls work, and is not handed out once done | 55,292 and 55,863 | held |
| A result is whole, stays, and is never lost | 84,041 | held |
| A team's next attempt gets its task | 380 | held |
| The last task finds all results | 28,688 | held |
| **Teams** | | |
| Sums have the calm run's bits | 50,092 | held |
| The example gives the calm run's answer | 5, through 78 faults | held |
| A former attempt is fenced | 441 | held |
| Only a team or machine that was struck for over 2 s is lost | 400 and 328 | held |
| A lone silent machine or domain is expelled after 3.9 to 5.5 s | 18 | held |
| **Ordinary windows** | | |
| The audit's rules on locks, writes, reports and waits | 27 trials, with a longest wait of 3.66 s | held |

A pause of up to 2 s no longer counts as one of the two losses that excuse a lost save. A team that leaves a crowded machine need not have been struck. A forged old restore broke the new rule on offers, as it should.

## Failures

All three had seed 2400, at a load of about 290.

1. **`lone-keepers`: a restore ended 5.01 s into a silence.** The silence was noticed after 3.5 s, and that machine's restores took over 1 s even before it.
2. **`tight-keepers`: three restarted teams took 6.2 to 6.7 s to restore,** all on one spare machine. Saves took up to 5.3 s even before the crash.
3. **`halves`: the driver struck a host that had just joined again,** and did not know its engine. That is mended.

A missed bound counts only if it repeats on idle cores. With the same seed and build, and three jobs on the four cores, the longest such waits were 3.54 and 0.14 s. So the likely cause is a lack of processor time. That is not proved, since a seed does not fix the timing.

## Not checked

- The balancer's own decision to move halves.
- A row that a fault cuts in two: none of the audit's did. Nor was it counted which rows ended up in a report.
- Whether a copy was still on its way at the crash. Only the time since its order is known.
- A paused holder that outlives all the others, or a pause in which the clock stands still. [The second reader](tight-saves-and-late-holders.md) has those, with one open case.
- Three silent machines, the loss of a majority, and the 5 s bound with two silent machines, where the rule allows 20 s.
- A real lack of memory, segments over 8.8 MB, bad disks, sanitized builds, real machines, and more than 16 ranks.

The whole check was repeated on `beaed984`, after the last fixes, with seed 9103 and beside a run of the sanitized tests. All 14 loads and 9 audit trials passed.
