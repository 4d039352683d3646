# The code, tests and manual that changed after 02f6aa48

A reader who wrote none of the changes went through `git diff 02f6aa48` up to `25df723c`. The verdicts are model-labelled, and come from reading unless a run is named.

## Faults in the product

| Fault | How it showed | Now |
|---|---|---|
| In a job of two machines, one crash could lose every mirrored window and queue (`0666dffb`) | The survivor had only to miss the datagram of a view with a placement. It then took itself for a last survivor that lacks views. But it has voted for that view, and decides it again | Fixed in `d7192f9b`. `TheSurvivorOfTwoLosesNoPlacementWithTheOther` fails without that |
| Slow steps stretched the interval between saves by up to 1.5 s, also past ten minutes (`126b34f0`) | With steps of 0.48 s and `--checkpoint-every 3`, every eighth step was saved | Fixed in `639cbc32`: every sixth is. Only the last gap before a save is shorter |
| A host that has fenced its crash has one lifeline left to prove it, which resets if a word on it is unread | By reading, and then in 10 of 240 small jobs that another model recorded. If all its neighbours have just fenced theirs too, its crash passes for silence. That risks no write | Fixed in `943dafad`, [with a test](../fenced-crashes.md) |
| After `SIGTERM`, a team that waits in `MPIX_State_save` keeps its locks | By reading. Another team that needs such a lock on a mirrored window can miss its last save, which the job then names | A known issue, and not staged |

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

## A third reading, up to `7035ac0a`

Another reader, who wrote none of the code, ran nothing. These verdicts are model-labelled too.

**The fix of the lifelines (`7035ac0a`) is right.** A failed `send` drops the lifeline, unless it gave `EAGAIN`, which takes no error, or `EPIPE`, which here follows an orderly close. At worst a crash then passes for silence until the lifeline is dialled again. No release had the fault, since 0.5.0 sent nothing on a lifeline.

No other place was found where a lost error could prove a crash:

| Place | Why not |
|---|---|
| `TcpTransport::write` | It marks the stream as broken under the lock that a reader needs to mark it as closed, and the first mark stays. A partial send leaves the error pending |
| `Connector` | Any failed send or peek ends the attempt, whose socket is never adopted |
| `Streams::crash_confirmed` | Its reads can take a lifeline's error, but only once that same machine's crash has been proved |
| `getsockopt` | Nothing in `src` asks for `SO_ERROR` |

Its test imitates the kernel fairly, but does not assert that the reset was staged. If the word's layout or the flags of `send` change, it will pass and test nothing.

| Changed test | Verdict |
|---|---|
| `turns`: fewer tasks, and 600 s | Less strict. The first limits were no promise, but the jobs missed them because of the slow calls below |
| `turns`: calls over 20 s are counted | **Less strict, and the first form showed a real miss.** With teams, two silent machines may delay others' saves and restores by 5 s. One took 71 s, and the cause is unknown. Even 5 s for each of the six machines would not cover it. It is a known issue, but no test is expected to fail on it. `has_bounds=False` also drops the bounds on window and queue calls |
| `remnants`: excused losses | The first form was wrong. After most machines crash, an open may give `MPIX_ERR_PROC_FAILED`, and `MPIX_STEP_LOST` is due only if the job knows of the loss. A lone survivor that loses more than it must is a known issue. But the excuse is too wide: it should cover only that error, after the crashes. Old data, and any job with one crash, are judged as before |
| `turns`: "a team starts again within 15 s" | The rule is wrong, and still is. It orders two machines' records by their times, so it can miss the start, or take a later attempt's. That is no fault of the product |
| Two stories of `CheckpointPacer` (`6c3fdc35`) | Rightly changed, and as strict. They keep their 12 losses and their exact intervals, and a new story pins the joint loss. No interval is promised for losses that come together |

The changelog's entry for 0.6.0 agrees with the messages of the commits since `02f6aa48`. The fixes that it omits are to features that no release had. Its figures were not measured again.
