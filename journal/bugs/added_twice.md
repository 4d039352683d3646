# One host could be two machines

**Found by** a tester (a model).

**How it showed.** `tidelock add` took a host that was in the job: under another name, twice at once, or while its old self was silent and then woke. The loss of that one host then took two votes, or both copies of a checkpoint. A list that named two addresses of one host did the same.

**Cause.** The newcomer compared only spellings, only with live machines, and only before its admission.

**Fix.**

- A host knows itself by the addresses of all its interfaces, at the start too.
- Admissions are ordered, so the later of two finds the other in its welcome, and gives up before it has a vote.
- A newcomer waits until the job finds its old self silent. Its sponsor then announces that machine as resigned, which a majority expels at once.

**Other ways.** A lock on the host, with the old self killed by the new, needs no protocol. But after a reboot there is nothing to kill, and the dead machine would keep its vote. Announcing a crash is unsafe for a machine that is only silent.

**Cost, and what is left.** A host that returns at once after a power loss waits until its silence is noticed. An old self can no longer wake and go on. Stand-ins, names with different ports, and Slurm nodes at one address still count as apart.

**Tests.** Cases `launch/added_alias`, `listed_twice` and `machines/added_twice`. `test_a_host_joins_again_by_ssh_while_its_old_self_is_frozen` now has an `--expel-after` that it cannot outwait.
