# The changes after 051b1842: their tests, and trials for lost data

The trials found no fault in the product. One test had been weakened, and is strict again.

## The tests that were changed

| Test | Verdict |
|---|---|
| `SqueezeTest.GivesBackEveryBit` | **Weakened.** It had dropped rough fields of under 1,500 words. A new test takes every such length: each is turned down or comes back whole, and over half must be taken. An encoder that loses a bit of the widest errors fails it. The old bound of two thirds of the size is not asked of these fields. |
| `SqueezeTest.RefusesACode…` | Rightly replaced. It spoils the byte of each column, as it did that of each pair. |
| `test_a_silent_run_loses_the_folder…` | Rightly replaced, with the same assertions. It now freezes the old run. Its old staging, a living run that cannot be reached, has a test of its own, which requires a refusal. |
| The audit's `stores-patient` | Rightly replaced, with the same faults and limits. Any `MPIX_Win_` call ends patience, as the manual says, so the job no longer counts reports at random or unlocks in two calls. The last census stays. |
| `health/faults.py` | As strict. Rivals in sessions of their own take no less of a core, and the harness still finds them by their parent. `stops` ignores only a group that has gone, and its test still requires the machine to be named and the job to succeed. |
| `harness/process.py` | As strict. Linux gives out no number that a living session has, so the early return hides no leftover. |
| `contract/unanswered.cpp`, `slow_count.c`, `srun_direct.sh`, `test_install.py`, the simulator's lock checker | Stricter. Each keeps its checks and adds some. |
| `oom_order`, `crash_behind_cut`, `late_handler`, `term_counter`, `file_limit_leaders`, `told_in_epoch` | As strict. Each has a new variant, and the old ones do what they did. Only new cases and variants are listed as open. |
| `test_guide.py`, `test_plain_demo.py`, and the tests whose hosts were renamed | As strict. Only indices, a folder and names differ. |
| The other tests, scenarios and plans | They only grew. The simulator's loss and the scenarios' seeds have their old defaults. |

These verdicts come from reading. The silent run, `stores-patient` and `test_other_work_a_quota_and_stops` were also run, and passed once each.

## What held

**Compression and credit.**

- The data had rows of 1 to 1,100 words, NaNs, infinities, land masks, floats, integers, signed zeros, outliers and noise of every width, in mixed pieces.
- The code alone took 106,321 of 200,000 inputs at every alignment, and all came back whole. The codes had the same hash with and without AVX2. It decoded 318,963 altered codes with no crash, under the library's bounds checks but no sanitizer. It accepted 183,621 of those, since it has no checksum.
- Forty jobs on six stand-in machines each saved 24 names three times in the background, with sizes of up to 4.8 MB, mostly odd or near the ends of pieces. Each then lost three machines, one after another. All 2,880 restores were right in every byte.

**The example ensemble.**

- In 30 trials with groups of 1 to 6 and four sizes of tile, the program of 051b1842 stopped three members, and the new one continued one and stopped. The old program then refused the folder, and the new one resumed all three and gave the one-rank answer.
- With an interval of 1 s, the longest gap in one run of 19 saves was 1.18 s, counted from an outcome. The captain looks at the clock only every 0.25 s. A member that is shorter than the interval is not saved.
- Of 140 runs, 99 had a kill or crash at the last step, the last save, the hand-in, the gathering or the report. All gave the one-rank answer.
- So did five deaths while the second copy's host was 300 ms away. Two of them first outlasted 60 s with members of 1,000 steps, and were found computing with a substitute on that late host. They finished with members of 30 steps.
- `test_a_result_that_was_never_saved…` is new, and passed 10 times of 10. It kills all three holders of the last result just before the gathering.

**Ranks whose worlds have ended.**

- A respawned rank sent messages and died with an exclusive lock and an unflushed put, while three survivors wrote to its window. Twenty-five deaths later they got its messages, its flushed value, a report with the exact range, and `MPIX_ERR_PROC_FAILED` from its window.
- That held in five jobs of 600 deaths each: on one, two and four machines, and on four hosts with 1% loss or with 20 one-way cuts of 0.3 s. How many packets came only after a server had been freed was not counted.
- By reading, the shared entry drops only requests that an ended rank's server left unanswered anyway. `still_owed` and `ensure_final_records` would take it for the wrong rank, but a machine does not call a world's ranks ended until it has announced their ends.
