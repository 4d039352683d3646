# Kept saves, members' saves, and the last save without one launcher

Four things that the State calls promise were missing, all about the disk. Most of the work was deciding who may say that a job has ended.

## Several saves of a name

The catalog had one entry for each name. Version 2 lets a name repeat, and nothing else changes.

| Question | Options | Choice |
|---|---|---|
| When a folder becomes version 2 | At the first open; or when a name first has two saves | The second. A job that only restores then rewrites nothing, so it works on a full disk, and release 0.5.0 can still open the folder. The change-over is one ordinary commit, and needs no step of its own |
| Where `--restore-before` acts | In the registrar; by rewriting the catalog at the start; or in the cataloguer's look-up | The look-up. No note or list changes, and a job that goes back and dies has destroyed nothing |
| The saves that a job went back past | Delete them at its first save; or let them age out | They age out. Deleting suits a model that blew up, but a wrong `STEP` would then cost the good saves. What this gives up: with `--checkpoint-keep 2`, the first new save pushes out the one that the job went on from, and the bad one stays |
| When a lower `--checkpoint-keep` takes effect | At the start; or at each name's next save | The second, so that a forgotten option costs nothing until the job saves |

A save that is written again, because its pack was lost, must not count twice. So saves are ordered by their ids, and not by their arrival. One unit test then failed, since its later term drew lower ids than the earlier one. The product never does.

A save whose pack vanishes during its commit is taken back. That used to be a second commit with the old entry. With several saves it must also bring back the one that was pushed out, so the second commit starts from the catalog before the first.

## Members' saves

An ensemble has one ordinary checkpoint folder, within `.tidelock`.

| Option | Verdict |
|---|---|
| A folder in each member's own | It would move with the member, but each needs a cataloguer, and a machine could no longer write many members' saves as one pack |
| One beside `.tidelock` | Deleting a damaged history would leave saves that nothing ties to a model |
| **One within `.tidelock`** | The run's number is the job's number there, and its `job-` file fences both |

Names began with the member's place in the list, which differs from run to run, and long ones ended in `std::hash`, which may differ from release to release. They now have the member's name and XXH3. The engine adds the prefix, since only it knows the names: a wrapper script can change `$TIDELOCK_MEMBER`.

**Tasks.** At first a task's save had its member's prefix too. So it did not follow the task, and a member that dropped a queue left the others' saves for a new queue to restore, which was a wrong answer. The engine cannot go by the name's form: two members that each save `restart/0` would then restore each other's. So the rank marks the call if it knows such a queue. The ranks of a save or restore agree on that first, since only one of them may make Queue calls. A queue called `#0` would share names with member 0, and is refused.

**Dropping.** The saves of a done member leave memory at once, but the disk only once its result is there. The leader records results and the cataloguer may be on another machine, so the cataloguer looks at the member's marks itself. A message from the leader would need repeating after the loss of either. A look also covers what a killed run left.

A wrong guess: the catalog could be made at the first save, so that ensembles of unchanged models pay nothing. But packs without a catalog are how a reader knows that both copies are lost. The empty catalog is made at the start. The cataloguer does stay away from a folder with no pack, so such an ensemble hears of no trouble with it.

**The end.** A job's last writes wait on its first world, which in an ensemble has ended before anything starts. So the leader asks every live machine, once it would otherwise conclude. If the run goes on after all, the round is abandoned, or its answers would be taken for those of the real end. A round that lacks descriptors gives no answer.

The cataloguer waits for a done member's outer mark. That was skipped if the member had made its link itself, and the run never ended.

**Stopping a member.** Its ranks that make State or Queue calls get no `SIGTERM`. A machine kills the attempt once its own ranks owe no save. The machines' flags merge by "or", so they cannot wait for each other. A group with no rank on the quickest machine can thus lose its last save.

## SIGTERM where each host has its own launcher

The survey that is chosen here has since given way to gossip: see [one-stop](one-stop.md).

With `--self` or `srun`, one host's `SIGTERM` may be its shutdown, or the whole job's end. The first must cost one host. In the second no host may leave early, or the others lose their majority, copies or cataloguer in the middle of their saves.

| Option | Verdict |
|---|---|
| Each host saves and leaves | The first to leave aborts the groups that have yet to save |
| Any host's signal stops a job that saves | A drained node would end a run of 18 hours |
| A flag in the gossip | The cleanest, but it adds to the wire and to the judging of ends, for something that happens once |
| **Each host saves at once, and the first live machine asks all whether they had the signal** | It uses the port that `tidelock status` uses. If all say yes, it tells them, and ends the job once all is written |

A host that hears nothing for 5 s gives its ranks the signal after all. So a lone host's ranks get it later than they did, and have saved by then.

Slurm may signal its tasks and nothing else. Their handlers count themselves in the machine's page, and the engine takes it for the host's signal when all its saving ranks wait there. At the end they get `SIGTERM` and not `SIGKILL`, so that each can exit with the job's status.

## Not built

- A host that lives but cannot be reached over TCP by the first live machine makes the signal count as each host's own.
- The survey is one machine calling all, ten times a second. It has not been measured beyond a few hosts.
