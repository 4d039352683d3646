"""Checks errors, causes and waits against the faults that were injected."""

import math
from dataclasses import replace

from audit.limits import BOUND, HARMLESS, SECOND, TIME_TO_RETURN
from audit.record import LOCK_LOST, LOCK_RECLAIMED, PROC_FAILED, UNREACHABLE

SILENCES = ("freeze", "cut", "pair", "half")
CAUSES = {"failed": ("kill", "crash", *SILENCES), "paused": ("pause",), "unreachable": SILENCES}


def join_silences(faults):
    """A machine that is struck again before it can be heard from has had one long silence."""
    joined, latest = [], {}
    for fault in faults:
        before = latest.get(fault.ranks[0]) if fault.kind in SILENCES else None
        if before and fault.began < before.ended + TIME_TO_RETURN:
            fault = replace(fault, began=before.began)
        if fault.kind in SILENCES:
            latest[fault.ranks[0]] = fault
        joined.append(fault)
    return joined


class Timeline:
    def __init__(self, book):
        self.faults, self.joined = book.faults, join_silences(book.faults)
        self.expel_after = book.limits.expel_after * SECOND
        self.book = book

    def _of(self, rank, kinds):
        return [fault for fault in self.joined if rank in fault.ranks and fault.kind in kinds]

    def _away(self, rank, kinds, begin, end):
        """Whether the rank was away for long enough to matter to a call made in this time."""
        return any(
            fault.began + HARMLESS < min(fault.ended, end + self.book.skew)
            and begin < fault.ended + BOUND
            for fault in self._of(rank, kinds)
        )

    def _expelled(self, rank, time):
        return any(
            fault.began + self.expel_after - SECOND < min(fault.ended, time)
            for fault in self._of(rank, SILENCES)
        )

    def may_have_failed(self, rank, time):
        dead = any(f.began - self.book.skew < time for f in self._of(rank, ("kill", "crash")))
        return dead or self._expelled(rank, time)

    def _explains(self, epoch):
        span = (epoch.began, epoch.ended)
        if epoch.result == LOCK_RECLAIMED or self._expelled(epoch.origin, epoch.ended):
            return True
        if epoch.result == PROC_FAILED:
            return self.may_have_failed(epoch.target, epoch.ended)
        silence = any(self._away(rank, SILENCES, *span) for rank in (epoch.origin, epoch.target))
        if epoch.result == UNREACHABLE:  # a paused target may hold its own lock
            return silence or self._away(epoch.target, ("pause",), *span)
        return epoch.result == LOCK_LOST and (
            silence or self._away(epoch.origin, ("pause",), *span)
        )

    def check_epoch(self, epoch):
        expect = self.book.expect
        if epoch.result:
            expect(
                self._explains(epoch),
                "live ranks",
                f"no fault explains error {epoch.result} in",
                epoch,
            )
        for begin, end in zip(epoch.times, epoch.times[1:]):
            if end - begin > BOUND:
                self._check_wait(epoch, end)
        if epoch.result == 0 and epoch.batches:
            deaths = self._of(epoch.target, ("kill", "crash"))
            served = any(fault.began + fault.slack + BOUND < epoch.began for fault in deaths)
            expect(not served, "lost windows", "a dead target served", epoch)
        for report in epoch.counted or ():
            faults = self._of(report.origin, CAUSES.get(report.cause, ()))
            if report.cause == "unreachable":
                faults += self._of(epoch.target, SILENCES)
            caused = any(fault.ended - fault.began > HARMLESS for fault in faults)
            expect(caused, "live ranks", f"no fault explains {report} in", epoch)

    def _check_wait(self, epoch, end):
        """A call may meet several faults in turn, and cannot return while its rank is stopped."""
        starts = [fault.began + fault.slack for fault in self.faults if fault.began < end]
        stops = self._of(epoch.origin, ("pause", "freeze"))
        latest = max([-math.inf, *starts, *(stop.ended for stop in stops if stop.began < end)])
        self.book.expect(end - latest < BOUND, "bounded waits", f"a call ran until {end} in", epoch)

    def check_in_doubt(self, batch):
        lost_contact = self._of(batch.epoch.origin, ("crash", *SILENCES))
        lost_contact += self._of(batch.epoch.target, SILENCES)
        self.book.expect(lost_contact, "exact reports", "no machine was lost, yet in doubt:", batch)
