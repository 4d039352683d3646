# Keeping a replaced attempt from changing files

## The problem

A team's machine is expelled after 4 s, and the team starts again. If the old host keeps its storage, its ranks write on until they are told, and a cut keeps them from being told. No engine sees a file write, so none can refuse it.

## Options

| Option | Verdict |
|---|---|
| Ask a majority before each change, as a restore does | It needs no clock, but costs a datagram to half of the job and a round trip for every write. It also says nothing in a job of three machines |
| Refuse while the engine finds most machines silent | That takes 3.6 s, against 4 for the expulsion, and an engine that was frozen takes them all for live |
| An `fcntl` lock around each change | It would order even a stopped rank's write, but costs a round trip to the file server each time, and some file systems have none |
| **A time, in shared memory, until which no majority can have expelled the machine** | Chosen. It takes no message, and one reading of the clock |

The evidence is the gossip that is there anyway. We feared that a machine which hears the job but is not heard would take itself for safe. It does not, because a link vouches for nothing later than its own last round trip.

Stamps are on a shared clock, which stands still while an engine is stopped and jumps when it wakes. So the engine keeps three seconds of readings of both clocks, and turns a stamp into the real time of the last reading before it. A frozen machine's assurance then runs out by itself.

The rank waits at the system call and handles no input, as it would for a slow disk. That is the one place through which all paths go, including merged and nonblocking writes, which may not wait in the ordinary way.

## What it leaves

- A rank that is stopped between the check and the system call makes that one change when it wakes. So does a call that is already in the kernel, and a network file system's cache can send old data later. Only the file server could fence those.
- The end of a stuck pair is expelled while it hears everybody. It is told within a heartbeat or two, and its assurance ends then.
- Jobs without teams are unchanged. The manual lets their cut-off ranks write out what they have.
