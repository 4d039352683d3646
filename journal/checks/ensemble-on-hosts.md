# `tidelock ensemble` on private hosts

A model that wrote none of it ran an ensemble on four hosts in network namespaces, with `--expel-after 5` and members of 2 s. Each fault was staged once with a stand-in for ssh, and once with `--self`.

| Members | Faults |
|---|---|
| On one host each | A power loss or a 7 s freeze of the first host, and of another. A cut of the first host for 3 s, for 7 s and for good. A cut of two hosts. A second command on a host that is cut off, and beside a run that is frozen for 25 s |
| Across two hosts | A power loss of the first host, of two in a row, and of all. A crash of two, a freeze, a drain, `tidelock stop`, `SIGTERM` to all processes of the first or second host, a new host in place of the first, a cut pair, and a flapping link |

In all 44 runs, and in one more over IPv6, the statuses were as the manual says. Every run that kept a majority and was not stopped finished all members, each with the right output.
The same command finished the others, but for one that we gave it while its links were still coming up.

## Seen

- A second command on a host that sees the folder but reaches none of the run's other hosts takes the folder after `--expel-after`, although a majority of the first run lives. The first run then exits with 75, and all members were done. A checkpoint folder passes on in the same way, since a network file system may keep a dead host's lock.
- While the first machine is silent, no member starts anywhere until it is found unreachable.

## Two seeds of `joins`

| Seed | Cause | State |
|---|---|---|
| `--machines 3 --seed 968031205` | A sponsor was paused for 3.5 s between adding a host and welcoming it, so the others rightly found that host silent | The checker was wrong. It excused a sponsor that had lost the observer, but not one that was paused |
| `--seed 2982719239` | All paths were delayed for 2 s, and three hosts joined just then. A machine was named slow for loss. From reading, the newcomers had seen none, and so made the typical figure 0 | Open. Later changes have moved this seed's run, so no test shows it |
