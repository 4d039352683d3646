# Early copies, guarded loops, structs in gates and delegation

A model that had not written these changes read them, and ran them on real processes on four busy cores, under Linux 7.3.

## Finds

| Find | How it showed | Outcome |
|---|---|---|
| An engine hung for good when a delegated store faulted and its owner was stopped. This was a regression | By reading: the wait that replaced [a guess](../bugs/applied_twice.md#a-guess-in-delegation) ends only if the thread is seen at its store, which one that has faulted never is again | Fixed: see [there](../bugs/applied_twice.md#a-guess-in-delegation) |
| A death split an `MPI_2INT` within a struct | Once in about 90 kills of a writer of random datatypes. A signature held the pair as two ints, so a piece could end between them. That was as old as signatures, but pieces in a gate are shorter | Fixed: a predefined pair stays one part. `no_piece_ends_within_a_pair_of_like_halves` fails without that |
| `Fuzz.RanksMailbox` failed, since too little of its nonsense reached a window | It drew record kinds by number, and those of early copies had moved the numbers | It now draws them by their meaning, with the same bound. 8,000 seeds pass |

## What held

**Messages.** `cases/messages/chatter.sh` runs three or six ranks on five private hosts, and respawns those that fail. They check the number and content of every message and each allreduce, and that a put is there when the message or fence behind it comes.
After a fault they check that every message of a survivor, or of a rank that was killed alone, arrives, and that none comes from a rank that is listed as failed. The program loses, delays and repeats some of its own early copies.

We ran it 25 times with 12 random faults each: kills, crashes, and stops of ranks, engines and hosts and cuts of 10 ms to 7 s. Each run lost two machines, by a crash or an expulsion.
Some had a second thread, or lost one packet in 3,000. All passed, with about 3.5 million early copies. The last 16 runs had receipts, which withdraw messages from the outbox.

**Gates and delegations.** A rank wrote 1 MiB by puts, accumulates or fetching accumulates of a random struct, pair or indexed type, while a third rank kept making the engine shut the gate.
The owner then compared each byte with the report, and each field's bytes with one another. After the fix of pairs, all 3,230 rounds on allocated, created and dynamic windows held:

| In a round | Count |
|---|--:|
| The writer is killed | 1,066 |
| The writer is stopped until it loses its lock, and must store nothing afterwards | 30 |
| The writer is stopped briefly again and again, or a thread of the owner clears each byte that it sees, which must not come back | 2,134 |

In 1,300 of those rounds the owner was stopped too, about 12,000 times in all. The recorded workload passed its checker four times, with up to three threads and nine faults each.

**Only read:** the dates of locks in gates and the echoes of other links ([fewer questions](../fewer-questions.md)), and messages that follow a file write. No clock stood still in these runs, and only early copies were reordered or repeated.

## Changed tests

| Test | Verdict |
|---|---|
| `launch/one_host_listens` | Rightly replaced: the released manual already promised loopback only on the launcher's host. Any failure of the stranger's call passed, and so did a stop that ended nothing. It now checks the reason, and that the host has no process left |
| `files/lustre_late_change` | Stricter. Its three default scenes are the same, a named scene now runs at all, and one more refusal is counted |
| The simulator's excuse for a new machine whose sponsor is paused | Narrow enough. It needs a newcomer as the subject, a stop of its sponsor, and an excuse for losing contact with that sponsor |
