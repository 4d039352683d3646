# Monitors keep filters from ending

Found by a tester of the launcher's fixes (a model). The fix of [drained_filter.md](drained_filter.md) caused all of it, and no release had it.

**How it showed.** Each rank's script ran `exec > >(gzip > log)` and left `while sleep 1; do ps; done &`. Every log was empty: unsaid after a failed job, and with 30 s and status 1 after a good one.
Also, a filter that had read its named pipe to the end was killed, and a helper that inherited a named pipe as the job's input cost 30 s.

**Cause.** Idle leftovers were killed only after a second in which none at all worked, which many monitors never give. They held the filters' pipes open, and at the limit both were killed together.
A named pipe counted only while it was open, and even if it was the job's input.

**Fix.** A leftover's work delays the killing of others only if it, or a descendant, was at work at most looks. At the limit the filters are killed last, 2 s later, and are named after a failed job too.
A named pipe counts as an argument as well, and never if it is a rank's input.

**Rejected.** Judging each leftover alone would kill the `cat` of `cat big | xz > out &`, which mostly waits.

**Cost, and what is left.** A job may end 2 s later. For a leftover that prints for ever, see [chatty_leftover.md](chatty_leftover.md).
Counting it would cut short a `cat results &` before a slow reader, and fail a job whose output waits in a pager while a monitor prints.

**Tests.** Cases `operator/monitor_holds_filter` in three forms, `fifo_filter` and `fifo_input`.
