# Machines that join and retire

**Problem.** A job could only lose machines. One that loses a machine a minute needs its repaired hosts back, and must outlive all those that it started with.
`docs/membership.md` has the result. The alternatives below were not built.

## The quorums, once members can be added

Each view is one instance of Paxos among the members of the view before. A view that adds a machine or gives it a vote is an amendment, and nobody skips one.
So if the living machines agree on view *v*, they agree on who votes on view *v* + 1, however many machines one view adds and removes. What is left to show is that they agree on *v* + 1.

**A majority, and exactly half.** Both are counted among one fixed set of voters, so the [old argument](expulsion.md) stands. A majority meets any other majority, and any half.
Suppose that two halves were disjoint. Then each voter is in one of them, and each ballot names a voter that had crashed before it began. That one cannot have voted in it, so it voted in the other.
So each ballot began after the other had, which is impossible. The crashed machine must have a vote for this to work, so the crash of one that is still joining does not count.

**All who have not crashed.** This quorum need not meet any other. It was safe because whoever knew of another decision was dead. Joins break that:

1. A is cut off for a moment. B and C admit D, E and F, and give them votes.
2. B and C crash, and their closes reach A. A is all that has not crashed of A, B and C, so it goes on alone.
3. D, E and F are half of six, with a crash. They expel A, and go on too.

The rule that repairs it is: **only a machine that knows of an admission can learn of its sponsor's crash, once the sponsor has sent the welcome.**

Suppose that a set S uses this quorum in view *v*, and that a machine runs which no member of S knows. Some sponsor welcomed it. If S does not know that sponsor either, go back to its own sponsor, and so on.
That ends at a machine B of view *v* which has welcomed one that S does not know. B is past view *v*, so it votes in no ballot that could contradict that. So S must know that B has crashed, which the rule forbids.
An admission that was never followed by a welcome can be lost with those who knew of it, and no process runs under its number.

Word of a crash has three ways, and each keeps the rule:

| Way | What keeps the rule |
|---|---|
| News, views and ballots | Each says how many machines its sender knows. A receiver that knows fewer takes no crash from it |
| The close of a connection that was opened after the admission | Its greeting has the same number |
| The close of an older connection | Before the welcome, the sponsor replaces its lifelines, and sets its other sockets to close with a reset |

The simulator's `sponsors-crash` stages the story above. With the two rules for closes taken out, 10 seeds of 10 welcome two hosts under one number.

The other repair was to hold the welcome until every member knew of the admission. It needs no change to connections, but a join would then wait for any silent machine to be expelled, such as the joiner's own old self.
Dropping the third quorum would have ended a job of two at its first crash.

## Other choices

**Two views for a join.** With one, a host that died between its request and its start would be a silent voter. A failed `tidelock add` would then cost a job on one machine its majority.
The second view also shows that the new machine's datagrams get through, before anything is placed there.

**A majority that vouches for a checkpoint's registrar** is counted among the machines that the asker knows. So a machine does not vouch for one that knows fewer, nor before it has a vote itself.

**The welcome goes over the tool's connection,** which already proves the key and compares versions, and has no limit of size. It is a list of ordinary datagrams, so there is no second encoding.

**`tidelock add` asks an engine, which passes it on to the launcher.** A machine that the launcher starts has the job's cgroup, allocation and streams, and gets its signals. A port for the tool on the launcher would have been one more to open in a firewall.
The tool repeats its request with a token, since the machine that it asks may be the next to crash or retire.
Without a launcher, the tool plays one until the machine has joined. The new agent then loses its launcher, which agents already knew how to bear.

**Rings.** Shuffling the overlay anew at each join would move every link, and open a thousand cold paths. A new machine takes a place in each ring by a hash of its number.

**Heartbeats.** Listing only the view's members would be shortest, but two machines in different views could then not read each other, and heartbeats are how they find that out. Runs of gone machines are compressed instead.

**A retiring machine stays a moment.** Of two, it may be the only one that has seen the deciding vote. If it left at once, the other would be one of two, with no crash to show.

## Measured

In `simulator storm`, a machine is killed, loses power or is drained every 8 s, and another joins. These are simulated times from the request to the vote, with 50 ms for the engine's start, and one seed each.

| Living machines | Replacements | Mean | Longest |
|--:|--:|--:|--:|
| 12 | 1,080 | 85 ms | 239 ms |
| 138 | 150 | 347 ms | 477 ms |

No datagram in either run was over 1,390 bytes.

The simulator found no fault in the rules above. Real processes found one that it could not: the account of a job's end read the directory after its engine had gone. Only a test with a host whose UDP port was blocked made that crash.

## What still grows, and what is open

- Each machine that ever was keeps a few hundred bytes in every engine's tables, its amendments, and the shells of its closed links. A heartbeat's ages are still merged over all of them.
- On four stand-ins, a machine was killed and replaced 301 times, with its two ranks. The newest engine began with 0.5 MB of private memory at first, and 5.8 MB at last. `tidelock add` took 49 ms at first, and 181 ms at last, on a busy host.
- The welcome holds every amendment since the start. A channel's message has at most 64 MiB.
- A machine ignores datagrams from one that it has not heard of. If all those that it knows are lost while it is out of reach, it is cut off, although newer ones could have told it.
