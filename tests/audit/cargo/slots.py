"""Replays every epoch on one slot. The rules yield (promise, trip, what is wrong)."""

from audit.cargo.goods import UNREAD, WRITES, overlay, overlay_bytes, stamp_of, stray
from audit.record import IN_DOUBT, LOCK_LOST, LOCK_RECLAIMED, NOTHING, SUCCESS

BEFORE_THE_GRANT = 160 * 1024  # the most bytes that an origin may send


def _may_go_unreported(write, look):
    """Whether a failed write may have been applied whole, with its unlock, and be in no report."""
    if write.result in (LOCK_LOST, LOCK_RECLAIMED) or write.flush_result != NOTHING:
        return False
    # Once its origin is back in contact, only an epoch that arrived in one piece may.
    return look.kind == "dump" or 8 * (write.stop - write.start) <= BEFORE_THE_GRANT


class Slot:
    def __init__(self, origin, window, route, words):
        self.origin = origin
        self.runs = [(words, stamp_of(origin, window, route, 0))]
        self.unread = [(words, UNREAD)]
        self.failed = []  # the epochs since the last success; only the first can be a write
        self.reports_seen = 0
        self.past = []  # (when a write ended, the runs before it)

    def _unsettled_write(self):
        return next((trip for trip in self.failed[:1] if trip.kind in WRITES), None)

    def _with(self, write):
        return overlay(self.runs, write.start, write.stop, write.stamp)

    def _possible(self):
        write = self._unsettled_write()
        return [self.runs, self._with(write)] if write else [self.runs]

    def _save(self, write):
        self.past.append((write.ended or NOTHING, self.runs))
        self.runs = self._with(write)

    def replay(self, trip):
        if trip.kind == "survey" and trip.result == SUCCESS:
            yield from self.settle(trip)
            return
        complete = SUCCESS in (trip.result, trip.flush_result)
        choices = [self.runs] if complete else [self.unread, *self._possible()]
        if trip.read and (problem := stray(trip.read, trip.start, choices)):
            yield "saved writes" if complete else "no made-up bytes", trip, problem
        if complete and trip.kind in WRITES:
            self._save(trip)
        if trip.result != SUCCESS:
            self.failed.append(trip)

    def _new_reports(self, look):
        return [r for r in look.reports[self.reports_seen :] if r.origin == self.origin]

    def _ranges(self, look):
        """The slot's new ranges, as (start, stop, flags) in bytes from its first word."""
        own = self._new_reports(look)
        spans = [(at - look.slot_at, size, flags) for r in own for at, size, flags in r.ranges]
        ranges = [(at, at + size, flags) for at, size, flags in spans]
        # The origin may have a second slot at this target, 120 bytes or more away.
        return [span for span in ranges if -64 < span[1] and span[0] < 8 * look.stop + 64]

    def _judge_ranges(self, ranges, write):
        for start, stop, flags in ranges:
            if not write or not 8 * write.start <= start < stop <= 8 * write.stop:
                yield f"bytes {start} to {stop} were in no failed write"
            elif write.kind != "put" and (start % 8 or stop % 8):
                yield f"bytes {start} to {stop} split an element"
            elif flags & ~IN_DOUBT:
                yield f"bytes {start} to {stop} have flags {flags}"
            elif write.flush_result == SUCCESS and not flags:
                yield f"it offers to roll back bytes {start} to {stop}, which were saved"

    def settle(self, look):
        """Holds a look at the whole slot and the reports against what the failed epochs allow."""
        write, ranges = self._unsettled_write(), self._ranges(look)
        problems = list(self._judge_ranges(ranges, write))
        yield from (("exact reports", look, f"{problem}, after {write}") for problem in problems)
        expected = self.runs
        if write and write.result != LOCK_RECLAIMED and not problems:
            for start, stop, _ in ranges:
                expected = overlay_bytes(expected, start, stop, write.stamp)
        problem = stray(look.read, 0, [expected])
        if problem and write and not ranges and _may_go_unreported(write, look):
            problem = stray(look.read, 0, [self._with(write)])
        if problem:
            promise = "exact reports" if write else "saved writes"
            yield promise, look, f"{problem}, with ranges {ranges} after {write}"
        # A flush that succeeded proves a grant, and a holder's reclaim is always reported.
        for trip in self.failed:
            reclaimed = trip.result == LOCK_LOST and trip.flush_result == SUCCESS
            if reclaimed and not self._new_reports(look):
                yield "exact reports", trip, "its lock was lost, and there is no report"
        told = [trip for trip in self.failed if trip.result == LOCK_RECLAIMED]
        if len(told) > len(look.reports) - self.reports_seen:
            yield "told once", told[0], "there was no new report"
        if len(look.reports) < self.reports_seen:
            yield "exact reports", look, "a report that nobody retired has gone"
        self.past.append((look.ended, self.runs))
        self.runs, self.failed, self.reports_seen = look.read, [], len(look.reports)

    def glance(self, dump):
        """An outcast's memory, which it reads without a lock while its mates may still write."""
        earlier = [runs for until, runs in self.past if until >= dump.began]
        if problem := stray(dump.read, 0, [*self._possible(), *earlier]):
            yield "outcasts' memory", dump, problem
