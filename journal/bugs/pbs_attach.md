# PBS was not told of ranks on other hosts

Hosts of a PBS job are started by ssh, so PBS neither counted their ranks nor ended them with the job.

| Option | Why not, or why |
|---|---|
| Start agents through PBS's task library | It needs that library at build time, and we have no server to test it on |
| Put `pbs_attach` before the remote command | Where it is missing or refuses, a job that ran before would not start |
| **The agent attaches its own session before it starts ranks** | Chosen. A refusal is told once, and the job runs |

A login that PBS made itself is left alone. The commands' options are from memory of their manuals. Only a script that stands in for `pbs_attach` was run, and Torque's `pbs_track` not at all.

**Test.** `launch/pbs_attach`.
