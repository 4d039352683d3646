# Expelling nobody who has a last copy

**Problem.** Release 0.6.0 expelled a machine after 4 s if it was the only silent one, and no repair was known to be pending. That count stood in for the real condition, and testers (models) found it wrong on both sides.

| It was too bold | It was too shy |
|---|---|
| [Two hosts that returned](bugs/two_hosts_return.md) were each the only silent one for a moment | Two silences that shared no save waited 30 s |
| [A late host](bugs/late_host.md) was not silent, so the holder of its other copies went | Later silences joined that wait |
| [The end of a stuck link](bugs/sick_host_outlasts.md) went whatever it held | Any pending repair held up every expulsion |
| A second holder that had been silent for under 3.6 s counted as present | |

No checker in the simulator looked at what an expulsion took. One does now. It reads the lists of all machines, even the paused ones, and takes from the plan of faults who is really there.

With the proposer deaf to the stakes, it fails 43 of 120 seeds of `team-last-copies`. With machines set aside as in 0.6.0, it fails 8. It cannot tell a machine that was expelled as it returned from one whose time ran out just then, so real jobs test that.

## Who judges

| Option | Why not, or why |
|---|---|
| Expel only once the copies have been made again | It is the strongest, but a plain silence would wait for its repairs, which took 19 s on full machines |
| [The earlier patch](paths/expel-unless-last-copy.patch): each holder of a list sends a veto if a segment has only silent copies | A veto names nobody, so it stops all expulsions. It also comes only once the second holder is found silent |
| Vetoes that name machines, sent as soon as the other holder has gone unheard | The veto must be remembered for 0.6 s against loss. Each plain silence would raise one for a moment, and so be slower |
| Every voter spares what it needs | A majority decides, and need not include the three who know |
| Wait for the word of every machine | A thousand datagrams to one machine, and any second silence holds up the first |
| **Holders send facts, and the proposer judges** | Chosen |

The facts are three sets: machines with something that nobody in contact has, machines whose holdings have twins, and those twins. They are sent from 2 s into a silence, so about 20 datagrams from each of up to three holders would have to be lost. The proposer expels only if it has heard every twin since it found the machine silent. That comes about 0.7 s before the expulsion is due, so it usually costs nothing.

What is left is a twin that dies in the last second before the expulsion, which is no different from one that dies just after it.

## Lists that nobody can speak for

A list on a silent machine and two crashed ones has no speaker. [With teams](overlapping-silences.md), such a machine had been set aside all the same, since its lists held up all repairs. That gave up the list, and with it any copy on that machine.

I first took that exception out. The simulator's silence with two crashes was then waited out for 30 s, with the repairs standing still, although nearly no such machine really has that list: 6 names among 12 machines do so about once in 40 times. By arithmetic, about a sixth of the silences in a storm at 8 s would have waited.

So a machine now says whom it shares lists with. The set of those machines would have been wrong about once in nine times in that small job. A Bloom filter of the pairs takes 32 bytes in each heartbeat, and is wrong once in 256 times for each list that the machine holds. With thousands of names it is full, and such a silence is waited out.
One of the twelve seeds of the test for that case does strike the three holders of a list. It passed at first only because the list had yet to be made, and now has a test of its own, which demands the wait.
The filter is used only where all the others have failed. Machines that are cut off together can make new lists among themselves, of which no heartbeat has told.

## Machines that are coming back

Nothing can tell a machine that will be back in a millisecond from a dead one. But a return is evidence that others are about to follow, so it starts the 4 s again. That alone was not enough: the second proposer may not have heard the first host return, while the holders of its lists have, and so have stopped speaking for it. A machine that was needed therefore stays so for 3 s.

## Stuck links

Setting the culprit aside reuses all that exists for a silent machine. Three things differ.

- It hears that it is aside, and would ask for a new seat at once. It now waits until its links work.
- Most machines find it live, so the stores are told which pairs are stuck.
- One end of a cut pair works well with everybody else. Parking its ranks' calls, as for a silent machine, would have stopped every save of a job without teams. So only a registrar that cannot reach it does that.

A stuck end is still expelled only after `--expel-after`, even with teams. Its trials need the time, and [can pick the wrong end](bugs/large_rack.md).
If it has a last copy, it stays for up to `--hold-limit` more. No limit would let a copy that can never get out hang the job, and a short one would lose what a mended cable saves.

That wait made a race common which had needed a path to heal just at `--expel-after`. The healed machine passed its trials, and most complaints were withdrawn. The last was long overdue, its ends were now equal, and the healthy one went: one seed of 420. Blame that moves so late must now last for 3 s.

## Figures

These are seconds from a loss of power until the expulsion, in the simulator.

| Run | 0.6.0 | Now |
|---|---|---|
| One silence: `lone-silences --machines 12 --victims 0 --saves --seeds 12` | Mean 4.27, most 4.37 | Mean 4.24, most 4.37 |
| With two crashes: the same with `--victims 2 --trials 1 --seed 101 --seeds 300` | Mean 4.65, most 17.2 | Mean 5.38. Six were waited out, as about eight should be by the count of lists |
| Amid any faults: `team-joins --saves --seed 5000 --seeds 150` | Mean 11.2, most 30.6 | Mean 8.4, most 17.9 |
