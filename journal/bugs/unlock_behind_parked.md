# With no fault, an unlock waited for another rank's next MPI call

Found by a tester of the clients (a model).

**How it showed.** Two ranks began a nonblocking collective write of interleaved cells, and one then computed. The other's unlock lasted as long as that did.

**Cause.** The first had locked its span of the file for its turn, and left the library. The unlock has to write its own part, and waited for those bytes.

| Option | Why not, or why |
|---|---|
| Keep no file lock between MPI calls | A turn would then need all ranks in the library at once, which ranks that poll never are |
| Lock only the rank's exact bytes | That takes a system call for each block |
| A meeting before the turns, in which each rank sees its bytes free | Another rank's unlock, or an earlier call's turn, can hold them just then |
| **Pass a lock that is known to be for a turn of the same communicator** | Chosen |

**Fix.** The unlock needs the lock to wait for earlier holders, and to make later ones wait. A turn's lock proves the first, if it can be told from others. So it comes with a far byte that is a hash of its span and communicator.
The byte that stands for bytes left out, which every later holder already looks at, does the second.

**Cost.** One more `fcntl` call for each rank that gets a turn. Not timed.

**Open at the time,** and closed by [a simpler rule](../files-one-simpler-rule.md):

- In atomic mode and on NFS no lock may be left out, since it also keeps writes whole. Beside a program's lock, the turn has the byte for left-out bytes itself. `files/unlock_behind_parked-atomic` is expected to fail.
- Once a lock or a machine has been lost, the unlock [asks the ranks that may have lost one](../../docs/internals/file-design.md#nonblocking-collective-writes), and they answer only in an MPI call. For its engine to answer, a rank would have to show the state of all its epochs in its mailbox, at a cost to every lock. That was not tried. `files/unlock_part-resting` is expected to fail.

**Tests.** `files/unlock_behind_parked`. With `paused`, the unlock stops in its write, and the next holder must wait for it.
