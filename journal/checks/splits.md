# Check of large splits, groups, all-to-alls and drains

A tester (a model) tried these on stand-in machines of one crowded host. No wrong answer and no hang was found.

## What held

`tests/collectives/large_models.cpp` compares each result with plain lists. Each layout ran once, unless a count is given.

| Trial | Ranks |
|---|---|
| Group calls, and random splits three deep, also of intercommunicators, with an all-to-all in a random form on each part | 20, 77, 128, 129, 257, 300, and eleven runs of 290; splits alone at 390 |
| Ranks are killed by a timer during splits and all-to-alls, often those that pass on others' parts. All survivors had the same outcomes. The shrunk and the respawned communicator were then split | 56 deaths in five jobs of 140 to 580, and 44 in eleven jobs of 136 |
| The same with machines, and no respawn | 26 deaths in four jobs of 200 |
| A rank revokes between two calls. Nobody hung, and every part was right. Outcomes differed between ranks, as [the manual](../../docs/messages.md) allows | 15 revocations, at 140 and 300 |
| A separate program: persistent all-to-alls of 1 to 256 bytes (257 below 200 ranks), a negative extent, empty datatypes, sparse one-way counts, and one rank with a wrong count | 7, 8, 16, 17, 67, 131, 362 and 363. The last two lie on either side of `kMostRoutedBytes` |

`tidelock drain` refused seven bad arguments clearly, and drained all four machines of a job. Fifteen drains, each undone at once through another machine, left none draining.
An ensemble passed its checks after three of its four machines were drained, one while paused. A late `--undo` was refused.
`MPIX_Comm_rank_health` gave *good* and *draining* in all three Fortran bindings and in Python. *Slow* was not staged there.

## What was found

`mpiexec` prints alike events on one line. So a quick `--undo` could join an earlier line about another machine, and the last line then said "is draining".
News of a machine now joins no line that comes before other news of it. The unit test `Narrator` fails without that.

## A lossy host that stays in the job

`simulator lossy-path --machines 12 --seed 563` fails because a host that loses half of its packets is not expelled within a minute. This is no regression.

| Seeds on 12 machines | At f1d6270 | At a352f7b |
|---|---|---|
| From 10,000 and 20,000, with the scenario's losses of 50 to 90% | 0 of 4,000 fail; a mean of 13.2 s to expel | 2 of 4,000; 13.4 s |
| From 30,000, with `sickness_plan` changed to draw only 50% | 11 of 4,600; 14.5 s | 5 of 4,500; 14.9 s |

Both failures of the first row had 50% loss. That is close to the loss at which a host [still carries epochs](../bugs/sick_host.md#what-is-left), and the time to expel it has a long tail. It stays open.

## Tests that the changes altered

| Test | Verdict |
|---|---|
| `test_survivors_are_told_the_same` | Stricter: it keeps its four layouts, and gains one of 201 ranks |
| `consensus_test.cpp` | As strict: votes now carry colours and keys, and no assertion changed |
