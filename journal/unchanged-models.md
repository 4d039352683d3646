# MITgcm and ROMS, unchanged, through faults

**The question.** Does `tidelock ensemble` give real models their fault-free final states under Slurm, and start only the members that were hit? [The recipes](../docs/model-recipes.md) have the scripts.

## The set-up

Both models were built with `mpifort` from unedited sources. MITgcm ran its baroclinic gyre for 1,000 steps, with a pickup every 100 and no output packages. ROMS ran its upwelling case for 200 steps, with a restart record every 20, and with `PERFECT_RESTART` and `OUT_DOUBLE`.
There were four members of four ranks, which differed in their viscosity. A private Slurm had five nodes of two slots, as network namespaces on one host, so each member spanned two nodes and one node was free.
The command ran under `sbatch --no-kill`, with `--expel-after 5`. All nodes shared three to eight busy cores, so the runs' durations mean nothing.

A final state is MITgcm's last pickup, or the fields `zeta`, `ubar`, `vbar`, `u`, `v`, `temp`, `salt` and `rho` of ROMS's last record. ROMS's right-hand sides are left out: after a restart they differ in the periodic boundary's columns.

## The runs

Each fault was tried once with each model. Every member that finished had the bits of the run without faults.

| Fault | Started again | From step, MITgcm / ROMS | Status |
|---|---|---|---|
| Crash: all processes of a node are killed | Its member alone, within the same second | 200 / 40 | 0 |
| Power loss: the node's link is removed first | Its member alone, 5 to 6 s after the fault | 200 / 40 | 0 |
| Freeze: the node's processes are stopped for 11 s | The same. The old attempt made no new file after the thaw | 200 / 40 | 0 |
| Blow-up: one member's viscosity is far too large | None. MITgcm exited 0 and failed its check, and ROMS exited 1 | | 1 |
| Slurm's time limit, and then the same script again | The two that were running, and not the two that were done | 300 and 200 / 140 | 75, then 0 |

Three more were tried with one model. When Slurm drained a node, ROMS's member moved. A suspension of 15 s restarted nothing. When the batch script's node crashed, MITgcm's run went on without it until it was cancelled, and a second job finished it.

**Not tried.** The nodes shared one kernel, so no power loss cost any written data. Only `tests/launch/test_recipes.py`, and files that were cut short on purpose, stand for that.

## Killing them often

Restart files were then written every 5 steps, and a random rank was killed every second or two.

| Model | Kills | Final states |
|---|--:|---|
| MITgcm | 32 | All the same |
| ROMS, with the first script | 60 | **The member that was hit differed,** by 0.005 degrees |
| ROMS, from even steps only | 20 | All the same |

ROMS's exact restart is exact only from an even step. On one rank and with no fault, restarts from steps 4, 6, 8 and 10 gave the same bits, and those from 5, 7, 9 and 11 did not. It counts the parity of its time levels from the step where it started. The runs above had missed this, since their records were 20 steps apart.

**A wrong guess.** ROMS writes a record's time before its fields, so a killed run was expected to show a half-written last record. In 16 copies, each made as a new record appeared, none did: netCDF's classic formats raise the count of records when the file is flushed. The script still passes over the last record, because that flush does not force the data to the disk.
