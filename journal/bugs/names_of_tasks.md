# Only the taker, and only one spelling, tied a state to its task

Found by a tester (a model), as three bugs.

| Case | How it showed |
|---|---|
| `lab/named_task` | With the name `members/002`, the team that took over a dead one's task was refused its first offer, and the job ended |
| `lab/late_tasks` | With such names, tasks were handed out after `SIGTERM` |
| `lab/lone_taker` | If rank 0 alone took, the others seemed to owe saves of finished tasks. The stop used all of its grace, and called them unwritten |

**Cause.** A name ended with its task, and passed on with it, only if it was exactly `QUEUE/TASK`, and only at the ranks that made the Queue call.

**Fix.** A name that is restored while a task is held belongs to that task. Its claim says so, and yields to the next holder of the same task. When the task ends, the taker tells the group's other members. To go by a name's first offer would have tied a team's running totals to its first task.

**Tests.** Those three cases.
