# The manual, followed by a newcomer

A model was written from the README and `docs/` alone, and taken through the three ways to survive. It is a 2-D diffusion in Fortran, on four ranks of a Cartesian communicator, with a restart file for each rank.
The third way used a Python program with a queue and a table of results. Then came trials of `tidelock report`, subnets, Slurm and PBS. Each run was made once, unless a count is given.

## What held

| Trial | Result |
|---|---|
| Four unchanged members through a crash, a killed rank, `tidelock stop`, `--timeout` and a silent first machine, in three commands | The same bits as without faults |
| Checkpoints through a crash; and through an added machine, a drain, a stop, a second job and a silence | The same bits, once the first find below was mended |
| Python, with a killed rank, a pause of 6 s and a crash, twice | The same bits. The three reports had no ranges, so nothing was erased |
| 18 member names with markup, quotes, escapes, invalid UTF-8 and 255 bytes | No foreign tag or handler in the page, and valid JSON |
| A file of events cut at every 17th byte, and 500 with wrong values, each in the three forms | No crash |
| That file with a byte-order mark, CRLF, a run of zeros, twice over, or reversed | The same counts of jobs and losses |
| 500,000 losses; 30,000 jobs | About 6 s; about 4 s |
| An ensemble's `history` cut at 27 places, and its logs at 19 | Refused by name; read |
| 29 forms of `--iface` and of IPv6 hosts, on private hosts | Each ran, or was refused at once |
| An ensemble on an IPv6 subnet, with a rival command and a pulled cable | The rival was refused, and all members finished |
| A mock `pbs_attach` that is missing, refuses, reads its input, prints, is killed or hangs; and `tidelock add` | The job runs, with one warning where due, and the added host is attached. A hang ends the start at `--start-timeout`, as does a child that keeps the mock's output open |
| The script of `slurm.md` as printed, on a private Slurm of 32 nodes | 4,096 ranks ran |
| The ensemble's script with smaller numbers, through two time limits; `scancel`, three times | The same bits; no further job |
| The three diagrams, in Mermaid 13 and Chromium | All drawn. One note ran out of its box, and now has two lines |

## Where the manual misled

| Place | What happened |
|---|---|
| The guide's revocation | The model **hung at its first crash**. Its halos use a communicator from `MPI_Cart_create`, and the guide revoked only the parent. A rank that was no neighbour of the dead one waited for a live one |
| The ensemble's batch script | It **failed as printed**: with no `--ntasks-per-node`, 32 nodes have 32 slots. It also lacked the check that its own page urges. `slurm/manual_scripts.sh` now runs both scripts from their pages |
| `--timeout` and `tidelock stop` in an ensemble | The table of causes had neither. Nothing said that they give no time to save, or that the script submits itself after a stop |
| Evicting with no free slot | The job ended. The guide did not say that the rank is dead by the time of the error |
| Python | `Comm.Agree` was promised, and mpi4py 3.1.4 lacks it. Version 4 was not tried here. The module's installed folder had to be guessed, and the sample left its lock held after an exception |
| The `srun` example | It named `ib0`, which many sites lack |
| Stand-ins | Their names were nowhere given, nor that `tidelock drain` takes a number |
| A host that loses 40% of its packets | One page had it expelled, and another had it stay |

## Where the product was at fault

| Find | Cause and fix |
|---|---|
| Under `srun`, a missing interface left the other tasks in `MPI_Init`, where they would hold their nodes for the 600 s of `--start-timeout` | Only a node's first task looks for the interface, and it left before PMI's fence. A task that cannot make its plan now publishes that, and all end |
| `tidelock report` took any one-line JSON object with no newline for a run without losses | It passed for a record that was still being written. A whole object no longer does |
| It took over 20 s on a line of 20,000 nested objects | It parsed from every brace. It now tries 65 |
| `tidelock ensemble` printed control characters in a member's name as they were | It now spells them out, as `tidelock report` does. So does `tidelock status` |
| "3 ranks each was killed"; "fewer than 1 of the job's 3 slots are free"; "connect: Network is unreachable", with no address; "see --slots" under Slurm, where that would crowd ranks onto one CPU | Reworded |

The first fix for `srun` made the plan inside the fence's `Deadline`. Making a plan has one of its own, whose end cancelled the other, and the existing case caught that.

## Left as it is

- `tidelock report` reads only an ensemble's records. If the last logs are deleted, a member with a `done` link shows as waiting until the next command has found the link.
- `--iface 0.0.0.0/0` picks loopback, and the start fails at once with that address.
- Under `srun`, a node that fails after the fence says so at once, but is still awaited until `--start-timeout`. That was seen with a `--port` that was taken, and with a checkpoint folder that could not be made.
  Trying the port before the fence would cover only one cause, and the rest need a second fence. `slurm/taken_port` is expected to fail.
