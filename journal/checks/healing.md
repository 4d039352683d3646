# Trials of new ranks and the ensemble

All ran on six shared cores of a busy host.

## Finds

| Symptom | Cause and repair |
|---|---|
| Status 0 and no answer, in 5 of 128 random runs | A substitute that had finalized counted as a survivor of later losses. Now it counts only once its callers have failed. The first repair left 1 run of 109, in which they failed while it waited in `MPI_Finalize`. Ordering losses and ends in the engines would be exact, but changes the verdict's protocol |
| A hang in a restore | A group shrank before its substitute was introduced, which then took a living rank's number |
| Three whole groups left the job in 1,000 deaths | A death in `MPIX_Win_icheckpoint` gave `MPIX_ERR_UNREACHABLE`, if the dead rank had voted before the others were captured |
| A side without a majority never ended, in 2 of 45 cuts | Its captains waited for contact, after the other ranks had given up |
| 1,600 evictions in 25 s, and no step | With two slow machines and no room, mending for one forgot that the other's substitute was to be kept. **The repair is from reading, and has no test.** Stopped machines took 20 s to mend, and other work did not keep two machines slow at once |

## What held

- No wrong answer in 322 runs with random kills, bursts, crashes, silences, drains, joins and `SIGTERM`, nor in 45 with a cut near a respawn. They had groups of 2 to 4, and often `--block`, `--one-queue` or a folder. None ran after the last three repairs.
- One job of 24 ranks had 1,000 kills in 480 s, and its seven machines were replaced in turn. The answer of its 5,007 members was right.
- In 50 kills of a whole job, its folder never went back. The last run, with 105 members left, passed the test's limit of 60 s, so its answer was not checked.
- A program of its own saw, once each: spare machines, the universe's size, both errors for no room, a repeat after `tidelock add`, a drain and its undoing, and a respawn during a save.

## Open

- **Memory did not level off** in the series. The oldest engines grew from 0.7 to 2 MB of their own to 14 or 15 MB, and one that joined reached 19 MB.
- If both copies of a save are lost before it is written, the job exits 1 although the ensemble's answer is right.
- Once, during start-up, `tidelock fault silence` left a rank stopped and its machine live.

## Changed tests

These verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The simulator's `test_worlds.py` | Stricter |
| `abi/wrappers.c` | Rightly replaced, since spawning now exists |
| `test_guide.py`, `guide_programs.sh`, `deaf_host.sh` | As strict, for the guide's new program |
| `b9d8e8a`, a longer sleep | The same assertion. No time is promised for that news |
| `e4a3ea0`, 50 trials for 48 | Accepted. By its plan, the last drain could end with the job. In 8 seeds 125 of 128 machines retired before, and now all do |
| `hold()` in the ensemble's tests | As strict. But a timer of 10 ms could expire before its rank stopped, so it now repeats |
| `ffe9f5a` had no test | It has one on real ranks: 9 and 3 slow rounds of 200 without the fix, and none with it. A simulated series of deaths showed no difference |
