# Testers of the fourth landing

All were models. They tried what the round had changed most.

| Code | Time | Testers | Finds | Regressions among them |
|---|---|--:|--:|--:|
| `662acf39` | 50 minutes | 3 | 23 | not applicable |
| `20bd198b` | 25 minutes | 3 | 10 | 7 |
| `486b825e` | 20 to 25 minutes | 3 | 14 | 7 |
| `0c5a97e9` and `1c350705` | 20 minutes | 1 | 2 | 2 |

Every batch of fixes brought regressions, and each batch was smaller than the last. Two fixes were undone: the one for [a one-way black hole](../bugs/one_way_black_hole.md) got a healthy host expelled, and the one for a silent wrapper rewrote users' shell text.
[Shared memory that is detached under an unflushed write](../bugs/handed_tile.md) took four changes, since testers broke each of the first three.

Three regressions stay, as costs of their fixes. A report can be refused for writes on both sides of a detached region. An engine grows while such regions are detached under an open report. And a Python window no longer keeps memory that only an attribute of its subclass holds.

## The recorded check

It records what ranks send and get back, in epochs and in checkpoint calls, under kills, pauses, cuts and restarts.

| Code | Trials that held | Successful epochs | Checkpoint calls | What broke |
|---|--:|--:|--:|---|
| `662acf39` | 63 of 64 | 2.6 million | 92,146 | A pair at 60% loss was not expelled within 60 s |
| `20bd198b` | 37 of 37 | 1.2 million | 63,066 | |
| `486b825e` | 84 of 85 | 2.9 million | 126,413 | [A write in no report](../bugs/confirm_after_cut.md), which is fixed |
| `1c350705` | 64 of 64 | 0.9 million | 30,183 | |

One line of the product changed after `1c350705`, about shared regions that are attached.
Its first tester relaxed the checkers in five places, for outcomes that the manual or MPI allows. Later testers left them unchanged.
It does not check messages, collectives, files, ensembles, Slurm, the naming of slow machines, the guards, or more than nine machines.

## The rehearsal that failed

At `20bd198b`, one unit test failed in both builds. It spelled the best grade of trials as 32, and a fix had added a grade above that. Its author had run only the new unit tests.
The tests now name the best grade. A tester checked that change, and found one place that I had missed, which had made another test weaker.

## Weak spots in the tests

- `python_unclosed_file` and the plain form of `python_reduce_in_create` show their bugs only with mpi4py 4. CI has version 3.
- An open case counts any failure as the expected one, even a set-up that failed.
- The test of a folder that loses a written save runs on tmpfs, since the product's look gives up after 2 s on a busy disk. Such a job exits with 0.
- On a slow machine, `last_round` and `alias_in_write` can pass without meeting their races.
- `pgid_site-suspend` fails if an agent stalls for the 2 s between Slurm's two signals. Nobody could rule out that `large_rack` passes by chance; it failed as expected in 12 runs of 12.

## Leads that nobody followed

- By reading, `Arbiter::passed_over_` is never reset, which could refuse a file change needlessly in a later partition.
- By reading, a Cython subclass of `MPI.Win` with fields of its own would have the wrong object kept.
- A thread that calls `gc.freeze` without pause can hide a window's object from the library.
- Without extended attributes, file writes beside a program's lock run at about half of their earlier rate.
