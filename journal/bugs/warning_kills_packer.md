# A scheduler's warning killed a background step, and the member was done

Found by a tester (a model), under Slurm.

**How it showed.** A rank's script had ended, and left `gzip` packing. `scancel -s HUP` killed that 1 s later. The check read only the model's output, so the member was done with a cut archive.

**Cause.** A leftover's death soon after its script's end passes for the script's doing. Only a `SIGTERM` to the engine overruled that.

**Fix.** The engine notes the warnings that it gets after a rank's end, and the signals of which that rank's leftovers die. A signal in both fails the attempt, as `killed`. The verdict waits the usual 250 ms, since the engine may be signalled last.

**Not chosen.** To count a warning from before the rank's end. A monitor that died of it hours earlier is adopted only then, and would cost a finished member a restart.

**Cost.** None on a hot path.

**Test.** `test_no_check_passes_an_attempt_whose_stray_died_of_a_warning`.

**What the fix broke.** A later tester (a model) showed that a script may end its own monitor with the same signal as a later warning. A sound attempt is then run again. That is open, and `ensemble/own_monitor_then_warning` is expected to fail.
To forget deaths from over 250 ms before the warning would mend it. But a scheduler that reaches the engine that late could then make a member done with a cut result, so it was not tried.
