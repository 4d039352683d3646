# How the ensemble recovers

This is the first design. [ensemble-at-scale.md](ensemble-at-scale.md) replaces its queue, its pulses and its naps.

## The problem

The answer must be bit-identical whoever dies, and no wait may pass 5 s after a crash. The usual ULFM
recipe (revoke, shrink, restart) cannot meet the second half: a collective waits for a silent machine
until it is expelled, 30 s later, while RMA gives up in about 3.6 s. It would also stop all 256 groups
for the loss of one rank. So recovery had to be built from RMA alone, and stay inside one group.

## Groups

Considered on paper only:

| Option | Why not |
|---|---|
| A group that loses a rank retires | With groups spread over machines, one machine takes 4 to 16 groups with it, and in a small job all of them. |
| Ranks draw seats from the queue, and any G tickets form a group | No leader and no regrouping, but neighbours become random. A machine's strips then go to many machines, share no packets and use cold links. |
| A leader decides who is in | Needs an election, and a rule for a leader that dies half way through announcing. |
| One word, merged by `MPI_MAX` (chosen) | A serial number above a mask of absentees. Every change makes it larger, so anybody may issue one and a half-delivered one does no harm. The liveness probe is the same fetch-and-max, so it also repairs missed announcements. |

The survivors cut the domain anew, which changes no bit because the stencil is local and what is summed
is summed in integers. Inbox slots belong to a sender, not to a side: otherwise a rank that wakes from a
pause could overwrite its successor's strip with a stale one, under a perfectly valid lock.

Tidelock's detector is not enough for a stopped rank, because its window is still served and probes
succeed. Each rank therefore writes the time into its window. The patience must exceed the time that a
healthy rank can be blocked on a silent machine, or it is dropped too. I began with 4 s, measured
3.6 s for detection, and moved to 4.25 s because a pulse can already be 0.25 s old.

## The queue

Replicating it would need a protocol. Instead it holds nothing that cannot be made again: results are
idempotent, captains keep theirs, and everybody tries hosts in one fixed order. Two hosts serving at
once only cost duplicate work. Leases on claims were rejected because renewing them would make every
group wait whenever the host goes silent. The end is signalled by a revoke and not read from the queue,
because a host that returns with a stale ledger would otherwise compute everything again.

Two wrong guesses:

- **Hosting it on rank 0.** Rank 0 is also a captain, so one death took both copies of its group's
  results. In the demo, a 28 s budget became a 37.8 s run. Counting down from the last rank gave 29.9 s.
- **Fetch, flush, put the claim, in one epoch.** I priced it at 256 captains times 1.5 ms. But a round
  trip includes waiting for a core. With 4,096 ranks on 12 shared cores a median epoch took 85 ms, and
  the longest wait was 39 s, in a run without a silent machine. A draw is now two epochs that each
  arrive whole, with a "drawing" mark between them. On 512 ranks in 256 groups, on 8 shared cores, two
  runs each: longest wait 1.01 and 1.47 s before, 0.12 and 0.15 s after. The 4,096-rank run was not repeated.

## Waiting for a strip

MPI cannot sleep until a put arrives, and a message as a doorbell costs packets. The rank looks at the
stamp without a lock, naps for a quarter of the time waited so far, and locks its own window once per
step. I compared shortest naps of 0, 30, 100, 300 and 1,000 µs at four ranks per core. On a host with a
load average above 100, repeats of one setting differed by up to 1.8 times, which hid any effect. The
default of 100 µs is a guess, and has not been tuned with real round trips.

## Evidence

- 460 runs with 2 to 7 random scripted faults each, of which 1,121 struck (kills, pauses, crashes and
  silences at all ten places; 160 of the runs after the change to the draw): all gave the one-rank answer.
  In 11 the longest wait passed 5 s, at most 7.3 s; each of those had several pauses or silences.
- 32 runs on five network namespaces with one or two random cuts, one-way or two-way, healed before or
  after expulsion: all gave the one-rank answer. One waited 6.5 s, the others under 5 s.
- I switched the erasing off and killed a captain half way through a hand-in, expecting a wrong answer.
  It was right, because the rest of the group redid the member and overwrote the gap. So that test did
  not show the need for reports. One that kills the whole group there does: it fails without the erasing.

## Tests that were wrong

Two tests named the rank that would repair or regroup, and failed because another rank won that race and
the scripted fault never struck. They now arm every candidate and require a second death. The partition
test waited for a line from a host that need not notice the cut; it now waits for the launcher's line.

## Deaths during start-up, and less code

Start-up was five collective calls on the world, under the fatal handler. One loop around all of it would have had to unwind half-built windows. Instead each step goes through the loop that the gathering already had:
try, agree, shrink. A window is made over whoever is left, and translates the world's numbers, so nothing else knows that the world has holes. It costs one agreement for each step.
In 150 runs with one to three ranks killed in the first 0.1 s, some before `MPI_Init`, every answer was right. So it was in 80 runs with 163 random scripted faults, start-up among their places. A job whose ranks all take over a second to set their handler after such a death still ends, as the runtime's rule says.

The recovery code, without `team.*`, which has the checkpoints and spares, went from 847 lines to 782. It was 818 at `b46cdb6`.

| Went | Because |
|---|---|
| Separate paths for an epoch, a split epoch and a repair | A repair is only another body of an epoch |
| A list of sources, each with a flag, rebuilt when a spare changed pods | A queue is dry if its last known ticket has no member |
| Results riding on the next draw, and a record of what each host had | A result is handed in by itself, for two more round trips a member. A new deputy no longer gets the old results, so losing a captain and both its hosts, however far apart in time, costs a second round |
| A class for the survivors; a get and a flush that nobody else used | |
