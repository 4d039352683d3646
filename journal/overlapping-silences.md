# Silences that overlap

**Problem.** With random losses, [the storm on teams](storm-on-teams.md) fell to 88 and 65%, where the targets are 90 and 85%. Two silences at once are waited out for 30 s, and later ones join that wait. The question was how much of that the rule of early expulsion forces.

## What the rule forces

A small model had eight groups of teams, random losses of which half are silences, restarts of 0.2 s, 1.3 s computed again, and repairs that take no time. Two machines shared a save with a chance of 15%. Each figure is of 30,000 s.

| Mean gap | 15 s | 11 s | 8 s | 6 s |
|---|--:|--:|--:|--:|
| The rule, with expulsion after 4.6 s | 95.5% | 93.1% | 88.3% | 81.2% |
| After 4.0 s | 96.0% | 93.8% | 90.1% | 83.9% |
| Expel unless a last copy would go, after 4.0 s | 96.5% | 95.0% | 92.8% | 89.4% |

So the rule leaves both targets in reach, and **it stays as written**. The seed with 65% has a mean gap of 6 s. The second silence must be found before the first is expelled, so each tenth of a second beyond 3.6 s widens the window in which a wait begins.

## What was ours

| Cause | Cure | What it gained by itself |
|---|---|---|
| Only one machine could be aside. Beside two, saves stood still, copies stayed where they were, and later crashes took the others. Their repairs then kept the wait going | With teams, several are set aside | With the next row, 65.8 to 79.6%, and 15 lost checkpoints to 3 |
| The last stamp was allowed 0.6 s | 0.32 s, which is one turn of a machine's heartbeats | Expelled after 4.15 to 4.39 s in the simulator. The least in any run was 4.06 s |
| A machine that had just joined spared every other for 3.6 s, and the proposer then rested for 1 or 4 s | It spares only those that it has heard of, and the rest is an eighth as long | The longest of 100 simulated waits, 6.5 to 4.4 s |
| Two crashes within a silence kept that machine from being set aside. Their repairs waited for its lists, and it for them | With teams, failures alone are no obstacle | 9 of 40 such silences were waited out, and now none |
| Only the lowest machine proposed. If it kept being stopped, it never found anybody silent. A storm also strikes the oldest machines, so it may be silent itself | The next follows after 0.5 s | Beside stops, 28.8 to 4.7 s in the simulator |
| A machine that kept being stopped got idle links stuck, passed a whole run of trials between two stops, and won the tie against a healthy one | It earns no grade just after a stop | Seen once in a real storm, and in 1 of 40 seeds before, none of 200 after |

**How many may be aside.** A list has three holders. So a machine may be set aside if it has missed at most one other loss, however many it has followed. Its neighbours note which losses it had followed when its heartbeats last said that its lists were at rest.
That word had been too eager: a successor counted as at rest while its silent registrar had yet to replace a lost holder. It now waits for the new list.

The new scenario also showed a machine that wakes to 90 past views flooding each, and a ballot for each. My first cure, a limit on views in a tick, held up jobs that really decide that many. It now counts only views for which the machine did not vote.

## Figures

The command is that of [the earlier storms](storm-on-teams.md#one-host), with `--random`. Each figure is one run, with three to five jobs on four cores of a busy host, and gave the calm run's answer. Those marked † shared their cores with builds, which cost about 3 points.
*Waits* is the sum of the times until expulsion, in points of the teams' time. *Forced* is the same for that plan if only the overlap itself held anything up, with expulsion after 4.27 s.

| Plan, seed | Mean gap | `6e2ad70e` | `9eac2c26` | Checkpoints lost | Waits | Forced |
|---|--:|--:|--:|--:|--:|--:|
| 8 s, 1 | 5.8 s | 65.8% | 80.3% | 15, then 3 | 15.5 | 8.2 |
| 8 s, 7 | 7.8 s | | 79.8% † | 5 | 11.7 | 3.3 |
| 8 s, 5 | 8.4 s | 73.2% † | 82.1% | 16, then 5 | 11.4 | 10.0 |
| 8 s, 4 | 8.4 s | | 90.8% † | 0 | 2.5 | 2.5 |
| 8 s, 3 | 9.8 s | | 92.0% | 0 | 5.1 | 2.7 |
| 8 s, 2 | 11.6 s | | 90.3% † | 0 | 2.5 | 2.5 |
| 15 s, 1 | 10.4 s | 86.0% | 88.3% | 2, then 0 | 9.0 | 4.5 |
| 15 s, 7 | 11.3 s | | 90.7% † | 0 | 2.7 | 2.6 |
| 15 s, 11 | 11.6 s | | 90.3% † | 1 | 2.2 | 2.1 |

The six runs at 8 s have a mean of 85.9%, and three of them miss. The seeds at 15 s were chosen for drawing many losses. A run of six minutes has from none to four such waits, of 2 to 5 points each, so one run says little.
The second proposer came later, at `f5fc014d`. Its five storms were starved of cores and were given up, so its gain in a storm is not measured.

## The other rule

[The patch](paths/expel-unless-last-copy.patch) expels up to two machines early, unless some segment has all its copies on silent machines. With seed 1 it gave **87.3 and 95.0%**, against 80.3 and 88.3%, and lost 4 and 0 checkpoints.
It loses because it changes a fixed rule that has not proved impossible. It is also less safe: a list whose other holders are silent speaks for nobody, and the patch does not look at windows on the two.

I had guessed that most of the waits beyond the forced ones came from repairs that were stuck at a machine not yet found silent. But half of the patch alone, which counts only repairs whose last copy is silent, gained nothing: 72.0% † and 88.3%. In the one case that I traced, the lowest machine was the second to fall silent. Waits of that shape still came with the second proposer, in the starved runs, so both causes may be at work.

## What stands in the way

- Silences less than 0.7 s apart, and all that join their wait. That is the rule.
- A silence, a second one and a crash within 4 s. The crash's repairs wait for the second machine, which nobody has found silent yet. It cannot safely be set aside sooner, since some list may then be on those three alone. A fourth holder would allow it, at the price of a message more in each save.
- Checkpoints are still lost when both copies are struck within the 3.6 s before a silence is noticed, or a machine may not be set aside.

## A silent machine that outlives the others

[Setting a machine aside](silent-list-keepers.md#what-no-design-can-give) had cost a released promise: if all the others then crashed, it was cut off. Now each neighbour writes a word on a lifeline, which TCP delivers ahead of any close. With that word, the machine hides crashes from its stores until a view has set it aside, and asks for that view itself. Without the hiding, 1 of 300 seeds restored a stale save.

| Question | Answer |
|---|---|
| Why one lifeline of the two? | A machine that crashes with bytes unread resets that connection, so the word would hide its own crash. The other lifeline stays empty. Behind a long cut that one may have timed out, and then such a crash may pass for silence |
| Why not the links? | The word could wait in the engine behind a full socket. So a job of over nine machines, where not all have lifelines to all, is still cut off |
| Why one machine at a time without teams? | Of two, one could pass the crashes on ahead of the other's word. So two get no proof, and jobs of the released kind must not come to that |
| What does the survivor keep? | Its ranks, and the folder. It cannot tell which of its copies were replaced |

A second machine that is out of touch but not aside can still pass a crash on ahead of the word. No seed has shown that.

**The only copy beside a lost list** is still given up. A Notice before each passing over would mend it, but recorders keep those for good, so memory would grow with each silence. Each repair would also wait up to 2 s for a recorder that has just fallen silent. The case needs four losses within the moment that a move takes.
