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
- **A save is under way.** Its holders cannot tell whether it was committed. Finishing it from their drafts was not tried.

## A wrong guess

At first a save took no census, since it needs nothing of the last one. But it must put the last one's holders in doubt, and without a list it did not know them. That hole was known by reasoning and thought too remote, until a tester (a model) [got a wrong answer from it](bugs/stale_witness.md). Now every call takes the census.

A [drop whose rank died](bugs/drop_leaves_witness.md) had the same hole.
