# The end of a team

## The problem

Testers (models) found eleven ways in which 0.6.0 judged a team's end wrongly. Six gave the status 0 without the result. Members of an ensemble, which had been tested for much longer, had few of these faults.
Teams shared the members' scheduler, but had a verdict of their own, and left output and background steps to the job's end. By then nothing can be run again, and nothing tells whose a process is.

## What is shared now

`LaterWorlds::has_failed` is the one rule for both, and `AttemptStrays` follows the processes of both. A team's machine reports its end only when it has nothing left that the loss of the machine could take along. Any machine that goes before that report costs a restart, by the rule that was already there.

## How long a background step has

| Option | For | Against |
|---|---|---|
| `--linger` from the team's own end, as for a member | The simplest | In 0.6.0 a step had until the job's end. A packer of a minute in a job of hours would now fail that job |
| No wait, but fail the job if the machine is lost | Few lines | One hiccup ends the job, which teams are there to prevent |
| No limit | No clock | A forgotten monitor hangs the job |
| **`--linger` from when no team has a rank** | It is what the manual says of any job | A monitor holds its team's slots until then |

We took the last. A team that waits for slots has no ranks, so a monitor cannot keep it waiting for ever. The step is then [left to the job](bugs/step_beside_waiting_team.md), and not killed. "Has a rank" is not "has not finalized", since results are often written after `MPI_Finalize`. A machine that waits for steps therefore says so, in the set of leftovers that reports already had.
The agent tells the engine for how long a slow reader has held output up, and that time is given back, as at the end of a job.

## What a failed step does

A failed rank ends the job at once. For a step, that would kill other teams' work and skip the last saves, where 0.6.0 finished the job and then exited with 1. So such a team is over, with a status that the job takes at its end. A team that never called `MPI_Init` is treated alike.
A step that is killed from outside also gives 1, as the manual says, and no restart.

## During a stop

At first a warned team waited for nothing, since it could not be done. That stopped being true when a team that saves was allowed to finish within the grace. It now waits as long as it may pass, and a warned attempt that has skipped a wait says so, so that it cannot pass later. As for a member, nothing vouches for a step on a host whose processes have all had `SIGTERM`.

## When output is safe

The job's own hold is released when `mpiexec` has heard the host's state, because it can then fail the job by itself. A team needs more, since it is to be run again. The agent already kept each message until `mpiexec` had written it, so it now counts them, and answers when the team's last one has gone.

## Checking it

`tests/launch/test_statuses.py` takes the ends that the tests of plain jobs have, and runs each as a job, a team and a member, with and without an earlier restart, in C and in Python. The whole cross of 205 found no further bug once the fixes were in, so the suite keeps 124. On 0.6.0, three of the nine ends of a background step were judged wrongly after a restart.
