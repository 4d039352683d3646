# Journal

These entries give the reasons for Tidelock's design: each problem, the options with their numbers, and what failed. An entry tells of the time when it was written, so [the manual](../docs/README.md) is the place for today's behaviour.
Older entries use old names and old folders of cases, to which [names](names.md) is the key. The [glossary](../docs/internals/glossary.md) has today's terms.

## Epochs, locks and reports

| Entry | Subject |
|---|---|
| [01-epochs-and-failure](01-epochs-and-failure.md) | How passive-target epochs and news of failures interact |
| [02-flush-against-reclaim](02-flush-against-reclaim.md) | Settling the race between an acknowledgment and a reclaim |
| [03-leases](03-leases.md) | Keeping abandoned requests from landing late |
| [asking-the-origin](asking-the-origin.md) | The same promise without trust in a clock |
| [ends-before-news](ends-before-news.md) | Why news of a failure never overtakes a write |
| [unanswered-unlocks](unanswered-unlocks.md) | An unlock that was applied, and whose answer was lost |
| [completing-calls](completing-calls.md) | No success for a write that was not saved, also with threads |
| [intents](intents.md) | The turns of `MPI_Win_lock_all` and exclusive locks |
| [round-trips](round-trips.md) | The two assertions that take a step from four round trips to one |
| [fewer-questions](fewer-questions.md) | Dating locks in gates, and counting the echoes of every link |
| [rounds](rounds.md) | Waking a rank once in a step, and running a crowded core in rounds |
| [dense-step](dense-step.md) | What a dense step costs: bursts, meetings in rounds, page faults, and steps in pairs |
| [smaller-epochs](smaller-epochs.md) | When a link compresses the data of epochs |
| [remembering-strips](remembering-strips.md) | Predicting a strip from its own past, and why the meetings of offers stay |
| [late-unlocks](late-unlocks.md) | Answers that ride on later strips, with few ranks to a core |
| [short-steps](short-steps.md) | When a worker runs on a core that several computing ranks share |
| [one-repair-a-death](one-repair-a-death.md) | Why a lock's queue waits for the first rank that is told of a report |
| [patient-jobs](patient-jobs.md) | Why an unchanged program waits out a silence |
| [04-ranges](04-ranges.md) | Exact ranges, paid for only at a reclaim |
| [range-tiles](range-tiles.md) | Ranges in batches, and long jobs in slices |
| [report-digests](report-digests.md) | Noticing a plain store into a report's bytes |
| [one-write-path](one-write-path.md) | One function records every write to a window |
| [suspicions-cleared](suspicions-cleared.md) | Suspected bugs that reading ruled out |

## Within a machine

| Entry | Subject |
|---|---|
| [06-same-machine](06-same-machine.md) | Epochs through the engine, or by the rank itself |
| [gates](gates.md) | Direct stores for every kind of epoch |
| [gate-lines](gate-lines.md) | Taking turns for a gate's lock |
| [gate-steps](gate-steps.md) | Writing through a gate in steps |
| [single-stores](single-stores.md) | One store at a time, which replaced those steps |
| [wide-sweep](wide-sweep.md) | The slowest rows of a sweep over all one-sided calls |
| [08-lanes](08-lanes.md) | Local messages that go round the engine |
| [boards-and-shelves](boards-and-shelves.md) | Shared buffers for collectives, and send pools for messages |
| [delegation](delegation.md) | An owner that is inside MPI makes the copies to and from its own arrays |
| [own-arrays](own-arrays.md) | Rows of short operations, creating one of many windows, reuse in `MPI_Alloc_mem`, and forks |
| [win-create](win-create.md) | Moving a program's pages to speed up `MPI_Win_create`, since removed |
| [isolation](isolation.md) | Keeping one rank's overrun from other ranks' memory |
| [halted-processes](halted-processes.md) | Finding a rank that a debugger or a freezer has stopped |

## The engine and the network

| Entry | Subject |
|---|---|
| [07-waiting](07-waiting.md) | Waiting when engines have no core of their own |
| [13-engine-threads](13-engine-threads.md) | One engine thread, and attempts at a second |
| [workers](workers.md) | A worker on each core |
| [bounded-turns](bounded-turns.md) | Why heavy work does not pass for a fault |
| [data-path-parts](data-path-parts.md) | Splitting `DataPath` into parts |
| [09-packet-loss](09-packet-loss.md) | The hot queue under packet loss |
| [lossy-paths](lossy-paths.md) | What one host's packet loss costs, and repeating frames |
| [14-short-cuts](14-short-cuts.md) | Resuming a stream between two cuts |
| [11-large-copies](11-large-copies.md) | Copies of large puts, on two kinds of host |
| [12-packets](12-packets.md) | Transports compared, and merging requests |
| [bypass](bypass.md) | Short frames as datagrams |
| [postcards](postcards.md) | Messages straight between ranks, since removed |
| [early-copies](early-copies.md) | Their safe successor, a worker that keeps the core, and both short and long copies between real machines |
| [bulk-beside-epochs](bulk-beside-epochs.md) | A window that keeps long puts out of the way of short epochs |
| [crowds](crowds.md) | Relays for a target that a thousand machines want |
| [full-paths](full-paths.md) | Telling a full path from a sick one |
| [turns-of-aliases](turns-of-aliases.md) | Windows of two ranks over the same bytes take turns |

## Membership and worlds

| Entry | Subject |
|---|---|
| [failure-detector](failure-detector.md) | Gossiping evidence of life |
| [expulsion](expulsion.md) | Agreeing on who has failed |
| [slow-machines](slow-machines.md) | Naming a machine that is slow, and no other, and what one costs the ensemble |
| [final-cut-off](final-cut-off.md) | Why being cut off is final |
| [start-and-end](start-and-end.md) | The last message of the roll call, and the first close at the end |
| [directory](directory.md) | A directory of machines, ranks and worlds that can grow |
| [new-ranks-in-engines](new-ranks-in-engines.md) | Choosing slots, using them again, and the status of a job with several worlds |
| [attempts-as-worlds](attempts-as-worlds.md) | Where an ensemble's scheduler runs, how an attempt gets its cause, and what a slot's turn-around costs |
| [teams](teams.md) | Crash-only restarts on the ensemble's scheduler, moves, early expulsion and joining again |
| [end-of-a-team](end-of-a-team.md) | One rule for teams and members, and how long a team waits for its steps and output |
| [example-on-teams](example-on-teams.md) | The storm-surge example without its own recovery, and the two designs side by side |
| [news](news.md) | Telling only those who take part, and dropping what all have heard |
| [joining](joining.md) | Machines that join and retire, and why the small quorums stay safe |

## Checkpoints and recovery

| Entry | Subject |
|---|---|
| [queues](queues.md) | Tasks over a mirrored window, with no lock held across a round trip |
| [mirrored-windows](mirrored-windows.md) | One server on three machines, placed by views |
| [images-in-the-catalog](images-in-the-catalog.md) | Joining the path of mirrored windows to the folder with that of checkpoints |
| [late-holders](late-holders.md) | Pings and a view, rather than commits on two of three |
| [fenced-crashes](fenced-crashes.md) | No crash is known without the placements that saved writes rest on |
| [checkpoints](checkpoints.md) | Who decides, where the copies are, and how changes are found |
| [checkpoints-in-a-changing-job](checkpoints-in-a-changing-job.md) | Stores by slot, failure domains, drains, saves in the background, and saves that every list forgot |
| [who-may-save](who-may-save.md) | Two teams under one name, and the holders of a dropped queue's tasks |
| [queue-identity](queue-identity.md) | Keeping a dropped queue's takers, saves and results out of the next |
| [assurance](assurance.md) | Keeping a replaced attempt from changing files |
| [state](state.md) | Saving arrays in place: labels, which offers meet, the interval, turns, and the end by `SIGTERM` |
| [one-stop](one-stop.md) | Who decides that a job stops, and how nothing is confirmed after its last image |
| [last-saves](last-saves.md) | Several saves of a name, members' saves on disk, and `SIGTERM` where each host has its own launcher |
| [short-of-memory](short-of-memory.md) | Saving where a machine cannot hold a second set of copies |
| [scattered-arrays](scattered-arrays.md) | Restoring arrays that have gaps: the rank stores them, field by field |
| [small-machines](small-machines.md) | One team on each machine of 4 GiB: room for ranks, booking and clearing, and the storm |
| [copies-beside-epochs](copies-beside-epochs.md) | Keeping copies out of the way of epochs, and of restores |
| [coded-copies](coded-copies.md) | Keeping copies compressed, and a restore that is the repair |
| [smaller-saves](smaller-saves.md) | Compressing the copies that cross machines |
| [cost-of-a-save](cost-of-a-save.md) | Where a save's time and bytes go, a tighter code, and each aim for checkpoints as last measured |
| [checkpoints-in-a-storm](checkpoints-in-a-storm.md) | Handing names to machines that join, and captures that wait for no other machine |
| [checkpoints-on-disk](checkpoints-on-disk.md) | One catalog, packs by machine, and keeping late writers out |
| [spares](spares.md) | Spares and replacements |
| [respawn](respawn.md) | Respawning and spawning in the library, and when a rank of a later world may end |
| [agreement](agreement.md) | Agreement, and creating communicators with it |
| [ensembles-of-programs](ensembles-of-programs.md) | The scheduler and the folder of `tidelock ensemble` |
| [ensemble-recovery](ensemble-recovery.md) | The ensemble's first design for recovery |
| [storm-on-teams](storm-on-teams.md) | Goodput on teams at a loss every 60, 15 and 8 s, beside the old design, and one real pod |
| [dense-storm](dense-storm.md) | The dense job on teams at full size: two storms, two calm runs, and where their time went |
| [full-saves](full-saves.md) | Saving 9 GB a machine: what it costs, fresh pages, no save before a task's end, and a restore through a second loss |
| [full-calm](full-calm.md) | Why that job was half idle: bound ranks, and the meetings of offers |
| [full-storm](full-storm.md) | Two storms of 4,096 ranks of 256 MiB on real machines, with one lost every minute |
| [standing-still](standing-still.md) | Last saves that block, when a world may stand still, one clock for each name, and meetings of steps that have become slow |
| [moving-teams](moving-teams.md) | Moving teams off a machine that is not sick, but sets their pace |
| [restart-phases](restart-phases.md) | Where the restart of a pod goes on real machines, and why fuller views did not shorten it |
| [pacing-short-tasks](pacing-short-tasks.md) | What a dense save really costs, and why no other interval gains a point |
| [spreading-teams](spreading-teams.md) | Giving half of a crowded machine's teams to an empty one, during a run and at its end |
| [moves-that-pay](moves-that-pay.md) | What each move gained at full size, and why moves came late |
| [storm](storm.md) | 16,384 ranks on real machines, while one is lost every minute |
| [ensemble-that-heals](ensemble-that-heals.md) | How it outlives its ranks and its job, and measures goodput |
| [ensemble-at-scale](ensemble-at-scale.md) | Its waits, queues and greatest possible speed |
| [deciding-a-drop](deciding-a-drop.md) | Deciding a drop before the folder is touched |
| [making-a-list-again](making-a-list-again.md) | Making a lost list again |
| [proving-a-shared-folder](proving-a-shared-folder.md) | Proving that every host sees the present folder |
| [last-copies](last-copies.md) | Expelling no machine that has a last copy or is coming back, and doing without one whose links are stuck |
| [overlapping-silences](overlapping-silences.md) | What the rule of early expulsion costs at random, setting several machines aside, and the survivor that was aside |
| [silent-list-keepers](silent-list-keepers.md) | Setting a silent machine aside, and why lists did not become shards |
| [recorders](recorders.md) | Recorders: what outlasts a checkpoint's list |

## The MPI library

| Entry | Subject |
|---|---|
| [api-description](api-description.md) | One description for every binding |
| [handles-and-errors](handles-and-errors.md) | Checked handles, and error codes |
| [datatypes](datatypes.md) | How a datatype is stored and walked |
| [messages](messages.md) | The message protocol |
| [deputy](deputy.md) | A thread that keeps long transfers going between MPI calls |
| [collective-algorithms](collective-algorithms.md) | How the collectives are built |
| [same-bits](same-bits.md) | Sums that do not depend on where ranks lie |
| [costs-of-large-communicators](costs-of-large-communicators.md) | Splits, groups, all-to-all calls and idle links at thousands of ranks |
| [age](age.md) | Erasing old attempts, a welcome that does not grow, 18 hours of losses, and what still grows |
| [costs-that-grow](costs-that-grow.md) | The costs that grow with a job's size or age, measured against their targets |
| [collectives-under-failure](collectives-under-failure.md) | When a collective gives up |
| [files](files.md) | MPI-IO |
| [flushing-data-files](flushing-data-files.md) | Flushing netCDF and HDF5 before a save, without being linked to them |
| [file-lock-around-the-check](file-lock-around-the-check.md) | Ordering a paused holder's file write |
| [files-unrelated-lock](files-unrelated-lock.md) | A nonblocking write whose rank holds some other lock than the file's |
| [files-one-simpler-rule](files-one-simpler-rule.md) | The same locks on every file system, refusals in place of substitutes, and the tests that this outdates |
| [fortran](fortran.md) | Modules of interfaces over C++ entry points |
| [fortran-descriptors](fortran-descriptors.md) | Passing buffers by the compiler's own descriptors |
| [fortran-check](fortran-check.md) | Refusing wrong Fortran calls at build time |
| [python-owners](python-owners.md) | Keeping Python's buffers alive |

## Launching and installing

| Entry | Subject |
|---|---|
| [launcher](launcher.md) | An agent for each machine |
| [binding](binding.md) | Binding ranks when there are cores to spare |
| [leftovers](leftovers.md) | One rule for what ranks leave running |
| [reserved-spool](reserved-spool.md) | Room for the output of a host that has lost `mpiexec` |
| [slurm-and-other-mpis](slurm-and-other-mpis.md) | Fitting in with Slurm and other MPIs |
| [step-for-each-node](step-for-each-node.md) | A Slurm step for each node |
| [record-of-a-run](record-of-a-run.md) | Reading events that several machines wrote, and counting messages |
| [unchanged-models](unchanged-models.md) | MITgcm and ROMS through faults under Slurm |
| [srun](srun.md) | Starting ranks with `srun`, through PMI-2 |
| [ipv6](ipv6.md) | Which version of IP a job uses |
| [old-systems](old-systems.md) | Building on the systems that clusters run |
| [bad-hosts-in-ensembles](bad-hosts-in-ensembles.md) | Bad hosts in an ensemble |
| [done-on-proof](done-on-proof.md) | A member is done only on proof |
| [exit-records](exit-records.md) | How the ends of wrapped programs and background steps are known, the time limit, and Python's open files |
| [end-on-proof](end-on-proof.md) | A machine ends only when its output is accounted for |
| [tracing-members](tracing-members.md) | Tracing a member's processes |

## Measurements

| Entry | Subject |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size beside its limit, as of 0.5.0 |
| [time-accounts](time-accounts.md) | Counting where a run's time goes, naming who holds it up, and what that costs |
| [05-baseline](05-baseline.md) | The first commit that did the whole job |
| [benchmark-fairness](benchmark-fairness.md) | Configuring the other MPIs fairly |
| [independent-workloads](independent-workloads.md) | Programs written without sight of the benchmark, and why they gain less |
| [figures-beside-releases](figures-beside-releases.md) | An earlier comparison with them, and which rows were slower than 0.4.0 |
| [costs-of-the-full-size-work](costs-of-the-full-size-work.md) | Which rows that work slowed, and State, mirrored windows and queues from each language |
| [figures-for-0.6.0](figures-for-0.6.0.md) | The runs behind the manual's comparison with the peers, and the rows that it leaves out |
| [short-calls-again](short-calls-again.md) | Winning back short epochs and Python's queue calls, and what is still slower than in 0.5.0 |
| [figures-of-earlier-commits](figures-of-earlier-commits.md) | The manual's figures before it was cut down to one commit: large jobs, bare sockets, slow machines and more |
| [figures-after-the-fixes](figures-after-the-fixes.md) | The runs behind an earlier comparison with the peers |
| [figures](figures.md) | That comparison before the fixes of 0.2.0 |
| [figures-before](figures-before.md) | Earlier figures for that comparison |
| [speed](speed.md) | What went wrong in taking those |
| [call-timings](call-timings.md) | Every family of calls, before workers and shared buffers |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The speed that the fixes cost |
| [10-real-machines](10-real-machines.md) | The first runs on separate machines |
| [real-machines-2](real-machines-2.md) | The second set of runs on separate machines, with [a timeline](timeline-1000-machines.png) on 1,000 of them |
| [real-machines-3](real-machines-3.md) | The third set of runs on separate machines |
| [real-machines-4](real-machines-4.md) | 65,536 ranks on 500 machines, the full data, and the share of the bound |
| [teams-on-real-machines](teams-on-real-machines.md) | Teams and queues through real faults on 18 machines, and their launch and restarts on 130 |
| [processor-quota](processor-quota.md) | What limits the ensemble on one-core machines |
| [costs-of-fixes](costs-of-fixes.md) | What the fixes since `b96f799d` cost |

## Testing

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | Checking from inside every window's memory |
| [history-checker](history-checker.md) | Judging histories without a shared clock |
| [audit](audit.md) | An independent audit of the promises |
| [audit-programs](audit-programs.md) | Varying the programs as well as the faults |
| [one-checker](one-checker.md) | Merging two recorders and checkers |
| [fault-tests](fault-tests.md) | How fault tests order their steps |
| [fault-runs](fault-runs.md) | Early runs of those tests |
| [chance-in-tests](chance-in-tests.md) | Tests that failed by chance |
| [points-and-delays](points-and-delays.md) | Holding threads at named points, seeded delays, and a shorter CI |
| [ci-time](ci-time.md) | Where CI's time goes, and what shortened it |
| [reaped_state](bugs/reaped_state.md) | A dead process passed for alive in a test |
| [unit_shard_limit](bugs/unit_shard_limit.md) | A shard of the unit tests ran past its limit |
| [shared-cores](shared-cores.md) | Letting tests that mostly wait share cores |
| [own-cores](own-cores.md) | Giving tests their own cores |
| [thread-sanitizer](thread-sanitizer.md) | The engine under ThreadSanitizer |
| [chance-files-and-messages](bugs/chance-files-and-messages.md) | Failures by chance: files, messages and Python |
| [races_in_spawning_tests](bugs/races_in_spawning_tests.md) | Tests of new ranks that could fail by chance |
| [empty_machine_race](bugs/empty_machine_race.md) | A save outran the stop of its machine in a test |

## Reviews

| Entry | Subject |
|---|---|
| [caveats](caveats.md) | Each caveat of the manual, and whether it hid a bug |
| [changed-tests](changed-tests.md) | Tests that changed when the engine was rewritten |
| [strictness-of-changed-tests](strictness-of-changed-tests.md) | Tests that changed with the later fixes |
| [checks/delegation](checks/delegation.md) | Trials of owners' copies under stops and kills, and of the library's fault handler |
| [checks/assertions-and-news](checks/assertions-and-news.md) | Trials of the two window keys, lossy hosts, revocations and spares |
| [checks/directory-and-simulator](checks/directory-and-simulator.md) | Trials of the directory, the data path's parts and the simulator |
| [checks/late-writes-and-endings](checks/late-writes-and-endings.md) | Trials of five late fixes: released locks, closed links, an ensemble's end and file writes |
| [checks/disk](checks/disk.md) | Trials of checkpoint folders under kills, power cuts, damage and rival jobs |
| [checks/ensemble-on-hosts](checks/ensemble-on-hosts.md) | Trials of `tidelock ensemble` under cuts, freezes and power losses |
| [checks/fast-paths](checks/fast-paths.md) | Trials of early copies, guarded loops, structs in gates and delegation under faults |
| [checks/dying-ranks](checks/dying-ranks.md) | Trials of the look for deaths: two ways in which a live rank was taken for dead |
| [checks/fresh-reader](checks/fresh-reader.md) | A model written from the manual alone, and trials of reports, subnets, batch scripts and PBS |
| [checks/healing](checks/healing.md) | Trials of new ranks and the ensemble under deaths, drains, joins and cuts |
| [checks/languages](checks/languages.md) | Trials of logs at an abort, Python's endings, freed receives and `mpifort`'s check |
| [checks/last-changes](checks/last-changes.md) | A review of changed tests, and trials of the new compression, the ensemble's saves and freed servers |
| [checks/last-check](checks/last-check.md) | The recorded check of the promises before 0.5.0, with its counts and what it left out |
| [checks/launcher](checks/launcher.md) | Trials of host lists, Slurm's steps, exit statuses and leftovers |
| [checks/leases](checks/leases.md) | Trials of dates in gates, other links' echoes and early copies, under cuts and still clocks |
| [checks/locks](checks/locks.md) | Trials of the promises under load, of intents, and of busy machines |
| [checks/protocol](checks/protocol.md) | Fresh seeds after joins and retirements, the strictness of the checkers, and the proof of the quorums |
| [checks/release](checks/release.md) | Release 0.5.0: its packages and demos, programs of 0.4.0 on its library, and the outside suites |
| [checks/reports-and-files](checks/reports-and-files.md) | Trials of report digests, programs' file locks and late file changes |
| [checks/saves](checks/saves.md) | Trials of saves in the background, and of checkpoints while every machine is replaced |
| [checks/saves-in-a-storm](checks/saves-in-a-storm.md) | Trials of names that change hands, of the order of captured saves, and of spare blocks |
| [checks/second-look](checks/second-look.md) | Trials of the fixes that those checks made |
| [checks/shared-writes](checks/shared-writes.md) | Trials of the questions about conflicting writes: starved locks, silent machines and overlapping windows |
| [checks/smaller-saves](checks/smaller-saves.md) | Trials of compressed saves, repairs and restores |
| [checks/simulator](checks/simulator.md) | Two staged stories in place of seeds, a death that was never gossiped, and a review of changed tests |
| [checks/splits](checks/splits.md) | Trials of large splits, groups, all-to-alls and drains, and how long a lossy host stays |
| [left-out-of-the-manual](left-out-of-the-manual.md) | Timings and details that the reference pages and those on the design no longer carry |
| [known-issues-table](known-issues-table.md) | Known issues as one table, and what the pages for operators gave up or had wrong |
| [layout-review](layout-review.md) | The source, read as a stranger would |
| [layers](layers.md) | Making the library's folders depend one way |
| [names](names.md) | Old names and their replacements |
| [lost-commits](lost-commits.md) | Hashes that the journal names and the history lacks |
| [testers-of-0.5.0](checks/testers-of-0.5.0.md) | Testers' trials of 0.5.0 and of its fixes |
| [leads-in-messages](checks/leads-in-messages.md) | Testers' leads in messages, Fortran and Python |
| [testers-of-later-fixes](checks/testers-of-later-fixes.md) | Testers' trials of the later fixes |
| [unexplained](checks/unexplained.md) | Membership: what was seen once, or only suspected |
| [weaker-promises](weaker-promises.md) | Where the manual promises less than it did |
| [chance-core-and-network](checks/chance-core-and-network.md) | Failures by chance: the core and the network |
| [chance-launch-and-ensembles](checks/chance-launch-and-ensembles.md) | Failures by chance in the tests of the launcher, ensembles and folders |
| [stalled-rehearsal](checks/stalled-rehearsal.md) | Two network cases failed in one stall of the host |
| [testers-of-the-third-landing](checks/testers-of-the-third-landing.md) | Testers of the third landing |
| [exit-before-init](checks/exit-before-init.md) | An exit before MPI_Init that did not end a job |
| [testers-of-the-fourth-landing](checks/testers-of-the-fourth-landing.md) | Testers of the fourth landing |
| [chance-checkpoints-and-slurm](checks/chance-checkpoints-and-slurm.md) | Failures by chance in the tests of checkpoints, the launcher and Slurm |
| [chance-members-and-signals](checks/chance-members-and-signals.md) | Failures by chance in the tests of members and signals |
| [margins-of-links](checks/margins-of-links.md) | Failures by chance: the margins of links, machines and health |
| [first-users-of-folders-and-the-example](checks/first-users-of-folders-and-the-example.md) | A first user's trials of kept saves, members' saves, silences and the example |
| [first-users-of-teams](checks/first-users-of-teams.md) | A first user's trials of teams, State and queues |
| [teams-and-queues-recorded](checks/teams-and-queues-recorded.md) | Teams, State, mirrored windows and queues, recorded under faults |
| [lists-and-folders-recorded](checks/lists-and-folders-recorded.md) | Lists, names, folders and the example, recorded under faults |
| [late-holders-and-tight-saves-recorded](checks/late-holders-and-tight-saves-recorded.md) | Late holders, double silences, tight saves and moving halves, recorded under faults |
| [testers-of-the-fifth-landing](checks/testers-of-the-fifth-landing.md) | Testers of the fifth landing |
| [changed-tests-of-the-teams-round](checks/changed-tests-of-the-teams-round.md) | A second reader's verdict on each test that changed after `4e57cece` |
| [tight-saves-and-late-holders](checks/tight-saves-and-late-holders.md) | A second reader on absences, late holders and the clearing of room: one write that was taken back, and its fix |
| [open-bugs-before-0.6.0](checks/open-bugs-before-0.6.0.md) | Three bugs that were fixed before the release, and tests for three that were not |
| [new-data-paths](checks/new-data-paths.md) | Rows, the deputy, series and `MPI_Alloc_mem` under a second person's use, and the one story in 8,000 |
| [chance-drains-and-growth](checks/chance-drains-and-growth.md) | Two tests that failed in CI by chance, and what the suite shows on an overloaded host |
| [changed-tests-of-folders-and-the-example](checks/changed-tests-of-folders-and-the-example.md) | A second reader's verdict on each test that changed after `1e9a6021` |
| [changed-tests-of-the-full-size-runs](checks/changed-tests-of-the-full-size-runs.md) | A second reader's verdict on each test that changed after `6e2ad70e`, and on new tests that depended on the host |
| [changes-before-0.6.0](checks/changes-before-0.6.0.md) | A second reader on the code, tests, CI and manual that changed after `02f6aa48`: three faults, and one shortened test |
| [newcomer-0.6.0](checks/newcomer-0.6.0.md) | The shortened manual, the package, and the programs and folders of 0.5.0, as a new user tries them |
| [release-0.6.0](checks/release-0.6.0.md) | The last recorded check of the promises: two faults in the proof of crashes, and silences in turns |
| [testers-after-0.6.0](checks/testers-after-0.6.0.md) | What testers found in 0.6.0 and in its first fixes, the tests that changed, and what the fixes cost |

## Bugs

Each entry in `bugs/` tells of one bug or a few related ones, with the cause and any fixes that were tried. The manual lists [those that are open](../docs/known-issues.md).

### Epochs and locks

| Entry | Subject |
|---|---|
| [await-store](bugs/await-store.md) | `MPIX_Win_await` slept through a store that a flush had completed |
| [class_changes](bugs/class_changes.md) | An epoch's error changed its class |
| [dead-segment](bugs/dead-segment.md) | `MPI_Win_lock_all` let a rank load a dead rank's segment |
| [early-unlock](bugs/early-unlock.md) | `MPIX_Win_unlock_begin` let an outer lock go before the inner one was granted |
| [flush-within-a-put](bugs/flush-within-a-put.md) | One thread's flush came between the parts of another's put |
| [freed-is-failed](bugs/freed-is-failed.md) | A live rank was taken for failed because it had freed a window |
| [held-by-third](bugs/held-by-third.md) | One machine's pause held up a rank's operations to the others |
| [idle-flush-all](bugs/idle-flush-all.md) | `MPI_Win_flush_all` with nothing to complete |
| [lazy-lock](bugs/lazy-lock.md) | `MPI_Win_flush_all` waited for another thread's lazy lock |
| [lock-all-order](bugs/lock-all-order.md) | Calls overtook a lock that was not yet granted |
| [mixed-rejection](bugs/mixed-rejection.md) | Another thread's put let a rejected put land in a dynamic window |
| [mpix_call_bound](bugs/mpix_call_bound.md) | An `MPIX_Win_` call did not turn on the 5 s bound |
| [no_mem_epoch](bugs/no_mem_epoch.md) | A rank with no memory left its epoch half done |
| [overtaken-reader](bugs/overtaken-reader.md) | A reader that was passed over saw half an update |
| [paused-sharer](bugs/paused-sharer.md) | A paused holder of a shared lock failed waiters that could have joined it |
| [polling-by-request](bugs/polling-by-request.md) | Polling by request or by `MPI_Win_sync` never ended |
| [post_after_fence](bugs/post_after_fence.md) | Post and start hung after a failed fence |
| [revoked_creation](bugs/revoked_creation.md) | Making a window hung during a revocation |
| [slept-through-cut-off](bugs/slept-through-cut-off.md) | A machine that slept through a cut-off waited again |
| [starved_lock](bugs/starved_lock.md) | Epochs of `MPI_Win_lock_all` starved an exclusive lock |
| [stuck-arbiter](bugs/stuck-arbiter.md) | Waits for an intent that outlasted their bound |
| [traced-thread](bugs/traced-thread.md) | A holder kept its lock while a debugger stopped one thread |
| [begun_unlock_turn](bugs/begun_unlock_turn.md) | A begun unlock kept its turn, and deadlocked with `MPI_Win_lock_all` |
| [dead_newcomer_turn](bugs/dead_newcomer_turn.md) | A window's turn never passed after a respawned rank had died |
| [exec_in_place](bugs/exec_in_place.md) | An `exec` went unnoticed if the stack did not move |
| [overtaken_writer](bugs/overtaken_writer.md) | One pause made readers wait 4 s for each of a writer's nested locks |
| [alias_convoy](bugs/alias_convoy.md) | Each aliased window in the line cost a round trip |
| [overtaken_test_race](bugs/overtaken_test_race.md) | The test of an overtaken rank's deadlock failed by chance |
| [starving_threads](bugs/starving_threads.md) | Threads' overlapping epochs starved `MPI_Win_lock_all` |
| [stopped_waiter](bugs/stopped_waiter.md) | Threads were held back for a waiter that had stopped |
| [waits_in_a_row](bugs/waits_in_a_row.md) | Waits for silent machines added up |
| [lossy_sharer](bugs/lossy_sharer.md) | A lossy host kept healthy ranks from a shared lock |
| [hidden_key](bugs/hidden_key.md) | The manual said that `MPI_Win_get_info` shows a key as it was given |
| [origin_gives_up](bugs/origin_gives_up.md) | `MPIX_Win_await_origins` waited for ever for an origin that had given up |
| [refused_queue](bugs/refused_queue.md) | Thirty deaths stalled a hot lock for over half a minute |

### Late or repeated writes

| Entry | Subject |
|---|---|
| [applied_twice](bugs/applied_twice.md) | A local write was stored again after its owner had cleared it |
| [dead-write](bugs/dead-write.md) | A dead rank's write landed after its death was announced |
| [reported-dead](bugs/reported-dead.md) | A report told of a death before the dead rank was fenced |
| [revoked-put](bugs/revoked-put.md) | Puts landed in a revoked window |
| [split_put](bugs/split_put.md) | A death left half an element of a local put |
| [still-clock-post](bugs/still-clock-post.md) | An abandoned write landed on a value that a post/start epoch had saved |
| [still-clock-write](bugs/still-clock-write.md) | An abandoned write landed at a machine that was paused with its clock |
| [told-by-file](bugs/told-by-file.md) | A dead rank's put landed after a file had told of its death |
| [told-by-kernel](bugs/told-by-kernel.md) | A rank heard of a death before the dead rank's engine did, and lost its write |
| [told-in-epoch](bugs/told-in-epoch.md) | A dead rank's put replaced a flushed write of a shared epoch that was still open |
| [told-through-another-window](bugs/told-through-another-window.md) | A dead rank's put replaced a write through another window |
| [told-while-holding](bugs/told-while-holding.md) | A dead rank's put landed after an epoch whose rank heard of the death inside it |
| [told-in-fence](bugs/told-in-fence.md) | A dead rank's put replaced a put of the same fence epoch |
| [told-under-outer-proc](bugs/told-under-outer-proc.md) | Under an outer namespace's `/proc`, a dead rank's put followed news from the kernel |
| [reattached](bugs/reattached.md) | A dead rank's put landed in shared memory that had been attached again |

### Reports

| Entry | Subject |
|---|---|
| [doubt-after-rejection](bugs/doubt-after-rejection.md) | A write that had partly failed could be reported as in doubt |
| [failed-write-report](bugs/failed-write-report.md) | A report named bytes that a failed write never wrote |
| [finalize-holder](bugs/finalize-holder.md) | A holder that left through `MPI_Finalize` left no report |
| [masked-report](bugs/masked-report.md) | A report counted as told though the program got another target's error |
| [report_after_restore](bugs/report_after_restore.md) | A report of an undone write appeared after a restore |
| [second_window](bugs/second_window.md) | A rollback undid a put that was saved through a second window |
| [store_after_report](bugs/store_after_report.md) | A rollback undid the owner's store |
| [store_in_long_report](bugs/store_in_long_report.md) | An owner's store went unseen in a long report, and in a dynamic window |
| [far_regions](bugs/far_regions.md) | A report omitted writes to distant regions of a dynamic window |
| [haunted_gate](bugs/haunted_gate.md) | In a reused slot, a report omitted a dead holder's accumulate |
| [overwritten_store](bugs/overwritten_store.md) | A report omitted a store that the owner had partly overwritten |
| [paused_repairer](bugs/paused_repairer.md) | A refused `MPIX_Win_repaired` had saved its writes |
| [put_beside_reports](bugs/put_beside_reports.md) | After a mass death, one strided put made its target unreachable |
| [handed_tile](bugs/handed_tile.md) | Shared memory that passed from one rank to another got wrong flags |
| [surveyor_rests](bugs/surveyor_rests.md) | An engine could put off its look at new mappings for minutes |
| [mapped_after_attach](bugs/mapped_after_attach.md) | Shared memory that is mapped into attached addresses is not seen as an alias |
| [confirm_after_cut](bugs/confirm_after_cut.md) | A write whose flush failed was in no report |
| [doubt_in_queue](bugs/doubt_in_queue.md) | Ranges are in doubt after a plain kill, if the job fills the path |

### Window memory and limits

| Entry | Subject |
|---|---|
| [attach_threads](bugs/attach_threads.md) | Regions that threads attached went missing |
| [clang_aligned_moves](bugs/clang_aligned_moves.md) | Built with Clang, wide copies used aligned moves on unaligned memory |
| [exec_zeroes](bugs/exec_zeroes.md) | Operations reached the program that a rank had become |
| [file_limit](bugs/file_limit.md) | A lowered ulimit -f killed a rank that wrote no file |
| [file_limit_leaders](bugs/file_limit_leaders.md) | Under `ulimit -f`, only a shared window's leader reused its room |
| [file_limit_reuse](bugs/file_limit_reuse.md) | Shared and dynamic windows ran out under `ulimit -f` |
| [fork_finalize](bugs/fork_finalize.md) | A forked child that finalized got its parent killed |
| [no_thread](bugs/no_thread.md) | An engine that could not start a thread spun for ever |
| [oom_order](bugs/oom_order.md) | The kernel would have killed an engine first |
| [page_moves](bugs/page_moves.md) | Moved pages kept old bytes, lost a direct read, and crashed a child |
| [shrunk_cpuset](bugs/shrunk_cpuset.md) | An engine spun when a stopped rank's core left the cpuset |
| [stalled_file](bugs/stalled_file.md) | One window on a slow file got a healthy machine expelled |
| [zeroed_shared](bugs/zeroed_shared.md) | A shared window was zeroed under a live rank |
| [orphan_shared_window](bugs/orphan_shared_window.md) | A shared window that nobody freed kept its memory until the job ended |
| [respawns_use_up_limit](bugs/respawns_use_up_limit.md) | Under `ulimit -f`, each new rank used up 5 MiB of the limit |
| [much_attached](bugs/much_attached.md) | Many regions or dynamic windows made a healthy machine unreachable |
| [attached_alias](bugs/attached_alias.md) | A report missed an alias in a dynamic window |
| [same_number](bugs/same_number.md) | Two System V segments passed for one |
| [private_attach](bugs/private_attach.md) | Attaching private memory became 250 times slower |
| [window_limit](bugs/window_limit.md) | Windows run out at a third of the stated limit (open) |

### Checkpoints and spares

| Entry | Subject |
|---|---|
| [drop-keeps](bugs/drop-keeps.md) | A drop freed no memory when segments were small |
| [drop-twice](bugs/drop-twice.md) | One drop took effect twice |
| [late_drop](bugs/late_drop.md) | A dead rank's drop removed a later checkpoint |
| [minority-restore](bugs/minority-restore.md) | An expelled minority restored an older checkpoint |
| [never-remade](bugs/never-remade.md) | A lost copy was never remade |
| [own_lock_refused](bugs/own_lock_refused.md) | A checkpoint call hung when one rank was refused its own lock |
| [rack_after_repair](bugs/rack_after_repair.md) | A rack took both copies, once one had been made again |
| [size-but-changed](bugs/size-but-changed.md) | A restore gave `MPI_ERR_SIZE` after it had written to the window |
| [spare-held](bugs/spare-held.md) | One stopped rank blocked every other group's replacement |
| [sparse-save](bugs/sparse-save.md) | A save made all of a sparse window resident |
| [stale-copy](bugs/stale-copy.md) | A confirmed checkpoint restored with wrong bytes |
| [altered_piece](bugs/altered_piece.md) | A compressed piece of a checkpoint had no checksum |
| [blind_sync](bugs/blind_sync.md) | A sync checked only the names of files |
| [dead_dropper](bugs/dead_dropper.md) | A drop that failed deleted the synced checkpoint |
| [drain_beside_slow](bugs/drain_beside_slow.md) | A drain did not end while another machine was slow |
| [drop_after_shrinking](bugs/drop_after_shrinking.md) | A drop kept the memory of earlier, larger saves |
| [early_copy](bugs/early_copy.md) | A host that saw an old copy of the folder was accepted |
| [emptied_folder](bugs/emptied_folder.md) | A job wrote into another's folder, after its own had been emptied |
| [expelled_writer](bugs/expelled_writer.md) | An expelled host woke, and acted as the whole job |
| [forgotten_rack](bugs/forgotten_rack.md) | A host that came back lost its failure domain |
| [frozen_source](bugs/frozen_source.md) | A restore waited for a source that froze while it sent |
| [full_for_ever](bugs/full_for_ever.md) | The packs of a failed write kept the disk full |
| [lost_listers](bugs/lost_listers.md) | A checkpoint was lost with the machines that kept its list, though its copies survived |
| [lost_new_pack](bugs/lost_new_pack.md) | A save with a missing pack replaced the last synced one |
| [never_rewritten](bugs/never_rewritten.md) | A save that a sync had found missing was never written again |
| [no_dir_sync](bugs/no_dir_sync.md) | A file system that cannot sync folders was refused |
| [old_absence](bugs/old_absence.md) | NFS's memory of a missing name delayed a start by 30 s |
| [readers_lock](bugs/readers_lock.md) | Any user who could read a folder could keep jobs out of it |
| [same_key](bugs/same_key.md) | A refused command deleted the living run's claim to its folder |
| [second_stuck_drain](bugs/second_stuck_drain.md) | A host that had joined again was not drained |
| [small_rack](bugs/small_rack.md) | Lost copies were never made again while the other rack lacked memory |
| [small_rack_saves_by_chance](bugs/small_rack_saves_by_chance.md) | A save lacked memory once, after a small rack had lost a host |
| [srun_quick_exit](bugs/srun_quick_exit.md) | Under `srun`, `_exit(0)` after `MPI_Finalize` lost the last save |
| [unreachable_owner](bugs/unreachable_owner.md) | A job that could not reach a living one took its checkpoint folder |
| [untouched_blocks](bugs/untouched_blocks.md) | Blocks that were not yet filled did not count against the memory |
| [data_limit](bugs/data_limit.md) | Under `ulimit -d`, a save aborted the engine |
| [drop_leaves_witness](bugs/drop_leaves_witness.md) | A drop whose rank died left its copies trusted |
| [joiner_sees_copy](bugs/joiner_sees_copy.md) | A host joined although it saw a copy of the folder |
| [purged_subfolder](bugs/purged_subfolder.md) | No save was written once the empty `writer-` subfolder had been deleted |
| [scattered_last_losses](bugs/scattered_last_losses.md) | Three scattered losses during the last writes failed a job |
| [replaced_checkpoints](bugs/replaced_checkpoints.md) | Syncs succeeded into a folder that had been replaced |
| [dead_owner_lives](bugs/dead_owner_lives.md) | A free folder was refused as in use |
| [lost_though_on_disk](bugs/lost_though_on_disk.md) | A checkpoint that was on disk was announced as lost |
| [replaced_after_writing](bugs/replaced_after_writing.md) | A job exited with 0 though its folder had lost the last save |
| [srun_cancelled](bugs/srun_cancelled.md) | Under srun, scancel lost a save that was on its way to the disk |
| [released_spare](bugs/released_spare.md) | A spare stays held by a dead leader while that group's survivors compute |
| [stale_held](bugs/stale_held.md) | MPIX_Comm_replace waits for a stopped group's spare while another is free |
| [old_sync](bugs/old_sync.md) | A sync denies a checkpoint that is whole on disk |
| [full_disk_then_loss](bugs/full_disk_then_loss.md) | Losing the catalog's machine on a full disk ended the job |
| [many_names](bugs/many_names.md) | Among 20,000 names, a restore after a crash did not return |
| [restore_without_room](bugs/restore_without_room.md) | A job could not restore the folder that it had written |
| [load_misplaced](bugs/load_misplaced.md) | Loads went to other machines although their own had room |

### Stops and moves

| Entry | Subject |
|---|---|
| [drain_saves_one_group](bugs/drain_saves_one_group.md) | A team that moved saved only one of its groups |
| [false_not_written](bugs/false_not_written.md) | A machine that retired during a stop named saves that were written |
| [finished_in_grace](bugs/finished_in_grace.md) | A job that finished within the grace was killed, or run again |
| [finished_unsaved](bugs/finished_unsaved.md) | A member that finished during a stop was neither counted nor saved |
| [joined_host_last_save](bugs/joined_host_last_save.md) | A stop did not wait for a host that had joined |
| [killed_before_done](bugs/killed_before_done.md) | A moving team was killed as it finished its task |
| [missed_last_saves](bugs/missed_last_saves.md) | Three ways to miss the last save of a stop |
| [move_drops_work](bugs/move_drops_work.md) | A move threw away all that was computed during its save |
| [orphan_passes_timeout](bugs/orphan_passes_timeout.md) | Without mpiexec, a job passed a short time limit |
| [phases](bugs/phases.md) | A stop waited for a name whose offers had ended long ago |
| [rank_without_state](bugs/rank_without_state.md) | An output server took its world down before the last save |
| [room_for_nonmover](bugs/room_for_nonmover.md) | A team that cannot move keeps the spare from one that can (open) |
| [salloc_last_save](bugs/salloc_last_save.md) | A job saved nothing when Slurm signalled all but mpiexec |
| [save_says_saved](bugs/save_says_saved.md) | `tidelock save` said "saved" when the saver had died |
| [term_cuts_drain_short](bugs/term_cuts_drain_short.md) | A signalled host was killed while it passed on its copies |
| [term_loses_write](bugs/term_loses_write.md) | Writes and saves that were confirmed during a stop were lost |
| [term_under_filter](bugs/term_under_filter.md) | `./model | tee log` was not saved, and nothing said so |
| [term_with_tee](bugs/term_with_tee.md) | `mpiexec | tee log` lost the last saves and the queue |
| [posted_servers](bugs/posted_servers.md) | Output servers with receives posted ahead lost saved steps |
| [member_child](bugs/member_child.md) | A member was done although `SIGTERM` had killed its child |
| [given_way_stop](bugs/given_way_stop.md) | A stop kills the step of a team that gave way (open) |
| [server_move](bugs/server_move.md) | A move lost all that an output server had buffered |
| [bypass_file_open_to_all](bugs/bypass_file_open_to_all.md) | Other users could read a rank's output after its filter had died |
| [hosts_in_turn](bugs/hosts_in_turn.md) | Hosts that got SIGTERM in turn disagreed on the status |
| [late_signal_status](bugs/late_signal_status.md) | 143 in place of 75 when a job ended as soon as it was signalled |
| [script_cut_short](bugs/script_cut_short.md) | Status 0 for a job whose last step SIGTERM had killed |

### State and its output

| Entry | Subject |
|---|---|
| [active_cache_refuses_save](bugs/active_cache_refuses_save.md) | Active page cache in a control group made saves fail |
| [coupled_turns](bugs/coupled_turns.md) | Large groups blocked each other's turns, and never saved |
| [flush_broke_python_thread](bugs/flush_broke_python_thread.md) | The flush before a save broke another Python thread |
| [flush_hid_full_disk](bugs/flush_hid_full_disk.md) | The flush before a save hid a full disk |
| [netcdf_records](bugs/netcdf_records.md) | A time limit lost every record of an open netCDF file |
| [offer_after_save](bugs/offer_after_save.md) | An earlier offer replaced a later, confirmed save |
| [one_name_in_turn](bugs/one_name_in_turn.md) | A team restores another's state after that one has ended (open) |
| [output_before_a_save](bugs/output_before_a_save.md) | Lines from before a save were killed in their buffer |
| [slow_disk_takes_room](bugs/slow_disk_takes_room.md) | A slow disk made a save fail for lack of memory |
| [sparse_window_state](bugs/sparse_window_state.md) | A State save made all of a sparse array resident |
| [starved_names](bugs/starved_names.md) | Some offered names were never saved |
| [struct_state](bugs/struct_state.md) | An array of structs took eight times its size, and its restore stalled a machine |
| [taken_from_offerer](bugs/taken_from_offerer.md) | Another team took a name whose owner had offered since its save |

### Queues and mirrored windows

| Entry | Subject |
|---|---|
| [all_drop](bugs/all_drop.md) | Ranks that dropped one name together ended the job |
| [blind_window_sync](bugs/blind_window_sync.md) | The sync of a window did not look at the disk |
| [failed_window_drop](bugs/failed_window_drop.md) | A drop that failed still dropped a mirrored window |
| [finished_tasks_stay](bugs/finished_tasks_stay.md) | Finished tasks' checkpoints stayed after a full disk |
| [image_read_once](bugs/image_read_once.md) | One failed read lost a window for the rest of the job |
| [late_image](bugs/late_image.md) | A job that had lost its folder still put an image there |
| [leader_takes_tasks](bugs/leader_takes_tasks.md) | A team hung if only its first rank made the Queue calls |
| [long_queue](bugs/long_queue.md) | One team's restart stalled every team of a long queue |
| [lost_window_status](bugs/lost_window_status.md) | A job whose window was lost unwritten exited with 0 |
| [many_windows](bugs/many_windows.md) | Opening mirrored windows took quadratic time |
| [member_sync](bugs/member_sync.md) | A member of an ensemble could not sync a window or a queue |
| [missing_image](bugs/missing_image.md) | A missing image opened as zeros |
| [names_of_tasks](bugs/names_of_tasks.md) | Only the taker, and only one spelling, tied a state to its task |
| [new_queue_closed](bugs/new_queue_closed.md) | A new queue counted as finished by the last one's last task |
| [open_beside_drop](bugs/open_beside_drop.md) | A window that was dropped during an open or a sync passed for lost |
| [queue_header_trusted](bugs/queue_header_trusted.md) | A rank allocated by a number in an edited queue |
| [queue_refuses_write](bugs/queue_refuses_write.md) | One thread's Queue calls made another's file writes fail |
| [shared_table](bugs/shared_table.md) | Many users of a mirrored window filled the memory of its holders |
| [unlock_behind_readers](bugs/unlock_behind_readers.md) | The bound on a mirrored window's memory slowed its users in a job of many machines |
| [other_sizes](bugs/other_sizes.md) | A dropped queue still refused other sizes |
| [drop_on_full_disk](bugs/drop_on_full_disk.md) | On a full disk, a mirrored window cannot be dropped to make room |
| [stale_result](bugs/stale_result.md) | `MPIX_Queue_result` gave a dropped queue's result |
| [survivor_of_a_join](bugs/survivor_of_a_join.md) | A mirrored call hangs at the one survivor of a crash during a join (open) |
| [take_after_drop](bugs/take_after_drop.md) | The first take after a drop gives no task (open) |
| [unwritten_window_unsaid](bugs/unwritten_window_unsaid.md) | A job that was cut short did not mention unwritten windows |
| [waiting_takers](bugs/waiting_takers.md) | Reading a window made it unwritten |
| [workers_checkpoint](bugs/workers_checkpoint.md) | A new queue restored the checkpoints of a dropped one |

### Network and membership

| Entry | Subject |
|---|---|
| [behind-reads](bugs/behind-reads.md) | Answers to gets queued without bound |
| [busy_sender](bugs/busy_sender.md) | A machine lost its heartbeats to its own traffic |
| [crash_in_cut](bugs/crash_in_cut.md) | A crash early in a short cut passed for silence |
| [engine_growth](bugs/engine_growth.md) | Engines grew under long message traffic |
| [envelopes-race](bugs/envelopes-race.md) | Two threads inserted into one table, and an engine crashed |
| [first_dial](bugs/first_dial.md) | A slow first connection failed calls between live machines |
| [healed_cut_off](bugs/healed_cut_off.md) | Calls split or hung after a cut-off healed |
| [idle_firewall](bugs/idle_firewall.md) | A firewall forgot the lifelines |
| [late_expulsion](bugs/late_expulsion.md) | An expulsion waited for a machine that had slept |
| [mass_silence](bugs/mass_silence.md) | Survivors of a mass silence took each other for silent |
| [membership_open](bugs/membership_open.md) | Membership: what is still open |
| [own_datagram](bugs/own_datagram.md) | A machine answered a datagram from itself |
| [relay_restart](bugs/relay_restart.md) | A relay's close counted as a crash |
| [revoke_crash](bugs/revoke_crash.md) | A revocation was lost if its caller's machine crashed |
| [three-open-failures](bugs/three-open-failures.md) | A hang after a revocation without memory, a storm of datagrams at an abort, and reordering that counts as loss |
| [sick_host](bugs/sick_host.md) | A host that answers heartbeats but cannot carry epochs |
| [udp_blocked](bugs/udp_blocked.md) | A host whose UDP was blocked hung the job |
| [udp_pairs](bugs/udp_pairs.md) | Restores hung, and pauses went unheard, where only UDP was blocked |
| [woken_cut_off](bugs/woken_cut_off.md) | A machine woke after its cut-off, and waited on |
| [wrong_culprit](bugs/wrong_culprit.md) | One sick host got three healthy ones expelled |
| [added_twice](bugs/added_twice.md) | One host could be two machines |
| [asker_decides_alone](bugs/asker_decides_alone.md) | New ranks can be admitted by a decision that dies with its asker |
| [expelled_by_proxy](bugs/expelled_by_proxy.md) | An expelled machine evicted a rank, or aborted the job, through another |
| [frozen_spare](bugs/frozen_spare.md) | A respawn did not wait for a frozen spare |
| [full_link](bugs/full_link.md) | A full link passed for a sick host |
| [full_paths_open](bugs/full_paths_open.md) | Full paths: what is still open |
| [heard_too_late](bugs/heard_too_late.md) | A thin host stayed for good, silent to only one machine |
| [never_connected](bugs/never_connected.md) | A pair that never connected held its calls for 51 s |
| [overloaded_host](bugs/overloaded_host.md) | An overloaded host was expelled |
| [overtaken_packets](bugs/overtaken_packets.md) | Packets that overtook each other counted as lost |
| [sick_beside_full](bugs/sick_beside_full.md) | A sick host hid behind its peer's full path |
| [walled_newcomers](bugs/walled_newcomers.md) | Two hosts behind a firewall got a healthy host expelled |
| [asker_waits_for_probe](bugs/asker_waits_for_probe.md) | Two rare faults in a storm of respawns |
| [failed_alibi](bugs/failed_alibi.md) | Poor but allowed paths failed their trials |
| [loss_by_chance](bugs/loss_by_chance.md) | A handful of lost packets named a healthy machine |
| [lossy_pair](bugs/lossy_pair.md) | Heavy loss hid behind full paths and lucky spells |
| [no_witness](bugs/no_witness.md) | A sick host stayed while all its neighbours were full |
| [ranks_before_tables](bugs/ranks_before_tables.md) | The directory showed ranks before the tables had them |
| [shared_uplink](bugs/shared_uplink.md) | A pair that shared a full uplink passed for sick |
| [sick_with_bulk](bugs/sick_with_bulk.md) | A sick host's own transfers excused it |
| [unheard_death](bugs/unheard_death.md) | Only some machines heard of a death |
| [walled_neighbours](bugs/walled_neighbours.md) | A host among firewalled neighbours was expelled in their place |
| [bad_uplink](bugs/bad_uplink.md) | A rack's bad uplink got the healthy host with the hot queue expelled |
| [late_naming](bugs/late_naming.md) | A lossy machine is sometimes named late |
| [one_way_black_hole](bugs/one_way_black_hole.md) | An unlock hung for minutes across a one-way black hole |
| [large_rack](bugs/large_rack.md) | A rack that holds most of a panel still gets a healthy host expelled |
| [two_hosts_return](bugs/two_hosts_return.md) | Two hosts were expelled as they returned from a short cut |
| [late_host](bugs/late_host.md) | A host with stuck links counted as present |
| [sick_host_outlasts](bugs/sick_host_outlasts.md) | A host with bad paths joined again until healthy ones were expelled |
| [long_cut_no_rejoin](bugs/long_cut_no_rejoin.md) | A host never joined again after a long cut |
| [drained_host_returns](bugs/drained_host_returns.md) | A drained host came back undrained |
| [crash_beside_new_lifelines](bugs/crash_beside_new_lifelines.md) | A crash passes for silence while lifelines are renewed (open) |
| [unequal_shares](bugs/unequal_shares.md) | Two faults in sharing a link (open) |

### Messages

| Entry | Subject |
|---|---|
| [bsend_growth](bugs/bsend_growth.md) | One waiting buffered send kept the copies of all later ones |
| [cancel_freed](bugs/cancel_freed.md) | A cancelled send never ended |
| [deaf_after_no_mem](bugs/deaf_after_no_mem.md) | One failed allocation left a rank deaf |
| [disconnect_early](bugs/disconnect_early.md) | `MPI_Comm_disconnect` did not wait for freed requests |
| [gives-up](bugs/gives-up.md) | A rank that gave up and finalized hung those who waited for it |
| [last-messages](bugs/last-messages.md) | A dead rank's last messages were dropped |
| [partition_revoked](bugs/partition_revoked.md) | A partitioned send ignored deaths and revocation |
| [partition_unintroduced](bugs/partition_unintroduced.md) | A completed partitioned send did not arrive |
| [partitioned_tags](bugs/partitioned_tags.md) | A rank grew with each tag of a partitioned request |
| [shunned_late](bugs/shunned_late.md) | Postcards that had arrived were dropped |
| [cancel_waits](bugs/cancel_waits.md) | The wait for a cancelled send was not local |
| [deaf_to_revoke](bugs/deaf_to_revoke.md) | Calls that were over at once never heard of a revocation |
| [gives_up_again](bugs/gives_up_again.md) | In an ensemble, only the first rank that gave up was heard |
| [late_credit](bugs/late_credit.md) | Sends within the promised buffering deadlocked |
| [many_give_up](bugs/many_give_up.md) | The wait for ranks that gave up grew with their number |
| [no_mem_repeat](bugs/no_mem_repeat.md) | A call that was repeated after `MPI_ERR_NO_MEM` lost or doubled a message |
| [revoke_without_heap](bugs/revoke_without_heap.md) | Revoking with no memory left hung the rank |
| [no_mem_small_messages](bugs/no_mem_small_messages.md) | Many small messages ended a rank that had no memory |
| [many_cancels](bugs/many_cancels.md) | Cancelled sends cost their receiver quadratic time |

### Collectives and communicators

| Entry | Subject |
|---|---|
| [board_slip](bugs/board_slip.md) | One mistaken count spoiled later reductions |
| [deserted_board](bugs/deserted_board.md) | A board stayed if its last member died |
| [funnel](bugs/funnel.md) | A loop of gathers grew the root with the job |
| [graph_split](bugs/graph_split.md) | `MPI_Dist_graph_create` succeeded at only some survivors |
| [groups_cut_off](bugs/groups_cut_off.md) | `MPI_Intercomm_create_from_groups` hung after a cut-off |
| [groups_twice](bugs/groups_twice.md) | `MPI_Intercomm_create_from_groups` succeeded at some survivors and failed at others |
| [in_place_bits](bugs/in_place_bits.md) | `MPI_IN_PLACE` changed how a long sum was rounded |
| [intercomm_hangs](bugs/intercomm_hangs.md) | Intercommunicators hung after a death |
| [no_mem_entry](bugs/no_mem_entry.md) | A rank without memory to enter a collective call hung the others |
| [op_alignment](bugs/op_alignment.md) | A program's operator got misaligned operands |
| [persistent_late](bugs/persistent_late.md) | A persistent collective failed although the dead rank had done its part |
| [revoked_leader](bugs/revoked_leader.md) | A leader in `MPI_Intercomm_create` missed the revocation of its own communicator |
| [team_leak](bugs/team_leak.md) | `MPI_Comm_create_group` kept memory for each group and tag |
| [waitall_blind](bugs/waitall_blind.md) | A collective's two seconds of patience stood still, or stretched |
| [earlier_collective](bugs/earlier_collective.md) | A failed collective failed an earlier, sound one |
| [free_votes](bugs/free_votes.md) | `MPI_Comm_free` voted yes in the others' agreement |
| [resting_hearer](bugs/resting_hearer.md) | An agreement waits for a rank that has left it |
| [last_round](bugs/last_round.md) | After a death, MPIX_Comm_replace and MPIX_Comm_spare waited for a rank that had returned |
| [deputy_stack](bugs/deputy_stack.md) | The deputy overflowed its stack |

### Other calls

| Entry | Subject |
|---|---|
| [callback_lock](bugs/callback_lock.md) | Callbacks ran under the library's lock |
| [calls_still_open](bugs/calls_still_open.md) | Ranks grew with each revocation and each replacement |
| [exit_handlers](bugs/exit_handlers.md) | Calls from exit handlers used freed memory |
| [external32-partial-item](bugs/external32-partial-item.md) | external32 dropped a partial item, and padded pairs |
| [handler_longjmp](bugs/handler_longjmp.md) | Error handlers kept the lock, and got the wrong code |
| [small_still_open](bugs/small_still_open.md) | Small bugs that were open |
| [tests_of_known_issues](bugs/tests_of_known_issues.md) | Known issues that had no test |
| [type_blowup](bugs/type_blowup.md) | A datatype took memory for each of its records |

### Files under a window's lock

| Entry | Subject |
|---|---|
| [file-check-before-wait](bugs/file-check-before-wait.md) | A file write checked its window's lock, waited, and then wrote |
| [file-fence-too-wide](bugs/file-fence-too-wide.md) | Ordering late file changes stopped survivors' writes, and made others slow |
| [file-holders-own-part](bugs/file-holders-own-part.md) | A holder's own part of a nonblocking collective write |
| [file-last-late-changes](bugs/file-last-late-changes.md) | The late file changes that were left |
| [file-lock-elsewhere](bugs/file-lock-elsewhere.md) | A hidden lock that could not be found from another folder |
| [file-lock-left-out-shared-holders](bugs/file-lock-left-out-shared-holders.md) | A paused holder's file write overtook a shared holder's |
| [file-one-rule](bugs/file-one-rule.md) | One rule for late file changes |
| [file-other-late-changes](bugs/file-other-late-changes.md) | Other ways in which a lost lock's holder still changed a file |
| [file-shared-holder](bugs/file-shared-holder.md) | A paused shared holder's file write landed after a later holder's |
| [holder_scratch](bugs/holder_scratch.md) | A scratch file stayed when the only lock holder died in its close |
| [seek-before-grant](bugs/seek-before-grant.md) | File calls read the size before a pending lock was granted |
| [unfenced-file](bugs/unfenced-file.md) | A rank that had lost its lock, or been expelled, still changed files |
| [far_creation](bugs/far_creation.md) | On NFS, a paused holder's creation followed the next holder's deletion |
| [frozen_arbiter](bugs/frozen_arbiter.md) | A rank that woke with its frozen arbiter overwrote the next holder's record |
| [polling_guest](bugs/polling_guest.md) | Polling a file did not advance a nonblocking collective read |
| [reader_left_behind](bugs/reader_left_behind.md) | A holder unlocked before the others had done their parts of a collective read |
| [rival_iwrites](bugs/rival_iwrites.md) | Nonblocking collective writes under a window's lock spun for ever |
| [unlock_behind_turns](bugs/unlock_behind_turns.md) | An unlock during a nonblocking collective write slows all its ranks |
| [moved_folder_gone](bugs/moved_folder_gone.md) | A moved file is refused once its old folder is gone |
| [beside_iwrites](bugs/beside_iwrites.md) | A blocking file call hung beside two nonblocking collective writes |
| [cut_lock_all](bugs/cut_lock_all.md) | A file change under MPI_Win_lock_all followed an exclusive holder's across a cut |
| [full_folder](bugs/full_folder.md) | On a full network disk, a late deletion or creation followed the next holder's |
| [unlock_behind_parked](bugs/unlock_behind_parked.md) | With no fault, an unlock waited for another rank's next MPI call |
| [unordered_changes](bugs/unordered_changes.md) | Three file changes that a passed lock does not order |
| [guest_with_lock](bugs/guest_with_lock.md) | A rank did not wait for the lock that another held for it |
| [ireads_beside_iwrites](bugs/ireads_beside_iwrites.md) | A nonblocking collective read hung beside nonblocking writes |
| [late_part](bugs/late_part.md) | A part of a nonblocking collective write landed on the next holder's |
| [starved_iwrite](bugs/starved_iwrite.md) | A loop of tests never ends a nonblocking collective write, if it also uses the file |
| [three_iwrites](bugs/three_iwrites.md) | Three nonblocking collective writes hung |
| [threads_beside_turns](bugs/threads_beside_turns.md) | A thread's unlock could stall beside another thread's nonblocking collective write |
| [expelled_file_write](bugs/expelled_file_write.md) | An expelled attempt wrote over its successor's file |
| [mirrored_lock_all_file](bugs/mirrored_lock_all_file.md) | `MPI_Win_lock_all` on a mirrored window guarded no file |

### File locks

| Entry | Subject |
|---|---|
| [file-claim-behind-stopped-holder](bugs/file-claim-behind-stopped-holder.md) | A waiting writer's claim held each reader for 3 s |
| [file-lock-corners](bugs/file-lock-corners.md) | Four corners of the file locks and the shared pointer |
| [file-lock-outlives-holder](bugs/file-lock-outlives-holder.md) | A file lock outlived its dead, paused or expelled holder |
| [file-program-locks](bugs/file-program-locks.md) | Programs' own locks, and locks that keep to one machine |
| [file-starved-writer](bugs/file-starved-writer.md) | Readers starved a writer in atomic mode |
| [file-stopped-resize](bugs/file-stopped-resize.md) | A rank that stopped inside a resize held up the file without bound |
| [kept_lock_crowded](bugs/kept_lock_crowded.md) | Several waiters behind a program's lock are refused late, or never |

### Other file calls

| Entry | Subject |
|---|---|
| [failed-call-moves-pointer](bugs/failed-call-moves-pointer.md) | A failed read or write moved its file pointer |
| [file-device-read-all](bugs/file-device-read-all.md) | A collective read of a device read nothing |
| [file-linked-input](bugs/file-linked-input.md) | A file linked from a read-only folder had no shared pointer |
| [file-many-files](bugs/file-many-files.md) | A rank could keep only half as many files open |
| [file-not-revoked](bugs/file-not-revoked.md) | Nothing revoked a file, so the guide's recipe hung |
| [file-view-blowup](bugs/file-view-blowup.md) | A file view took memory for each run of its filetype |
| [file-view-refused](bugs/file-view-refused.md) | A view was refused in silence, and the ranks wrote over each other |
| [late-merge](bugs/late-merge.md) | A failed collective write landed on a later, successful one |
| [private-files](bugs/private-files.md) | Each machine made its own file, and every call succeeded |
| [shared-pointer-reset](bugs/shared-pointer-reset.md) | The shared file pointer split, or returned to 0 |
| [sync-flushed-nothing](bugs/sync-flushed-nothing.md) | A sync succeeded and flushed nothing |
| [unchecked-file-error](bugs/unchecked-file-error.md) | A failed write went unseen by a program that checks no codes |
| [retried_iwrites](bugs/retried_iwrites.md) | Two failed nonblocking writes were repeated in the wrong places |
| [death_in_open](bugs/death_in_open.md) | Rank 0's death in `MPI_File_open` was reported as another file |
| [deleter_dies](bugs/deleter_dies.md) | A scratch file stayed if the rank that was to delete it died in the close |
| [left_pointer](bugs/left_pointer.md) | A death in MPI_File_open can leave a hidden file |

### Fortran

| Entry | Subject |
|---|---|
| [flang-smallest-real](bugs/flang-smallest-real.md) | flang's smallest reals had datatypes of twice their size |
| [fortran-lookalike-buffers](bugs/fortran-lookalike-buffers.md) | Buffers whose descriptors look like those of others |
| [fortran-missing-names](bugs/fortran-missing-names.md) | Fortran lacked some names, forms and old symbols |
| [fortran-old-style](bugs/fortran-old-style.md) | Mistakes with `mpif.h` gave wrong answers and no error |
| [fortran-second-module](bugs/fortran-second-module.md) | A second loaded Fortran object had its own `MPI_IN_PLACE` |
| [fortran-section-wrong-cells](bugs/fortran-section-wrong-cells.md) | Calls on a section or a component used the wrong cells |
| [fortran-send-copied-back](bugs/fortran-send-copied-back.md) | A blocking Fortran send wrote its section back |
| [fortran-sync-component](bugs/fortran-sync-component.md) | `MPI_F_sync_reg` on a component undid saved writes |
| [fortran-wrapped-component](bugs/fortran-wrapped-component.md) | A receive that a program's own routine began on a component filled a copy |
| [fortran-check-kinds](bugs/fortran-check-kinds.md) | The check at build time missed wrong kinds for pair and sized datatypes |
| [fortran-check-misses](bugs/fortran-check-misses.md) | The check at build time missed copied buffers in common forms |
| [fortran-wide-only](bugs/fortran-wide-only.md) | Wide integers were unchecked behind `use mpi, only:` |
| [padded_file_name](bugs/padded_file_name.md) | Fortran's `MPI_File_open` kept the blanks before a name |
| [check_conversion](bugs/check_conversion.md) | A conversion silenced the Fortran check |
| [final_waits](bugs/final_waits.md) | A Fortran function that waits in a finalizer was refused |
| [never_runs](bugs/never_runs.md) | mpifort refused calls that constants keep from running |
| [short_step](bugs/short_step.md) | A 4-byte step overwrote its neighbour |
| [unprotect_section](bugs/unprotect_section.md) | Removing a Fortran section's label aborted the job |
| [detach_refused](bugs/detach_refused.md) | The check for short integers refused `MPI_BUFFER_DETACH` |

### Python

| Entry | Subject |
|---|---|
| [open_window_returns_errors](bugs/open_window_returns_errors.md) | Python's `open_window` undid `mpi4py.rc.errors = "fatal"` |
| [python-allreduce](bugs/python-allreduce.md) | mpi4py's `comm.allreduce` hung the survivors of a death |
| [python-dropped-buffers](bugs/python-dropped-buffers.md) | Python freed the buffers of messages that were under way |
| [python-uncaught](bugs/python-uncaught.md) | An uncaught Python exception hung the job, or crashed its rank |
| [python_abort_thread](bugs/python_abort_thread.md) | An abort lost a threaded Python rank's last lines |
| [python_atexit_finalize](bugs/python_atexit_finalize.md) | A script that registered `MPI.Finalize` with `atexit` hung its job |
| [python_error_awaits_grant](bugs/python_error_awaits_grant.md) | In Python, a dead target's error waited for another target's lock |
| [python_extension](bugs/python_extension.md) | Keeping Python's buffers hindered compiled code and the collector |
| [python_finalize_skipped](bugs/python_finalize_skipped.md) | `MPI.Finalize` did nothing after a console had caught an exception |
| [python_freed_memory](bugs/python_freed_memory.md) | Python's windows and sends served freed memory |
| [python_large_reduce](bugs/python_large_reduce.md) | mpi4py's reductions of objects failed at 2 GiB, and its `pkl5` hung after a death |
| [python_numpy_rank](bugs/python_numpy_rank.md) | The `tidelock` module refused NumPy's integers as ranks |
| [python_open_edge](bugs/python_open_edge.md) | In Python, a neighbourhood collective wrote old bytes over received ones |
| [python_pool_death](bugs/python_pool_death.md) | A death in a pool of `mpi4py.futures` hung the job |
| [python_polls_past_exit](bugs/python_polls_past_exit.md) | A worker's `sys.exit(2)` broke a master that polled |
| [python_reduce_raises](bugs/python_reduce_raises.md) | A reduction of Python objects hangs if its operation raises |
| [python_window_subclass](bugs/python_window_subclass.md) | A subclass of `MPI.Win` that frees in `__del__` was never freed |
| [python_young_objects](bugs/python_young_objects.md) | Python's requests swallowed signals, and took time for every young object |
| [python_listener](bugs/python_listener.md) | A worker's `sys.exit(2)` broke a wildcard receive that its own rank would have ended |
| [python_slow_end](bugs/python_slow_end.md) | A Python buffer was still exported after its unlock |
| [python_caught_errors](bugs/python_caught_errors.md) | Two Python exceptions failed a rank that should have gone on |
| [python_unclosed_file](bugs/python_unclosed_file.md) | A window of a script's own class kept Python from flushing its files |
| [python_field_names](bugs/python_field_names.md) | Python refused records with a capital O in a field's name |

### Starting a job

| Entry | Subject |
|---|---|
| [closed_descriptors](bugs/closed_descriptors.md) | A wrapper closes the job's descriptors |
| [half_scheduled](bugs/half_scheduled.md) | Shares without the scheduler's job id |
| [host_lists](bugs/host_lists.md) | Host lists and options that were silently read another way |
| [large_stack](bugs/large_stack.md) | A large stack limit kept a job from starting |
| [old_library](bugs/old_library.md) | 0.1.0's library under a newer mpiexec |
| [one_host_listens](bugs/one_host_listens.md) | Why a job on one remote host listens on every interface |
| [pbs_attach](bugs/pbs_attach.md) | PBS was not told of ranks on other hosts |
| [pe_one](bugs/pe_one.md) | PE=1 did not bind |
| [pe_sockets](bugs/pe_sockets.md) | PE=N counted sockets |
| [readable_key](bugs/readable_key.md) | A key that all could read let another user stop the job |
| [silence_at_start](bugs/silence_at_start.md) | A silence during start-up left a job waiting |
| [silent_settings](bugs/silent_settings.md) | Settings in a hostfile silently changed the number of ranks |
| [stack_lowered](bugs/stack_lowered.md) | Ranks got the launcher's lower stack limit, and crashed |
| [start_surroundings](bugs/start_surroundings.md) | Slurm's warnings and very large kernels stopped a start, and ssh lost the umask |
| [unlike_hosts](bugs/unlike_hosts.md) | The launcher's host is unlike the others |
| [wrapped_ranks](bugs/wrapped_ranks.md) | A rank under a wrapper outlived its engine |
| [wrapper_descriptor](bugs/wrapper_descriptor.md) | A rank wrote into a file that its wrapper had opened |
| [added_node_drains](bugs/added_node_drains.md) | Slurm's drain of an added node was missed |
| [booting_node](bugs/booting_node.md) | A rebooting node stopped the start |
| [crowded_start](bugs/crowded_start.md) | A stranger's idle connections stopped a start |
| [identical_share](bugs/identical_share.md) | A waiting share with the same command joins the next job |
| [joiner_timeout](bugs/joiner_timeout.md) | A joining host counted suspensions against the time limit |
| [key_in_slurm_log](bugs/key_in_slurm_log.md) | The key showed in Slurm's logs |
| [next_share](bugs/next_share.md) | The engine of a finished job refused the next |
| [orphan_calls_next_job](bugs/orphan_calls_next_job.md) | A new mpiexec took an old job's agents for its own |
| [resubmitted](bugs/resubmitted.md) | A submitted job trusted the variables of its submitter |
| [slurm_exclusive](bugs/slurm_exclusive.md) | With SLURM_EXCLUSIVE set, no job started |
| [srun_one_task](bugs/srun_one_task.md) | A step of one task ignored its options |
| [taken_port](bugs/taken_port.md) | Under srun, one node's failure held the others |
| [user_folders](bugs/user_folders.md) | Ranks on other hosts lacked the user's XDG folders |
| [guest_part](bugs/guest_part.md) | A nonblocking collective file call ignored another rank's lock |
| [passing_shortage](bugs/passing_shortage.md) | Both copies stayed in one rack after a brief shortage of memory |
| [stale_witness](bugs/stale_witness.md) | A restore gave a save that had been replaced |
| [submitted_from_outside](bugs/submitted_from_outside.md) | A job that a rank submitted from the login node ran one rank |
| [array_after_loss](bugs/array_after_loss.md) | After a loss, mpiexec did not start in an array's last task |
| [share_outside_step](bugs/share_outside_step.md) | Under srun, Slurm did not count Tidelock's processes in the step |
| [key_in_pipe](bugs/key_in_pipe.md) | A named pipe that anybody could open was taken as a key file |

### Ending a job

| Entry | Subject |
|---|---|
| [earlier_queue_unfinished](bugs/earlier_queue_unfinished.md) | A finished job exited with 1 after a restart between two queues |
| [forerunner_holds_lock](bugs/forerunner_holds_lock.md) | One silent machine ended a job whose team had a netCDF-4 file open |
| [drain_kills_script_team](bugs/drain_kills_script_team.md) | A drain killed a team that does not use MPI |
| [killed_before_init](bugs/killed_before_init.md) | `SIGKILL` before `MPI_Init` ended the job if the model ran under a script |
| [lone_unfinished](bugs/lone_unfinished.md) | A program without a launcher exited with 0 from an unfinished queue |
| [silence_ends_job](bugs/silence_ends_job.md) | One short silence, or a cut between two hosts, ended a whole job with teams |
| [state_calls_excuse_a_crash](bugs/state_calls_excuse_a_crash.md) | A crashed rank gave status 0 in any program that used State |
| [team_never_ran](bugs/team_never_ran.md) | A team that never reached `MPI_Init` counted as done |
| [restart_after_sigterm](bugs/restart_after_sigterm.md) | A stop started a finished team again, and cut its background step short |
| [step_beside_waiting_team](bugs/step_beside_waiting_team.md) | A team that waited for slots had another team's background step killed |
| [suspension_excuses_abort](bugs/suspension_excuses_abort.md) | After Ctrl-Z, an abort started the team again |
| [finished_model_skipped](bugs/finished_model_skipped.md) | A script that skipped its finished model failed the job |
| [name_waits_for_step](bugs/name_waits_for_step.md) | A name did not pass on while its team had a background step |
| [forerunner_on_added_host](bugs/forerunner_on_added_host.md) | A host that was added after an expulsion did not excuse a failure beside the forerunner |
| [abort_log](bugs/abort_log.md) | A model's log was empty after its `MPI_Abort` |
| [aborts_behind_a_cut](bugs/aborts_behind_a_cut.md) | Aborts behind a cut ended too much or too little |
| [after_finalize](bugs/after_finalize.md) | A crash after `MPI_Finalize` gave status 0 |
| [agent_orphans](bugs/agent_orphans.md) | Ranks that outlived their agent |
| [closing_lists](bugs/closing_lists.md) | Wrong closing lists, and statuses that differed |
| [early-survivor](bugs/early-survivor.md) | A survivor excused losses that came after it had left |
| [exit_code](bugs/exit_code.md) | A rank's exit code gave way to the survivors' fatal error |
| [killed-in-finalize](bugs/killed-in-finalize.md) | A rank that was killed in `MPI_Finalize` never failed |
| [late_handler](bugs/late_handler.md) | An early death ended a job that was about to set its handler |
| [lost_group](bugs/lost_group.md) | A job that lost all its working ranks exited 0 |
| [session_end](bugs/session_end.md) | One crash took every host that the crashed one had started |
| [stay_after_end](bugs/stay_after_end.md) | A complete job exited 124 or 143 |
| [abort_storm](bugs/abort_storm.md) | An abort during a cut raised a storm of datagrams |
| [killed_leaver](bugs/killed_leaver.md) | A rank that died in MPI_Finalize was never reported |
| [outlived_by_joiners](bugs/outlived_by_joiners.md) | mpiexec failed a job that ran on elsewhere |
| [python_killed_writer](bugs/python_killed_writer.md) | A handler alone excused a kill after MPI_Finalize |
| [srun_survived](bugs/srun_survived.md) | Under srun, a survived death gives a status other than 0 |
| [held_past_limit](bugs/held_past_limit.md) | A complete job was ended for its time limit |
| [joined_cut](bugs/joined_cut.md) | A cut passed for the end of the hosts that had joined |
| [rival_aborts](bugs/rival_aborts.md) | Rival aborts across a cut give different statuses |
| [two_last_survivors](bugs/two_last_survivors.md) | Two last survivors failed a good job |

### Signals and suspension

| Entry | Subject |
|---|---|
| [follower_timeout](bugs/follower_timeout.md) | A suspension counted against --timeout |
| [long_save](bugs/long_save.md) | A save spoilt by a second `SIGTERM`, or by its wrapper's death |
| [lost_signal](bugs/lost_signal.md) | A signal that was forwarded during a reset was lost |
| [lost_suspend](bugs/lost_suspend.md) | One host ran on while its job was suspended, and was lost |
| [scheduler_signals](bugs/scheduler_signals.md) | A scheduler's warning signal ended MPI before ranks could save |
| [stale_save](bugs/stale_save.md) | `SIGTERM` woke an expelled machine, whose ranks saved old work |
| [stopped_engine](bugs/stopped_engine.md) | A stopped engine held its ranks' calls for 33 s |
| [suspended_job](bugs/suspended_job.md) | Suspending a job ended it |
| [suspended_shares](bugs/suspended_shares.md) | Shares that stay suspended, and a start that a suspension fails |
| [term_by_name](bugs/term_by_name.md) | After `pkill -f mpiexec`, ranks were killed without a chance to save |
| [term_status](bugs/term_status.md) | A suspended job that `SIGTERM` cut short exited 0 |
| [term_suspended](bugs/term_suspended.md) | `SIGTERM` killed stopped ranks, which could not save |
| [term_twice_behind_env](bugs/term_twice_behind_env.md) | Ranks that were started through env got `SIGTERM` twice |
| [uneven_resume](bugs/uneven_resume.md) | After Ctrl-Z and a hang-up, hosts resumed 10 s apart |
| [joined_stop](bugs/joined_stop.md) | tidelock stop lost a job that ran on joined hosts |
| [joined_suspension](bugs/joined_suspension.md) | A joined host's Ctrl-Z counted against the time limit |
| [signals_to_joiners](bugs/signals_to_joiners.md) | Signals missed the hosts that had joined by themselves |
| [unheard_resume](bugs/unheard_resume.md) | A host that was cut from mpiexec during Ctrl-Z was not resumed |
| [wrapped_save_reported](bugs/wrapped_save_reported.md) | A rank that had saved was reported as killed |
| [component_limit](bugs/component_limit.md) | A heterogeneous job with unequal time limits loses its last save |
| [pgid_site](bugs/pgid_site.md) | Under proctrack/pgid, Slurm's signals miss the ranks |
| [resume_restops](bugs/resume_restops.md) | After Slurm had resumed a job, mpiexec stopped it again for good |
| [stopped_in_vfork](bugs/stopped_in_vfork.md) | A stopped machine was never expelled, if a rank was just starting a command |
| [resumes_alone](bugs/resumes_alone.md) | A suspended host that is cut off resumes alone |
| [term_by_two_names](bugs/term_by_two_names.md) | killall mpiexec model gives each rank two signals |

### Input and output

| Entry | Subject |
|---|---|
| [spool_open_to_all](bugs/spool_open_to_all.md) | Other users could read a private job's output in `/tmp` |
| [team_output_lost](bugs/team_output_lost.md) | A host that crashed just after a team's end took that team's output along |
| [cut_input](bugs/cut_input.md) | A job that lost `mpiexec` succeeded on part of its input |
| [dropped_output](bugs/dropped_output.md) | Output vanished when `mpiexec` ended while its reader was behind, and in other ways |
| [false_spool_loss](bugs/false_spool_loss.md) | A job failed for lost output, though every line was shown |
| [full_spool](bugs/full_spool.md) | Output that a cut-off host had no room for was lost, with status 0 |
| [launcher_link](bugs/launcher_link.md) | One reset made `mpiexec` abandon the job, or lose a host's output |
| [stopped_backlog](bugs/stopped_backlog.md) | A job that ended while mpiexec was stopped gave status 1 |
| [stopped_launcher](bugs/stopped_launcher.md) | Output reordered under a stopped mpiexec |
| [tty_output](bugs/tty_output.md) | No /dev/tty for ranks |
| [crash_with_output](bugs/crash_with_output.md) | Output died with a host, and the status was 0 |
| [foreign_spool](bugs/foreign_spool.md) | Output could go to another user's file, and the tool took a readable key |
| [hangup_cuts_input](bugs/hangup_cuts_input.md) | A hangup cut the input, and the job succeeded |
| [reserve_in_small_folder](bugs/reserve_in_small_folder.md) | The reserve for output filled a small folder |
| [packet_input](bugs/packet_input.md) | Input from a socket of records was cut |
| [slow_piped_input](bugs/slow_piped_input.md) | Piped input was several times slower |
| [unheard_power_loss](bugs/unheard_power_loss.md) | A host lost power behind a cut, and the status was 0 |
| [srun_closed_input](bugs/srun_closed_input.md) | Under srun, a task without standard input failed a finished job |

### What ranks leave running

| Entry | Subject |
|---|---|
| [team_steps_unproved](bugs/team_steps_unproved.md) | A team's background steps were lost, or failed, without a word |
| [bursty_helper](bugs/bursty_helper.md) | A helper that worked in bursts was killed, with status 0 |
| [chatty_leftover](bugs/chatty_leftover.md) | A leftover that printed for ever kept the job from ending |
| [drained_filter](bugs/drained_filter.md) | A filter that has read all its input is killed before it writes |
| [filtered_output](bugs/filtered_output.md) | Output through a wrapper's filter was lost, with status 0 |
| [helper_input](bugs/helper_input.md) | A helper taken for a filter |
| [monitor_holds_filter](bugs/monitor_holds_filter.md) | Monitors keep filters from ending |
| [named_filter](bugs/named_filter.md) | A filter on a named pipe |
| [polling_wrapper](bugs/polling_wrapper.md) | A rank's exit code was lost under a wrapper that reaped it late |
| [sleeping_helper](bugs/sleeping_helper.md) | A helper that sleeps before it writes is killed, with status 0 |
| [slow_filter](bugs/slow_filter.md) | The output of a filter that outlived its rank was read slowly |
| [background_rank](bugs/background_rank.md) | Every program failed in MPI_Init, and the status was 0 |
| [launcher_outer_proc](bugs/launcher_outer_proc.md) | The launcher read other processes' entries in an outer /proc |
| [slow_look](bugs/slow_look.md) | A filter was killed while the job's reader paused |
| [agent_dies_with_packer](bugs/agent_dies_with_packer.md) | A local machine was lost with a leftover at work, and the status was 0 |
| [term_kills_packer](bugs/term_kills_packer.md) | A scheduler's signal cut a leftover's output, and the status was 0 |
| [filter_after_monitor](bugs/filter_after_monitor.md) | A filter was killed with its monitor |
| [warning_kills_packer](bugs/warning_kills_packer.md) | A scheduler's warning killed a background step, and the member was done |

### The `tidelock` command and events

| Entry | Subject |
|---|---|
| [event_log](bugs/event_log.md) | A stuck file of events stopped every rank that printed |
| [job_notes](bugs/job_notes.md) | An old note of a job broke every `tidelock` command, and a running job's was deleted |
| [quiet_tools](bugs/quiet_tools.md) | Some hung jobs showed no stall, and a crash was missing from the events |
| [stale_job](bugs/stale_job.md) | A host that still waited from an earlier start joined a new job |
| [unheard_stop](bugs/unheard_stop.md) | `tidelock stop` reported success while the majority ran on |
| [unseen_save](bugs/unseen_save.md) | `tidelock status` showed ranks that were stuck in a save as running |
| [wrong_target](bugs/wrong_target.md) | `tidelock` killed the wrong machine, job or rank |
| [escapes_in_names](bugs/escapes_in_names.md) | The tool sent control characters in a program's name to the terminal |
| [late_status](bugs/late_status.md) | The commands gave up on a host behind a full link |
| [add_misreads_line](bugs/add_misreads_line.md) | `tidelock add` misread a line that gives one slot |
| [metrics_escape](bugs/metrics_escape.md) | The metrics had JSON's escapes |
| [unsaved_component](bugs/unsaved_component.md) | `Work not saved` hid a group that had not saved |
| [unsaved_work](bugs/unsaved_work.md) | `Work not saved` left out finished tasks |

### Ensembles of unchanged models

| Entry | Subject |
|---|---|
| [reader_holds_ensemble](bugs/reader_holds_ensemble.md) | Anybody who could read a member's output could halt the ensemble |
| [archived-member-runs-again](bugs/archived-member-runs-again.md) | After a full disk, a done member that was moved away ran again |
| [background-member](bugs/background-member.md) | A member whose script did not wait for the model was done |
| [backup-with-later-log](bugs/backup-with-later-log.md) | A backup could call a member done of which it held only the start |
| [bad-host-fails-members](bugs/bad-host-fails-members.md) | One bad host failed most members |
| [chatty-member-closes-machines](bugs/chatty-member-closes-machines.md) | One member whose output passed `ulimit -f` closed every machine |
| [check-output-unsynced](bugs/check-output-unsynced.md) | What the check wrote was not synced by its host |
| [command-moves-its-folder](bugs/command-moves-its-folder.md) | A command that moved its folder closed the machine |
| [comment-after-member-name](bugs/comment-after-member-name.md) | A comment after a member's name made a new member |
| [drained-share-of-ensemble](bugs/drained-share-of-ensemble.md) | A drained host of a `--self` ensemble exited with 75 |
| [ensemble-end-beside-silence](bugs/ensemble-end-beside-silence.md) | A complete ensemble gave 75 on a host that had been cut off, while another was silent |
| [folder-hangs-on-one-host](bugs/folder-hangs-on-one-host.md) | A folder that hung on one host held up the whole ensemble |
| [full-disk-charged-to-member](bugs/full-disk-charged-to-member.md) | A full disk was charged to the member |
| [kill-zero-ends-machines](bugs/kill-zero-ends-machines.md) | One member's `kill 0` took out every machine |
| [later-program-not-found](bugs/later-program-not-found.md) | A check whose script was not found passed |
| [leave-slow-with-nowhere-to-go](bugs/leave-slow-with-nowhere-to-go.md) | `--leave-slow` stopped a member that had nowhere to go |
| [member-done-after-failed-sync](bugs/member-done-after-failed-sync.md) | A failed `fsync` was repeated, and the member was done |
| [member-done-after-late-death](bugs/member-done-after-late-death.md) | Ranks that died after `MPI_Finalize` made a member done |
| [member-done-with-cut-archive](bugs/member-done-with-cut-archive.md) | A member was done although its background step was killed |
| [member-half-synced](bugs/member-half-synced.md) | One vanished subfolder left a member's results unsynced |
| [old-run-writes-into-new](bugs/old-run-writes-into-new.md) | A run whose folder was deleted wrote into the next run's members |
| [packer-killed-under-its-script](bugs/packer-killed-under-its-script.md) | A background step that is killed while its script runs goes unseen |
| [prepare-text-rewritten](bugs/prepare-text-rewritten.md) | The text of a prepare command was rewritten |
| [previous-skips-an-attempt](bugs/previous-skips-an-attempt.md) | `TIDELOCK_PREVIOUS` skipped an attempt that had run |
| [report-after-freeze](bugs/report-after-freeze.md) | After a freeze, the report gave attempts 0.0 s |
| [scancel-marks-members](bugs/scancel-marks-members.md) | `scancel` marked unfinished members as done or failed |
| [setsid-member](bugs/setsid-member.md) | A model under `setsid` was done with no result |
| [short-freeze-fails-member](bugs/short-freeze-fails-member.md) | A freeze of 6 s failed a member for good |
| [short-members-leave-slots-idle](bugs/short-members-leave-slots-idle.md) | Members of one second leave slots idle |
| [sigterm-cuts-filter](bugs/sigterm-cuts-filter.md) | `SIGTERM` killed a filter, and the member was done |
| [stdout-emptied-through-link](bugs/stdout-emptied-through-link.md) | An attempt emptied the last one's `stdout` |
| [tidy-monitor-fails-member](bugs/tidy-monitor-fails-member.md) | A monitor that tidied up after `kill` failed its member |
| [unrunnable-program-fails-members](bugs/unrunnable-program-fails-members.md) | A missing interpreter failed every member |
| [archived-members-ran-again](bugs/archived-members-ran-again.md) | Archived members ran again |
| [children-outlive-an-engine](bugs/children-outlive-an-engine.md) | A script's children outlive an engine whose agent is stopped |
| [early-sigterm-to-a-leftover](bugs/early-sigterm-to-a-leftover.md) | An early SIGTERM to a leftover passes for the script's |
| [full-scratch-stops-an-ensemble](bugs/full-scratch-stops-an-ensemble.md) | One member's full disk stops an ensemble |
| [model-under-timeout-outlived-its-machine](bugs/model-under-timeout-outlived-its-machine.md) | A model under timeout outlived its machine |
| [printing-after-replacing-the-folder](bugs/printing-after-replacing-the-folder.md) | A prepare command cannot print after it replaces its folder |
| [right-commands-were-refused](bugs/right-commands-were-refused.md) | Right commands were said to miss a program |
| [stdout-emptied-through-a-link](bugs/stdout-emptied-through-a-link.md) | Another ensemble's output was emptied through a link |
| [backup-restored-under-a-run](bugs/backup-restored-under-a-run.md) | A run went on in a backup that had taken its folder's place |
| [check-passes-without-its-program](bugs/check-passes-without-its-program.md) | A check passed because its program was not found |
| [link-to-own-log-removed](bugs/link-to-own-log-removed.md) | A link to a member's own log was removed |
| [note-in-place-of-an-attempt](bugs/note-in-place-of-an-attempt.md) | A note in place of an archived attempt closed every machine |
| [raised_limits](bugs/raised_limits.md) | A member's script could not raise ulimit -x |
| [shared-lifeline-on-old-kernels](bugs/shared-lifeline-on-old-kernels.md) | On kernels before 5.6, a member's end would have killed its machine |
| [unrecorded-members-called-done](bugs/unrecorded-members-called-done.md) | The last line counted members that could not be recorded |
| [attempt_without_folder](bugs/attempt_without_folder.md) | An attempt that was cut short early had no folder |
| [leftover_catches_term](bugs/leftover_catches_term.md) | A leftover's end by an outside SIGTERM passes for its script's doing |
| [mitgcm_time_suffix](bugs/mitgcm_time_suffix.md) | The MITgcm recipe took a time for a step |
| [previous_gone](bugs/previous_gone.md) | A member whose folder was deleted could never run again |
| [usr1_done](bugs/usr1_done.md) | A member that stopped in good order on SIGUSR1 was done |
| [bad_second_host](bugs/bad_second_host.md) | A member moved off its healthy host |
| [check_protects](bugs/check_protects.md) | A check that printed, and protected its results, failed the member |
| [first-word-of-a-command](bugs/first-word-of-a-command.md) | A command's first word led to the wrong script, or to none |
| [linger_zero_filter](bugs/linger_zero_filter.md) | With `--linger 0`, members were done with a cut log |
| [linked_member](bugs/linked_member.md) | One member's link to another file system closed every machine |
| [sample_on_scratch](bugs/sample_on_scratch.md) | The manual's prepare command found no restart file on scratch space |
| [warned_prepare](bugs/warned_prepare.md) | A scheduler's warning during a prepare command failed the member |
| [back_to_bad_host](bugs/back_to_bad_host.md) | One killed rank sent a member back to its bad host |
| [bad_host_next_run](bugs/bad_host_next_run.md) | A bad host failed a member in the next run |
| [check_links_member](bugs/check_links_member.md) | A check that moves its member to another file system fails it |
| [check_protects_member](bugs/check_protects_member.md) | A check that write-protects its member's folder ends the run |
| [dated_attempt](bugs/dated_attempt.md) | An attempt that was renamed to a date made millions of folders |
| [first_host_unmounted](bugs/first_host_unmounted.md) | The run ends when its first host loses the folder |
| [full_disk_gzip](bugs/full_disk_gzip.md) | A full disk fails a member whose tool tidies up |
| [idle_behind_failures](bugs/idle_behind_failures.md) | Machines stood idle behind sixteen failed members |
| [mitgcm_early_end](bugs/mitgcm_early_end.md) | MITgcm's recipe takes any early end for a blow-up |
| [note_then_crash](bugs/note_then_crash.md) | A note in an archived member's place ended the run |
| [old_kernel_death](bugs/old_kernel_death.md) | Before Linux 6.15, a model's late death under a script goes unseen |
| [stalling_host](bugs/stalling_host.md) | A host on which a rank hung failed a large member |
| [step_of_other_group](bugs/step_of_other_group.md) | A member was done without a step that the engine could not see |
| [unloadable](bugs/unloadable.md) | A missing shared library fails every member |
| [damaged_queue_requeues](bugs/damaged_queue_requeues.md) | An ensemble with a damaged queue asked to be run again for ever |
| [missed_holds](bugs/missed_holds.md) | An order to stop or resume a member was lost |
| [reader_in_ensemble](bugs/reader_in_ensemble.md) | A job on a running ensemble's checkpoint folder voided its writes |
| [backup_over_run](bugs/backup_over_run.md) | A backup that is copied over an ensemble's folder leaves cut results done (open) |

### The guide and the ensemble

| Entry | Subject |
|---|---|
| [ensemble-all-stall](bugs/ensemble-all-stall.md) | With checkpoints, one silent machine stopped every group of the ensemble |
| [ensemble-returns](bugs/ensemble-returns.md) | The ensemble hung after one of two machines was frozen for 6 s |
| [guide-recipes](bugs/guide-recipes.md) | The guide's programs went wrong in four ordinary situations |
| [guide-start](bugs/guide-start.md) | The guide's Fortran program did not survive a death during its start |
| [guide_no_answer](bugs/guide_no_answer.md) | The guide's survivor.c could succeed with no answer |
| [late_substitute](bugs/late_substitute.md) | The example gave the right answer, and exited with 1 |
| [lost_refuge](bugs/lost_refuge.md) | The example's last regulars evicted themselves |
| [mitgcm_global_pickup](bugs/mitgcm_global_pickup.md) | MITgcm resumed from a pickup that lacked one rank's tile |
| [mitgcm_set_twice](bugs/mitgcm_set_twice.md) | A recipe took the first of two settings, and the model the last |
| [stop_undoes_member](bugs/stop_undoes_member.md) | A shrunken group of the example replaced a whole group's save |

## Paths not taken

`paths/` keeps designs that lost or were removed, and trial programs, as patches against the source of their time.

| Subject | Patch | What it has | Entry |
|---|---|---|---|
| Checkpoints | [links-for-copies](paths/links-for-copies.patch) | A second bank of links for the bytes of copies | [copies-beside-epochs](copies-beside-epochs.md) |
| | [lent-pages](paths/lent-pages.patch) | Spare blocks that the kernel may take back | [small-machines](small-machines.md) |
| | [probes](paths/probes.patch) | Records of rare paths, for the fault drivers to aim at and count | [late-holders-and-tight-saves-recorded](checks/late-holders-and-tight-saves-recorded.md) |
| | [scattered-partners](paths/scattered-partners.patch) | Four partners for a machine's second copies | [full-saves](full-saves.md) |
| | [wider-throttle](paths/wider-throttle.patch) | At least 2 MiB of copies under way | [full-saves](full-saves.md) |
| | [rotating-listener](paths/rotating-listener.patch) | The listener's work goes round the cores | [full-saves](full-saves.md) |
| | [calm-modes](paths/calm-modes.patch) | Binding, time slices and meetings that change within one run | [full-calm](full-calm.md) |
| Membership | [full-before-complaint](paths/full-before-complaint.patch) | A free grade only for a machine that was full before the complaint | [deaf_sender](bugs/deaf_sender.md) |
| | [expel-unless-last-copy](paths/expel-unless-last-copy.patch) | Early expulsion of two machines, unless a last copy would go | [overlapping-silences](overlapping-silences.md) |
| Within a machine | [local-bounds](paths/local-bounds.patch) | The programs that timed bare copies | [gate-steps](gate-steps.md) |
| | [stepped-writes](paths/stepped-writes.patch) | Writes in steps | [single-stores](single-stores.md) |
| | [regain-gate](paths/regain-gate.patch) | A thread waits for another thread to finish its sync | [wide-sweep](wide-sweep.md) |
| | [delegated-long-writes](paths/delegated-long-writes.patch) | The owner makes long writes too | [wide-sweep](wide-sweep.md) |
| | [loose-words](paths/loose-words.patch) | A loop of guarded stores for indexed words | [wide-sweep](wide-sweep.md) |
| | [fork-fill-in-cache](paths/fork-fill-in-cache.patch) | Filling each huge page of a child's copy as it is cleared | [own-arrays](own-arrays.md) |
| | [page-moves](paths/page-moves.patch) | Moving a program's pages | [bugs/page_moves](bugs/page_moves.md) |
| The engine's threads | [hot-socket-and-prefetch](paths/hot-socket-and-prefetch.patch) | Polling the busiest socket | [07-waiting](07-waiting.md) |
| | [sending-thread](paths/sending-thread.patch) | A thread for sending | [13-engine-threads](13-engine-threads.md) |
| | [workers-own-targets](paths/workers-own-targets.patch) | Workers that own their targets | [workers](workers.md) |
| The network | [transports](paths/transports.patch) | Transports on loopback | [12-packets](12-packets.md) |
| | [transports-across-hosts](paths/transports-across-hosts.patch) | Transports between hosts | [processor-quota](processor-quota.md) |
| | [streaming-and-sendfile](paths/streaming-and-sendfile.patch) | Large puts without plain copies | [11-large-copies](11-large-copies.md) |
| | [late-acknowledgments](paths/late-acknowledgments.patch) | Delayed acknowledgments | [ensemble-at-scale](ensemble-at-scale.md) |
| | [window-by-quickest-answer](paths/window-by-quickest-answer.patch) | A window for bulk that ignores unsteady delays | [bulk-beside-epochs](bulk-beside-epochs.md) |
| | [alternating-phases](paths/alternating-phases.patch) | A program that times two ways of sending in one job | [early-copies](early-copies.md) |
| | [postcards](paths/postcards.patch) | Messages straight between ranks | [postcards](postcards.md) |
| Checkpoints | [checkpoint-parity](paths/checkpoint-parity.patch) | Parity in place of second copies | [checkpoints](checkpoints.md) |
| | [disk-writers-and-own-pieces](paths/disk-writers-and-own-pieces.patch) | Writing several packs at once, and a shorter way to restore | [checkpoints-on-disk](checkpoints-on-disk.md) |
| Fortran | [sizeof-in-header](paths/sizeof-in-header.patch) | `MPI_SIZEOF` in `mpif.h` | [bugs/fortran-missing-names](bugs/fortran-missing-names.md) |
| Window memory | [shared-freed-room](paths/shared-freed-room.patch) | One list of freed room for a machine | [bugs/file_limit_leaders](bugs/file_limit_leaders.md) |
| Files | [disputed-sharers](paths/disputed-sharers.patch) | Refusing the next holder's change after a shared lock's target is lost | [bugs/unordered_changes](bugs/unordered_changes.md) |
| Epochs | [late-unlocks](paths/late-unlocks.patch) | The example collects its unlocks after it has computed | [rounds](rounds.md) |
| | [still-lines](paths/still-lines.patch) | A series reads an unchanging line only once | [remembering-strips](remembering-strips.md) |
| | [steps-in-pairs](paths/steps-in-pairs.patch) | The example takes two steps for each exchange | [dense-step](dense-step.md) |
| Teams | [ends-to-the-leader](paths/ends-to-the-leader.patch) | Only the leader hears of a killed team's end | [restart-phases](restart-phases.md) |
| | [starts-across-cores](paths/starts-across-cores.patch) | Starting ranks on all cores at once | [restart-phases](restart-phases.md) |
| Measurements | [counting-switch](paths/counting-switch.patch) | A switch for the counting of time, and a benchmark that uses it | [time-accounts](time-accounts.md) |
| Network | [one_way_black_hole](paths/one_way_black_hole.txt) | A case that shows its bug only at some rates | [bugs/one_way_black_hole](bugs/one_way_black_hole.md) |
