# Failures by chance in the tests of checkpoints, the launcher and Slurm

A fixer (a model) read the tests in `disk` and `launch`, and the scripts of the cases in `checkpoints`, `slurm`, `launch`, `output` and `tools`.
It also ran them all, about 20 at a time on four cores, with [random delays](../chance-in-tests.md#delays-find-more-than-load-does).
A test that preloads a library of its own had escaped those delays before. Most such tests now had both libraries.

Of about 3,500 runs, some 680 of them sanitized, one failed. With delays of up to 200 ms on full cores, `launch/follower_timeout` reached its limit of 6 s.
The case took 14.9 s, so its suspension of 8 s had not been counted. Its ranks start `sleep` 30 times, which with those delays takes 3.5 to 4.3 s even outside a job.
Presumably they were just slow. The log cannot rule out that one stayed stopped. It passed twice with delays of up to 40 ms, and is unchanged.

## Sleeps that stood for events

All were found by reading. None was seen to fail, and no check changed.

| Case | It needed | Now |
|---|---|---|
| `launch/traced_engine`, an expected failure | The rank to start its clock within 1 s of the hold | The hold's 6 s count from the start of that clock |
| `checkpoints/forgotten_rack` | A node to join within 3 s, through Slurm | It also waits for the line that says so |
| `checkpoints/blind_sync` | The disk to write a save within 2.5 s | It also waits until the earlier save's packs are gone |
| `output/killed_reader` | `gzip` and a sibling each to finish with 1 s to spare | It waits for their results |

## Suspicions that were cleared

| Suspicion | Finding |
|---|---|
| A slow disk uses up the 2 s of [the last look](../bugs/replaced_after_writing.md) | The look then gives no verdict, and with the release of the folder it stays within the engine's 4 s. The one test that needs its verdict has its folder in memory. With a third of all syncs delayed by up to 1.5 s, 98 of 98 tests of folders passed |
| `slurm/pgid_site-suspend` resumes too early | It waits until both ranks are stopped. It fails only if an agent stalls for the 2 s between Slurm's two signals |
| `checkpoints/dead_dropper` depends on the disk's speed | It held once each with syncs of 0.1, 0.9, 1.5 and 3 s |
| `checkpoints/own_lock_refused` needs its call to begin within 0.5 s | It also holds if the call comes after the lock |
