"""Rules that hold whatever the workload. Each yields (promise, call, what is wrong)."""

from collections import namedtuple

from audit.limits import BOUND, SECOND, SKEW
from audit.record import IN_DOUBT, NOTHING, PROC_FAILED

# What a workload's rules make of a run. `tally` counts what the run went through.
Findings = namedtuple("Findings", "roster calls broken tally")


def wait_of(roster, call):
    """The longest wait in seconds, without the rank's own pauses, even if it never ended."""
    running_time = roster.diaries[call.origin].running_time
    return max(call.longest_wait, call.waiting_since and running_time - call.waiting_since) / 1e6


def _silence_within(began, ended, faults, limits):
    """For how much of that time some rank was paused or silent, and not yet expelled."""
    silent = 0
    for fault in sorted((f for f in faults if not f.killed), key=lambda fault: fault.began):
        start, end = max(began, fault.began), min(ended, fault.decided(limits))
        if end > start:
            silent, began = silent + end - start, end
    return silent


def waits(roster, calls, limits, waited_out=()):
    """Some calls wait for a paused or silent rank. The silences of `waited_out` do not count."""
    for call in calls:
        wait = wait_of(roster, call)
        if waited_out:
            ended = call.began + wait * SECOND
            wait -= _silence_within(call.began, ended, waited_out, limits) / SECOND
        if wait > limits.longest:
            beyond = " beyond any silence" if waited_out else ""
            yield "bounded waits", call, f"waited {wait:.2f} s{beyond}"


def failures(roster, calls, skew=SKEW):
    """A target that is said to have failed has failed, and for good."""
    failed_at = {}
    for call in calls:
        if call.result == PROC_FAILED:
            failed_at[call.target] = min(call.ended, failed_at.get(call.target, NOTHING))
            if roster.survived(call.target):
                yield "true causes", call, "the target did not fail"
    for call in calls:
        late = call.began - failed_at.get(call.target, NOTHING) - skew
        if late > 0 and call.saved:
            # An expelled machine may serve its own ranks until it hears.
            far = not roster.share_a_machine(call.origin, call.target)
            if roster.survived(call.origin) or (far and late > BOUND):
                yield "lost windows", call, "a failed target answered"


def report(roster, call, seen):
    """What can be said of a report without knowing what its origin wrote."""
    for (at, size, flags), (after, _, later) in zip(seen.ranges, seen.ranges[1:]):
        if at + size > after or (at + size == after and flags == later):
            yield "exact reports", call, "ranges are not sorted, disjoint and merged"
    for at, size, flags in seen.ranges:
        if not 0 < size < 2**63 or flags > 3 or (flags & IN_DOUBT and seen.cause == "paused"):
            yield "exact reports", call, f"the range at {at} has size {size} and flags {flags}"
    if seen.cause == "failed" and roster.survived(seen.origin):
        yield "true causes", call, f"{seen.origin} did not fail"
