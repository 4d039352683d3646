# Making a lost list again

**Problem.** Three or more machines keep the list of a checkpoint's copies. If all are lost together, the copies may survive. But a copy may be of a save that has been replaced, and a restore must never give that.

| Option | Why not, or why |
|---|---|
| A majority keeps the list | Not built. Each save would cost records in proportion to the job, and links between all machines. A job also outlives the crash of a majority, so the loss would remain possible |
| Take the latest save of which every segment has a copy | A holder that was silent during a later save has not heard of it, and would bring the old one back |
| **Ask every store, and trust a save only if it has a witness** | Chosen |

A *witness* is a segment whose listed holders all answer, name each other, and have had no order since they settled on the save. Before a save commits, one holder of each old segment has had an order. Usually that is the member's own store, so it costs nothing.
Orders carry the step and the number of segments, so the holders know all that the list did.

The holders already report to a new registrar unasked, but a restore can overtake them. So the registrar asks every store, before it answers a call or gives the checkpoint up.

## What cannot be mended so

- **Only second copies survive,** or **an unwritten save goes with all its copies and lists.** These need [recorders](recorders.md).
- **A drop is under way.** Its holders cannot tell whether it was committed, so it takes effect in memory.

## A save that is under way

Its holders cannot tell whether it was committed, and at first the checkpoint was lost.

| Option | Why not, or why |
|---|---|
| Settle the holders before the ranks hear, so that the old save holds until then | Every save would take another round trip, and wait for a holder that has just fallen silent |
| A round before the commit, which says that all drafts are whole | Another round trip, and half as many orders again |
| **A holder stays sure until its draft is whole. The census finishes a save from whole drafts** | Chosen. The usual save sends no more records |

A sure holder shows that the save was not committed. Otherwise each segment with a surviving holder has a whole draft, and an interrupted save may leave the new checkpoint.
But the drafts may be left over from a save that others have followed. Whatever follows first waits for the listed holders to settle, so an unsettled one rules that out. It takes one for each outcome:

- **Given up:** an old holder that has had an order of this save. A holder that has settled on the new save, or whose rank was told that it is done, shows that it was not given up.
- **Committed:** the holder of a first copy, which is always listed. That of a second will do if the recorders show that nobody was passed over.

Five things had to change with it. A failed save settles before it answers, since it promises to have changed nothing. Old holders are freed only after the new have settled, which seed 1,170 of the test found.
A store drops a partial draft when it reports, or an expelled registrar could still commit it. A census puts in doubt whoever it leaves out. And passing over a new partner is recorded too.

One loss remains. A save has just returned, no survivor has heard so, and the list is lost with the machines of all its ranks and all old copies. The second holders have then received the same as if it had been given up and followed by another.

## A wrong guess

At first a save took no census, since it needs nothing of the last one. But it must put the last one's holders in doubt, and without a list it did not know them. That hole was known by reasoning and thought too remote, until a tester (a model) [got a wrong answer from it](bugs/stale_witness.md). Now every call takes the census.

A [drop whose rank died](bugs/drop_leaves_witness.md) had the same hole.
