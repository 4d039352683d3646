# The example on teams

**Problem.** The storm-surge example did its own recovery, in 2,067 lines. Its rounds needed every regular rank to answer at once, so with default settings it could starve. [Teams](teams.md), State and queues were built to take that work over. This entry tells how the example moved onto them, and what got in the way.

## Lines

| Part | Before | Now |
|---|--:|--:|
| `recovery/` | 2,067 | 271 |
| of that, reading old folders and refusing other runs' | | 143 |
| of that, the repair of reclaimed locks | | 95 |
| of that, protecting the state | | 33 |
| The loop over members and steps | 309 | 104 |
| The halo exchange | within `recovery/` | 242 |
| The whole program | 4,489 | 2,515 |

The first row flatters the change a little, since the old folder also held the halo exchange. The old program lives on in `tests/mending`, with its fault tests, as the load for respawn, spares and shrink. The two share the model, the answer, most options and the fault scripts, so the old one also has `--noise` and `--sleep`, and each test of the new one compares its answer with the old one's.

## The two designs

**Calm.** 16 ranks on four stand-ins of an idle host of 32 cores, 96 members of 400 steps with the default tile. There were four alternating runs each, of `bb825b9d` and `cb3760ca`. The new design offers saves, and the old one made none. All answers were the same.

| Steps a second | Old | New |
|---|--:|--:|
| Each group over four machines | 5,053 (4,784 to 5,733) | 5,099 (4,827 to 5,465) |
| Each group on one machine | 6,785 (6,203 to 7,609) | 7,342 (6,481 to 8,001) |

Neither difference is beyond the noise.

**Storms.** 32 groups of 4 on 32 stand-ins with four spares, so a loss hits an eighth of the groups. There were 96 members of 300 steps, which slept 100 ms each. Every 15 s a machine crashed or fell silent for good, in turn, and a new one was added. All settings were the defaults, but for the old design's `--checkpoint-every 5s`. Both designs ran at the same time, at `cb3760ca`, with the same victims.

| | Old | New |
|---|--:|--:|
| No loss: whole run, and steps a second | 114 s, 264 | 113 s, 266 |
| Losses, first seed | no answer in 420 s | 137 s, 234 (88%), 9 losses |
| Losses, second seed | no answer in 420 s | 125 s, 252 (95%), 8 losses |

These figures are rough. All 72 engines shared four cores of a host whose load was over 130, and in the first storm both jobs reported stuck links for that reason. The shares are of the one calm run, whose seed was the first, and whose answer that storm matched. In the second storm the old design had finished member 90 after 140 s, and then got no further, which fits a gathering that never finds a moment without a silent machine. A silence lasts it 30 s, and the next comes after 30 s.

## Decisions

**A group is a team, and the program must know whether it has teams.** The domain's size follows from the group, and so does the answer. `MPIX_Team_info` gives 0, 1, 1 both without teams and with one. So `-n 16 --team-size 16` would have meant four groups of 4, and `-n 32 --team-size 16` groups of 16, with another answer. Always taking the whole world would have changed the answers of released command lines. `MPI_INFO_ENV` therefore got the key `mpix_team_size`.

**The queue's name holds a digest of the model's options.** Before, one rank wrote the settings to disk, and all others waited for that. Teams must not wait for each other, and 1,024 of them should not each write and sync one checkpoint. Now the first team writes it whenever it gets there. If the power fails before that, a job with other settings is not refused, but it cannot find the first job's results either.

**Old folders are read, and not converted.** A conversion needs all members at once, and an order of writes that survives a power cut. Instead a team that finds no new save looks for the old one with `MPIX_State_read`. The folder keeps its old version number, which is how later jobs know to look. It costs the space of the members that were under way, once.

**The figures travel with the member.** The old ranks copied a logbook to a neighbour each second, and a tree gathered them. Now they are part of the protected state and then of the result, so the report needs nothing but the queue. A result grew from 288 to 384 bytes, which limits a run to 150,000 members. A histogram would have tripled it, so each member keeps only its median and 99th percentile. Work that a fault undid is no longer counted at all; `tidelock report` has that.

**The tracers are protected as one run of bytes,** with the halo cell at each end of a row and the layers that pad a cell: 11% more than the bare state at the defaults. A datatype could leave those out, at the price of 4,096 pieces for each save. That was not timed. The tile slides by a row in each step, and the elevation swaps with a spare plane, so the arrays are protected again at every offer.

**Machines are struck by `tidelock fault`.** The scripts' `crash` and `silence` signalled the rank's process group, which without teams is its machine. An attempt has a group of its own. Signalling the parent's group would hit the user's shell when there is no `mpiexec`.

## Noise

The table has the least share to which our codes shrank any array or strip of a whole domain, at five ages of a member.

| Noise | 256 × 256 cells, 20,000 steps | 1,024 × 1,024, 600 steps |
|---|--:|--:|
| In the first state only | 57% | 58% |
| Also in the sea floor, and in the padding | 78% | 73% |

The first guess was that random low bits stay random, and that this would do. They do, but the scheme smooths the ripples away, and the code then predicts nearly half of each number. A floor that varies by up to 4 m from cell to cell keeps the flow rough at no cost in the step. With 512 × 512 cells and 10,000 steps, the least was 72%. The tracers, which are most of the bytes, do not shrink at all, so this is harder than most real fields. Without noise, a strip on land is all zeros.

## What the runtime does not give

- **A silent machine stops teams that it does not hit.** While one of the queue's three machines is silent, `MPIX_Queue_done` and `_take` wait. In the demo, whose members take a second, the whole job then did no step for over 3 s. The old design's queues, one for each pod, kept such a stall local. With members of minutes it reaches few teams.
- **A queue cannot be closed early.** `--seconds` has to take each remaining task and record it as passed over. For 4,096 that took 1 to 2 s, and once ran a benchmark row on a very busy host into its limit, as far as we could tell, so those rows now have 512. Such a run cannot be continued, so it is refused with a checkpoint folder.
- **A team cannot learn when its job began,** and only the environment tells it which job this is. The summary's clock therefore starts at the first step that counts, and leaves out a first attempt that was lost before any save.
- **A dead holder's lock is not always seen to pass.** The team is killed as the news of the death spreads. With the target on another machine, the reclaim came first in 6 of 12 runs, and on the same machine in 30 of 30. Nothing depends on it, but the demo keeps those teams on one machine each. No script can strike within the queue's lock any more, since its epochs are single packets inside the library.
- **A save fits only a team of its size.** A smaller team starts the member again. `MPIX_State_read` would allow better.
