# An engine crashed while it first wrote to one machine and first heard from another

**Found by** [the storm](../storm.md) on 138 machines. Two seconds after the first loss, the engine of an unstruck machine died of a segmentation fault. The job went on without it, and gave the right answer.
The kernel's log gave the address, which was in the look-up of `Envelopes::peers_`.

**Cause.** That table held each machine's serial numbers, both sent and received. Senders take a lock, and the one receiving thread needs none, since they used different fields of a fixed array.
When machines could [join](../joining.md), the array became a hash table, and both threads inserted into it. A loss makes engines write to and hear from many machines for the first time.

**Fix.** Each direction has its own table. A lock around receiving would also do, but would make heartbeats wait for senders.

**Test.** `EnvelopesTest` failed, hung or crashed in ten of ten runs without the fix, and passed ten with it. The jobs under ThreadSanitizer had not shown it, probably because their few machines all meet at the start.

**A missed chance.** In an earlier storm a machine also vanished by itself, and we did not find out why. It may have been the same fault.
