# When a collective gives up

## The problem

A transfer fails when its own peer dies. That is not enough for a collective. Most ranks wait for a
live neighbour, which has left with an error and may never revoke, or which went into recovery
without making the call at all.

## Options

All figures are for 64 ranks on 16 stand-in machines and 4 cores of a busy host. The program is a
barrier, then rank 1 kills itself, then a second barrier.

| Rule | Runs in which the first barrier failed somewhere | Slowest survivor of the second |
|---|---|---|
| Fail a waiting collective as soon as any member is known dead | 9 of 30 | 6 ms (median) |
| Fail only on a failed transfer, or 2 s after a member is known dead | 0 of 3 | 2.01 s |
| The same, and a rank that fails tells all the others (chosen) | 0 of 30 | 9 ms (median), 17 ms (worst) |

The first rule is legal and the simplest. But the news of a death outruns the barrier's release
whenever a rank in the tree is slow to be scheduled, and "barrier, then kill" is how nearly everybody
writes a fault test. With the fatal default handler on the communicator, such a job would end in a
third of its runs.

We considered, and did not build, having a failed rank run the rest of its algorithm with messages
that carry the error. It leaves no messages behind, but it hangs when a neighbour never makes the
call, so it would need the timer as well.

## How the word travels

A rank that misses a dead one revokes a context that is a hash of the communicator's context and the
collective's sequence number. The engines already spread revocations reliably, past dead and busy
ranks, so no new message was needed. The sequence number keeps the word from failing a slow rank
that is still in an earlier collective. A rank believes the word only once it knows of a failed
member, because the lists of failed ranks must hold every failure that an error has shown.

This leans on the engine announcing a death only after the dead rank's last messages were delivered.

## Why a failure sticks

After one collective fails, later ones on that communicator fail at once, and the rank drops all
messages on its collective channel. Leftovers then can neither match nor pile up, and each rank says
the word at most once for each communicator. For a death nothing is lost, since the later calls
would miss the dead rank too.

For a cut that heals after `--expel-after` with no majority, something is lost: the program has to
shrink or duplicate the communicator. Abandoning single collectives would need one word for each,
and a program that loops on failing barriers would then fill every rank's memory with words.

The stickiness made another fault visible. A rank that had been outside MPI during such a cut heard
the stale news in its next barrier, and broke the communicator although the peer was back. The port
now tells collectives only the state at the end of a batch of news.

## Counts that disagree

This error must not stick, since programs probe for it and go on. The rank notes the error and
finishes the algorithm with empty messages. Everyone downstream then sees a wrong length too, so
nobody returns success with made-up bytes and nothing is left over.
