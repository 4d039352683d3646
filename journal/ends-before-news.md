# Ends travel ahead of the news

Gossip and links are separate paths. The release waited 1 s for a dead rank's records and then gossiped, so any longer delay let the news pass the writes that it ends.

## Options

| Option | Verdict |
|---|---|
| A longer wait before the news | A timer is no proof, and it spends the 5 s |
| Hold the news until every machine that the rank used has acknowledged a fence | Exact even for ranks that tell each other through files. But one cut pair holds the news from the whole job for 10 s, and a crashed machine cannot do it |
| A count of known failures in `Lock`, which the target waits to match | Machines hear failures in different orders, so equal counts are not equal sets. It also misses a rank that is told by a message |
| The receiver of a rumour asks the dead rank's machine | A thousand dials for each death |
| **Each link carries the log of ends ahead of its next record** | Chosen. It covers locks, messages, replies and the vault alike, through any number of hops, and waits for nothing |

## Details that mattered

- **Fencing and telling are two steps.** Fencing at once is safe, since a write that is dropped was never acknowledged. Telling at once would lose messages, and put ranges in doubt for want of a `Confirm`. So a holder is *dying* in between, and its target serves no newcomer.
- **Who must wait for last words?** A machine cannot know that a first connection to it is stuck. The news carries 32 bits, one for each machine number modulo 32, of those that have not acknowledged. In a larger job, those that share a bit are sent the last word too.
- **Silence is simpler than a careful answer.** I first meant to make the library wait for the news after a target's "failed". A target that answers nothing does the same with less code, and leaves the answer free to mean "freed".
- **An end enters the log after its fence is complete.** Otherwise a second thread finds it there and applies the next record too soon.
- **A report is news too.** I missed that at first: see [the bug](bugs/reported-dead.md).
- **Only revocations of windows are logged,** so revoking communicators adds nothing to the links.

## Limits

Knowledge that passes outside the job, as through a file, carries no fence, though [a dead rank's writes under a lock are stopped anyway](bugs/told-by-file.md). Any other write must then beat the gossip to its target, which takes a second fault.
Gossip accepts news after a gap, so a revocation or a spare's news can arrive before a failure that its sender knew of.

## Cost

One load and compare for each record on a link, and 32 bytes on each link that is used after an end.
A call on a dead target fails with the gossip and not with the target's answer: up to 1 s later if another machine that the dead rank had used is slow.
