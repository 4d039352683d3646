# Teams: crash-only restarts on the ensemble's scheduler

## The problem

Recovery lay in the program: 2,067 lines in the example, with a job-wide agreement that could starve. A team that is simply killed and started again needs none of it.
`tidelock ensemble` already did that for members, but around a shared folder, and with waits that suit runs of hours. The question was how much of it teams could keep.

## What is shared, and what is not

| Part | Options | Choice |
|---|---|---|
| The scheduler | A second one for teams; or the same with other rules | The same. A team is a member whose history holds only the attempts that count. "In a row" turned out to be the existing `forgiven` number of `--retry-failed`, moved by progress and by a lost machine. |
| The host's side | Give `Attempts` a null folder; or a class of its own | Its own, `TeamAttempts`. Nine tenths of `Attempts` is folders, commands and a thread for each attempt. Teams use the path of respawned ranks, so their output, environment and binding are those of any job. |
| The first attempts | Ask for them in views, as members are; or add them on every machine with no agreement | No agreement. A view holds about 35 starts, so 1,024 teams would have taken 30 views in a row. It also makes a first rank's number `team × K + i`, lets the agent check the program before anything starts, and leaves rank 0 its input. |
| The verdict on an attempt | The first machine judges, as after a check command; or whoever has all reports | The second, which saves a round of gossip at each end. |
| The job's end | The leader concludes, as in an ensemble; or the ordinary end | The ordinary one. `conclude` skips the last writes to the checkpoint folder and the wait for output. Only "all teams are done" had to replace "no later world runs". |
| Who knows that a team waits for slots | Put it into a view; a timer; or ask each machine's own scheduler | The last. A queue needs it within milliseconds, and a wrong answer only hands a task to another team. |

One trap: an expelled machine of an ensemble leaves by an abort with 75, and its launcher overrides that with the folder's status. In a job with teams the same abort would have been a flaw of the whole job, since `mpiexec` hears that machine too. So it kills its attempts and leaves as from any job.

## Slots

A rank's first copies are on its machine, so it goes back there. A plain "home if free, else anywhere" for one team after another lets the first team's lost ranks take the second team's homes, since the placement prefers partly used machines.
So all waiting teams take their homes first. That alone can deadlock: two teams of two, each with one rank on the surviving machine, both hold one slot and lack one. So those that still lack slots give theirs back, and try again in order.

`--team-span M` on a number of machines that M does not divide leaves three choices: a smaller last group, a refusal, or overfilling the whole groups. The first breaks "a team starts on M". We overfill, as `mpiexec` does with too many ranks, and the rest of the machines are spares.

## Moves

A move is a kill after a save, so it needed no new path. What needed thought is "if there is room". Killing first and finding out later turns a drain into a wait.
Each draining or slow machine therefore deals the good free slots out to all running teams in one order, and moves only its own that get enough. It does so only while no team is between attempts, so the count is never stale. A machine cannot know whether a team elsewhere offers saves, so such a team may hold room that it never uses.
A host that has had `SIGTERM` skips the count: its teams lose less by saving and waiting.

The first version drained a host 250 ms after its signal, and stopped the teams that were not moving when the agent passed the signal on. With `--self` that is also after 250 ms, so no team was ever spared. Teams now get 1 s in which to be asked.

## Early expulsion

The rule is in the manual. The hard part is "no repair is known to be pending", since the registrar of the endangered checkpoint may be the silent machine itself.

| Option | Why not, or why |
|---|---|
| No early expulsion for some seconds after any loss | With random losses 8 s apart, a large share of silences would wait 30 s for nothing. |
| Each machine gossips whether it has a repair | Two items of news from most machines at each loss, kept for good, and each costs a pass over all news. |
| A voter with a repair spares the machine | Only a quorum votes, and a list has three holders. |
| While some machine is silent, holders of such a list tell the two lowest machines, ten times a second | Chosen. It costs nothing in a calm job, keeps no state, and successors speak for a silent registrar. |

What assumed that nobody goes before `--expel-after`:

- `Doubts` screened a returning machine's aborts and evictions only after nearly that time. It now screens after any silence, in every job, since an eviction that this machine has not heard of may have expelled the sender.
- An epoch asks for progress before its unlock once it is 3 s old. That is still below 4 s, and an assertion now says so.
- A cut-off machine resigns only after `--expel-after`, since it cannot tell an expulsion from a job that is split in halves. So its ranks may run for that long beside their next attempt. The manual says so.
- The claim on a folder, the stay at the job's end and the agent's patience wait for that long on behalf of machines that may still run. An earlier expulsion does not shorten what they guard against.

An eviction counts only for a silence that had begun by then. Without that, evicting a rank that had already left would have marked its machine for ever.

## Joining again

The agent could start a second engine by itself, which would work without `mpiexec`. But the launcher knows each agent by one machine number, in its results, its output accounts and its notes. Having the launcher add the host as `tidelock add` does took one small class. The price is that a job which has lost its `mpiexec` gets no host back by itself.

At first every return took 11 s, and the test, which had only lower bounds, passed. An expelled machine had stopped following its attempts, so they never counted as ended, and it sat out the 10 s that it gives to ranks.

## What a pod's loss costs

`bench/team_restarts`, 128 teams of 16 spread over 16 stand-ins and one spare, so that one crash strikes all 2,048 ranks. All of it ran on four cores of a busy host, which is eight times as many ranks to a core as the dense job has. Three runs of each, in turn, in seconds:

| | All attempts have ended | All have made a step again | First step from the launch |
|---|---|---|---|
| Every change of a world's progress is reported | 3.6, 4.2, 3.9 | 7.8, 9.3, 6.6 | 3.7, 3.2, 2.2 |
| Only what others need | 2.4, 3.2, 2.4 | 7.3, 7.1, 6.9 | 5.2, 3.2, 2.9 |

A profile of the first had 49% of the time in the engines' control and liveness threads, most of it for news. Each machine sent three reports for each struck team (its abort, that its ranks were gone, and its end), and every machine hears every report. The second row sends only the last, leaves "the program uses MPI" to a team's first machine, and no longer looks at every local world for each rank that ends.
The ends came a third sooner. The gain in the whole restart is within the noise here, and the launch shows none, since starting processes and making windows fills these cores.

With the dense job's 64 ranks to a core, which here is 16 such teams, the last of them had made its step 0.76, 0.84 and 0.70 s after a crash, and 5.5, 5.4 and 5.3 s after a silence began. The first step came 0.35 to 0.49 s after the launch. Those steps restore nothing, and 1,024 teams of 16 have not been timed.

We had expected views to be the limit, and they are not. With 1,024 teams of 4 on 33 stand-ins, the 128 struck teams were started within 0.2 s of their ends. In the simulator a restart takes 3 ms after the end.

Still there: one item of news for each rank that Tidelock itself kills, which every machine hears although only the dying team could use it. Fences and mirrored windows follow that news, so it was left alone.
