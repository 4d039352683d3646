# Finding a process that has halted

## The problem

The engine learned of a rank's state from `waitpid`, which reports an end or a stop by a signal. A
holder under a debugger therefore kept its lock for as long as the debugger pleased, and one that
crashed kept it until its core file was written. Listing what else is silent gave five more: a frozen
control group, a process that is slow to give back its memory, one that dies while a debugger does
not reap it, one that `SIGKILL` cannot end, and a wrapped rank on a kernel without `pidfd_open`,
which was taken for dead at once.

## Options

| Option | Result |
|---|---|
| A thread in each rank counts beats in the mailbox | Not built. It needs no `/proc` and covers freezes and dumps alike. But `PTRACE_ATTACH` stops one thread, so the beats go on; and a starved thread would look like a pause |
| The process's CPU clock stands still | Not built. A rank that sleeps is live, and one that dumps core uses CPU |
| Read `/proc/PID/status` now and then | Chosen. One file gives the state, `CoreDumping`, pending signals and whether the memory is gone |

Sampling has a trap: under `strace` a rank is stopped at nearly every look. So a stop counts as one
only while the count of context switches stays the same. A real `strace -f` holder kept its lock for
the 7 s tried.

A frozen task shows as merely asleep, so for a sleeper whose control group differs from the engine's,
the group's own file is read. Other threads are read only if the first has ended or is traced: a BLAS
pool in each of 128 ranks would mean thousands of files. A tracer that attaches to one other thread
alone is therefore missed, and only `--hold-limit` ends that.

I guessed 10 µs for a look, and looked every 400 ms. It is 39 to 46 µs for a sleeper, on a virtual
machine at a load of 55, which for 128 ranks would be 1.3% of a core that a rank also needs. A running
child is now looked at every 800 ms; a wrapped or halted rank every 200 ms.

| Holder | Its lock passed on after (two runs, at 400 and 800 ms) |
|---|---|
| Stopped through `ptrace` for 15 s | 3.1 s, 3.0 s |
| Dumping 8 GB of core | 3.19 s, 3.28 s |

The bound is 3 s plus one interval. A dumping rank counts as paused, not failed: failure would free
its windows under the dump, and end a job with fatal handlers before the file is whole. A survivor
that aborts the job still cuts the dump short.

A rank that has `SIGKILL` pending and is asleep at two looks will never run again, so it counts as
ended. That is what makes `tidelock fail` work on a rank held by a dead file server; the test uses the
version 1 freezer, which also holds back `SIGKILL`. Agents had waited for such a process without limit
before reporting the job's result, and now leave it.

## A stopped engine under running ranks

Its ranks can be told nothing. The first plan had a rank give up by itself after `--expel-after`. But
its outbox is still there, and an engine that wakes without having been expelled (a job of one or two
machines) would apply the operations after their error. Closing that needs a handshake between
a rank and an engine that may be stopped at any instruction.

Instead the agent resumes the engine 3 s after it is due to be expelled, and the engine tells its ranks
the truth by the usual path: no new rule of safety. The call returned after 33.1 and 34.1 s. If a
debugger holds the engine, the machine is killed 3 s later. A machine that is stopped as a whole is
left alone. In a job with no majority this resumes an engine that nobody has expelled; the alternative
was a live rank waiting for ever.

## Descriptors

An engine that cannot dial falls silent, and is expelled. Ending the job at the first `EMFILE` would
do so hours into a run, and let strangers' connections cause it. So each process checks its worst case
at the start. The price is that a job with sparse traffic may be refused although it would have fitted.

## Whom a stalled job waits for

A blocking call posts its peers in the mailbox once it has waited 0.4 s; before that it pays one coarse
clock reading for each wait. Within a collective those peers are only neighbours in a tree, so
`tidelock status` joins the waits, and those for locks, into connected groups, and names the members that
wait for nobody. With 1,024 ranks on 16 stand-ins it took 17 ms, and named the one rank. Two stalls that
touch are shown as one, with both causes.
