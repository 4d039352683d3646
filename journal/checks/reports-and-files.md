# A second look at report digests and file locks

A model that wrote neither change tested both on real processes, on two or three cores of a busy host, against the release `368f791`. Nothing ran on Lustre or NFS, only on the stand-in.

## Found

[Report digests](../report-digests.md#four-regressions-found-by-comparing-with-the-release) has four regressions, and [programs' locks](../bugs/file-program-locks.md#what-the-first-fix-got-wrong) two and a hang. All are fixed.
[Late file changes](../bugs/file-last-late-changes.md#left-as-limits) has one more fix, and a reason for each change that stays unordered.

These remain:

- A nonblocking collective write is refused in a run with no fault, if a rank holds a lock on a window whose errors return and another writes without one. The release took it. `guarded_iwrite` requires the refusal.
- From the code, not run: ranks whose `MPI_Win_lock` waits for the grant still pay for one comparison each, in a row.
- From the code, not run: a holder that began beside a program's lock to the end of the file has no badge. If the program lets go meanwhile, that holder's lock can pass for a program's.

## What held

| Trial | Runs | Result |
|---|---|---|
| Five writers add to interleaved columns, and timers kill two (`busy_neighbours`): mapped, own and dynamic memory, one window or two, one machine or three | 120, of which 19 left torn cells. Then 30 with victims that linger before the unlock | No false conflict, exact ranges, and the owner's store was seen |
| The next epoch after a report of 256 MiB: mapped, own memory, every other word, a mapped file, and one whose pages were dropped | 6, one each | 0.3 to 1.3 s |
| The ensemble's tests of deaths and of woken holders | 16 tests | Passed, as did the guide's |
| Two jobs of 24 ranks contend for one record for 9 s, with atomic accesses, the shared pointer and windows' locks | 89,313 calls | No error, and no torn read |
| The same, with one job of the release | 129,810 calls | Likewise |
| The same on the stand-in for Lustre, with half of the ranks paused twice for 2 s | 90,820 calls | Likewise |
| One such job, with all its processes suspended for 6 s | 109,881 calls | Likewise |

Not staged: an owner's death during a digest, a restore that fails halfway, and memory that is unmapped under an open report.

## Tests that those changes had altered

| Test | Verdict |
|---|---|
| `files/late_change` (`group_iwrite`) | Rightly changed. A refused rank never reaches `pwrite`, so it stops after the refusal. It still stops in `pwrite` if the refusal goes, and the next holder's record must still stay |
| `reports/second_window` (`neighbour`) | Rightly replaced. It had been expected to fail. It no longer asks for three cells to be rolled back, but asks for `MPIX_RANGE_DIRECT`, and the saved cell must still stay. Its other modes are as strict |
| `epochs/told_by_file` | Only gains a mode |
| The simulator's `report_checker`, `model_gate` and `lock_checker` (`inspect`) | One more check, and new signatures |
| `unit/region_fuzz_test` | A new argument only |
