# The testers of the first fixes after 0.6.0

Testers (models) who had written none of the code tried release 0.6.0, and then the fixes for stops, folders, queues, expulsions and teams' ends. Each find has its file in `bugs/`, or its row in the known issues.

## On 0.6.0

| Part | Finds | Found sound |
|---|--:|---|
| The core, with a recorded load | 6 | 65 runs with 1,180 faults, on 3 to 14 hosts, with round trips of up to 10 ms and up to 1% loss. No call gave wrong data. The checker refused all 13 corruptions that were planted in a record |
| Clients | 9 | About 5,900 random datatypes in State, 29 forms of Fortran buffer, and MPI-IO through restarts |
| The operator's tools | 11 | 184 series of jobs with random orders and faults, and 22 with other sizes |

The brief's other two failures held at a round trip of 2 ms. A paused holder's lock passed on within 3.6 s, and it was refused when it woke. 200 flushes failed within 0.04 s of their target's crash, and about 3.6 s of a loss of power.
Nobody tried a real control group, since the host's belonged to something else.

## On the fixes

| Part | Finds | New since 0.6.0 |
|---|--:|--:|
| Stops, moves and flushing | 14 | 7 |
| Expulsions and teams' ends | 8 | 7 |
| Images, queues and locks | 4 | 3 |
| State's arrays and memory | 3 | 3 |
| The fixes for the first two rows, for about five minutes | 3 | 2 |
| The fixes for the other two, for ten | 0 | 0 |

So the fixes had made 22 new bugs, and the suite had shown none of them. All are fixed but [the drop on a full disk](../bugs/drop_on_full_disk.md). Nobody has tried to break the last two fixes, [for members](../bugs/member_child.md) and [for posted receives](../bugs/posted_servers.md).
Most came from three additions that went beyond the bug at hand: a status of 0 for a job that finishes during its stop, flushing buffers that the program owns, and waiting for a team's background steps. Comparing each run with 0.6.0 is what found them.

The recorded load ran again at `ccfbe1c4`, two fixes before the last: 17 runs, 271 faults and 209,162 calls, with no broken promise and no loss. Its scripts are not in the repository.

Two leads are open. A stop twice called a task's checkpoint "not written to disk", although the next job restored its last completed save. And a program that had offered and finalized was told the same at `SIGTERM` to every process.

## Tests that were changed

| Test | Change | Checked by a tester |
|---|---|---|
| `test_two_crashes_in_a_silence_leave_no_repair_waiting_for_its_lists` | Seed 8 gave way to seed 13, and has a test that demands the wait | As strict. The old one was wrong for that seed if its three machines hold one list, which only the author has confirmed |
| The simulator's checks of a healthy machine's expulsion, and of a failed attempt's cause | Each gained an excuse | Both were too wide, and have been narrowed. Nobody else has checked the narrower forms |
| `SuchANameDoesNotKeepARankFromLeaving` | It now allows 15 s, so that a seldom offered name gets its save | Deliberate, and weaker |
| `test_silences_that_are_waited_out` | A third silent machine must be expelled early | It follows the new rule |
| Programs that survive by queues or mirrored windows alone | They call `accept_losses()` | Not weaker |
| `test_a_monitor_gives_its_slot_to_a_team_that_waits` | It reads the job's message and an event | Not checked |

The sweep of 120 seeds for last copies took 744 s under the sanitizers. It now runs without them, and its first 12 seeds with them.

## What the fixes cost

Three runs of each commit, in turn, on 32 idle cores of an AMD EPYC, with stand-in machines. The later commit is `65580f39`, which lacks the last few fixes. Each cell has all three runs.

| Row | 0.6.0 | `65580f39` |
|---|---|---|
| `hot_mirror rate`, 16 ranks on 4 machines, ordinary, thousands a second | 151, 136, 137 | 121, 153, 178 |
| The same, mirrored | 83, 75, 68 | 80, 100, 83 |
| Lock, put and unlock between two machines, µs | 15.2, 16.3, 16.9 | 15.5, 14.2, 16.3 |
| A message's round trip between two machines, µs | 9.4, 11.0, 11.3 | 11.6, 13.3, 11.3 |
| The same on one | 0.85, 0.82, 0.88 | 0.87, 0.83, 0.83 |
| A team's collective write of 226 KB, µs | 204, 186, 210 | 195, 197, 190 |
| A team's independent write with gaps, ms | 2.52, 2.44, 2.66 | 2.75, 2.74, 2.54 |
| `task_queue`, 16 teams, thousands of tasks a second | 17.2, 17.9, 21.7 | 19.2, 17.3, 18.4 |
| `large_state`, 16 ranks of 64 MiB: the second save's pause, ms | 337, 55, 57 | 64, 69, 60 |

The round trip between machines, the write with gaps and the save's pause may be 5 to 15% slower. Three runs cannot settle that, and the other rows show no change. Offers and saves of State were not timed.
A tester measured a take and a result in Fortran at 112 µs against 30, once, because all units are now flushed.
