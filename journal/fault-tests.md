# How the fault tests order their steps, and date their faults

**Cues are files, not messages.** A barrier is the obvious way to order a test, but here any MPI call first waits for a pending grant, reads news, and fails on a death. It
would change what is being tested. So ranks signal each other through files, and watch their own window memory to know that a write has landed. That found a defect that a
test with barriers would have hidden: a rank that made no MPI call during a whole partition failed its next barrier on the stale news.

**Status 0 proves little.** A job that has set error handlers survives a rank that crashes, so a checking rank that died of a bug would pass. Each rank therefore leaves a
mark when it finishes, each injected fault leaves one for its victims, and the test wants one or the other for every rank.

**Programs date the fault themselves.** On real machines the fault comes from outside, at a time known only roughly. The victim therefore beats every 2 ms, into the target's
memory or to a witness, and the last beat is the time of the fault. The error is always against us. The same programs then run on one host and on many.

**What a stall is.** The time until the queue has drained mostly measures 470 ordinary turns, and the time to the first grant would miss a second timeout. So the
stall is the first gap plus every later gap over 25 ms. The price is that it also counts the scheduler's gaps. With 835 processes on a 32-core host that other work
had driven to a load of about 160, 4 of 15 runs with crashed machines passed 250 ms (258 to 868 ms), and one with silent machines passed 5 s (6.5 s, with the first grant at
3.4 s). Each left one report. At a load of about 50, all 45 runs passed. I kept the limits, and the suite holds its small version to the contract's 5 s only.

**Wrong guesses.**

- I expected `MPIX_ERR_LOCK_LOST` for a holder whose network was cut. It never slept, so it may first find its target unreachable. Those tests now take either class.
- I expected a dead target's queued bytes to leave its engine at once. After 200 origins, 24.7 MiB stayed resident, and trimming the heap at the next tick did not help: the bytes were
  stream buffers, which are released after 2 idle seconds. Trimming 3 s after a death leaves 0.3 MiB. The test now looks after 4 s, with the same limit.
- I expected the direct same-machine path to break under kills, stops and signal handlers at random instructions. It passed them all on the first run.

**Seen and left.** A machine that crashes in the first milliseconds of a job, before it has a connection for its kernel to close, counts as silent, so a collective waits for `--expel-after` (since fixed: see [start-and-end.md](start-and-end.md)).
With a 2-second cut of some host every 2.5 s there was no error, but in two runs the longest epoch took 13.7 and 12.0 s, against 2.0 s with freezes. I did not trace it; TCP's retransmission
back-off is the likely cause.
