# The code, tests and manual that changed after 02f6aa48

A reader who wrote none of the changes went through `git diff 02f6aa48` up to `25df723c`. The verdicts are model-labelled, and come from reading unless a run is named.

## Faults in the product

| Fault | How it showed | Now |
|---|---|---|
| In a job of two machines, one crash could lose every mirrored window and queue (`0666dffb`) | The survivor had only to miss the datagram of a view with a placement. It then took itself for a last survivor that lacks views. But it has voted for that view, and decides it again | Fixed in `d7192f9b`. `TheSurvivorOfTwoLosesNoPlacementWithTheOther` fails without that |
| Slow steps stretched the interval between saves by up to 1.5 s, also past ten minutes (`126b34f0`) | With steps of 0.48 s and `--checkpoint-every 3`, every eighth step was saved | Fixed in `639cbc32`: every sixth is. Only the last gap before a save is shorter |
| A host that has fenced its crash has one lifeline left to prove it, which resets if a word on it is unread | By reading, and then in 10 of 240 small jobs that another model recorded. If all its neighbours have just fenced theirs too, its crash passes for silence. That risks no write | Fixed in `943dafad`, [with a test](../fenced-crashes.md) |
| After `SIGTERM`, a team that waits in `MPIX_State_save` keeps its locks | By reading. Another team that needs such a lock on a mirrored window can miss its last save, which the job then names | Left, and not staged |

## Tests

| Test | Verdict |
|---|---|
| `saves_after_term` | **Weakened.** Its 40 jobs became 8 when its bug was fixed. It has 40 again (`c7e3926c`), which take 34 s in CI. It passed 6 of 6 times, three of them under `--delays` |
| `test_nor_if_another_paused_machine_tells_it_of_the_crashes` | Stricter. It was expected to fail on one message, and must now pass all checks, with 150 seeds for 100 and a second story |
| The simulator's `brief-cut` | A fifth of the outages now come at the start, where a name is first placed. So the old seeds give other runs, of which a fifth fewer have the old timing. The checker no longer excuses a name that all who knew it took with them |
| Two stories of `CheckpointPacer` | Rightly outdated. Losses that come together count as one, so these now come 40 s apart, with the same expected intervals. A new story has the joint loss |
| `test_unit_tests`, `test_stories` | One filter and its negation, so each test runs once, with the same limit. The stories use no thread and no real clock |
| `test_guide.py`, and three scripts of `guide/` and `deaf_host` | They take the programs from `examples/`. Those differ from the old listings only in their first comments and layout |
| `test_storms.py` | The C listing is now checked in the README, and so is the command |
| `done_keeps_saves` | Its bug is fixed, and it must now pass |
| `churn/` | Some rules excuse a lost window or a long call, but only in the new loads that lose most machines or keep one silent. The old loads are judged as before |
| `test_fuzz.py` | It builds on more cores. Its seeds and runs are the same |

The new tests of the deputy, of a run that goes on and of a save on short memory each ran 8 times under `--delays`, `asks_paused` 6 times, and that of the host that was left out by all 10 times. The last sleeps for a second while lifelines are renewed, so a stall of that length could fail it. The registry's and the binding's ran 30 times. All gave their expected result.

## CI

- pytest collects 4,122 tests at `639cbc32` and 4,104 before, of which 1,465 and 1,455 are in the core's folders. The only name that has gone is the simulator's test above, which now has parameters.
- The stages select `computing`, the rest of `whole_cores`, and all others, so each test runs once in each build.
- A whole run at `652e6de3` had 4,123 tests as built for users and 1,409 under the sanitizers, against 4,104 and 1,400 before. The old system still has 231, and the thread sanitizer 13.
- The new table of costs moves no test from whole cores to shared ones. Of those that it lacked before, 74 shared at `639cbc32`.
- clang-tidy gave the same 1,004 findings with the plugin and without it, on four files with `readability-*` and `misc-*` added. The plugin would pass over the instances of a partial specialization of a system's template, such as `std::hash`. A search for the usual ones found none in the project.

## The manual

Every entry under the old "Known issues" is in the new table, or was fixed with a test. No promise was found weakened, except that a stopping job's further `MPIX_State_save` now waits for the end, as the page on State says.
One row said that a lone survivor loses "every such window", where it loses all (`7169ca6f`). Three small limits were no longer told anywhere, and are back in the pages on design: the example's `--seconds` after a restart, its waits for a silent machine, and a shared pointer's second descriptor.

## Not checked

The figures of `docs/performance.md`, the changelog, the scripts in `bench/`, and the new loads of `tests/churn`. The pages on design were only searched for the limits that had moved there.
