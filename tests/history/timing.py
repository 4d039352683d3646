"""Checks errors, causes and waits against the faults that were injected."""

import math
from dataclasses import dataclass, replace

from history.record import LOCK_LOST, LOCK_RECLAIMED, PROC_FAILED, UNREACHABLE

HARMLESS = 2  # seconds of absence that must go unnoticed
BOUND = 5
TIME_TO_RETURN = 1
SILENCES = ("freeze", "isolate")
CAUSES = {1: ("kill", "crash", *SILENCES), 2: ("pause",), 3: SILENCES}


@dataclass
class Fault:
    kind: str
    ranks: list
    begin: float
    end: float = math.inf


def join_silences(faults):
    """A machine that is struck again before it can be heard from has had one long silence."""
    joined, latest = [], {}
    for fault in faults:
        before = latest.get(fault.ranks[0]) if fault.kind in SILENCES else None
        if before and fault.begin < before.end + TIME_TO_RETURN:
            fault = replace(fault, begin=before.begin)
        if fault.kind in SILENCES:
            latest[fault.ranks[0]] = fault
        joined.append(fault)
    return joined


class Timeline:
    def __init__(self, faults, expel_after, audit):
        self.faults = faults
        self.joined = join_silences(faults)
        self.expel_after = expel_after
        self.audit = audit

    def _of(self, rank, kinds):
        return [fault for fault in self.joined if rank in fault.ranks and fault.kind in kinds]

    def _away(self, rank, kinds, begin, end):
        """Whether the rank was away for long enough to matter to a call made in this time."""
        return any(
            fault.begin + HARMLESS < min(fault.end, end + self.audit.skew)
            and begin < fault.end + BOUND
            for fault in self._of(rank, kinds)
        )

    def _expelled(self, rank, time):
        return any(
            fault.begin + self.expel_after - 1 < min(fault.end, time)
            for fault in self._of(rank, SILENCES)
        )

    def may_have_failed(self, rank, time):
        dead = any(f.begin - self.audit.skew < time for f in self._of(rank, ("kill", "crash")))
        return dead or self._expelled(rank, time)

    def _explains(self, epoch):
        span = (epoch.begin, epoch.end)
        if epoch.error == LOCK_RECLAIMED or self._expelled(epoch.origin, epoch.end):
            return True
        if epoch.error == PROC_FAILED:
            return self.may_have_failed(epoch.target, epoch.end)
        silence = any(self._away(rank, SILENCES, *span) for rank in (epoch.origin, epoch.target))
        if epoch.error == UNREACHABLE:  # a paused target may hold its own lock
            return silence or self._away(epoch.target, ("pause",), *span)
        return epoch.error == LOCK_LOST and (silence or self._away(epoch.origin, ("pause",), *span))

    def check_epoch(self, epoch):
        expect = self.audit.expect
        if epoch.error:
            expect(
                self._explains(epoch), "live", f"no fault explains error {epoch.error} in", epoch
            )
        for begin, end in zip(epoch.times, epoch.times[1:]):
            if end - begin > BOUND:
                self._check_wait(epoch, end)
        if epoch.error == 0 and epoch.batches:
            deaths = self._of(epoch.target, ("kill", "crash"))
            served = any(fault.begin + BOUND < epoch.begin for fault in deaths)
            expect(not served, "lost", "a dead target served", epoch)
        for report in epoch.counted or ():
            faults = self._of(report.origin, CAUSES.get(report.cause, ()))
            if report.cause == 3:
                faults += self._of(epoch.target, SILENCES)
            caused = any(fault.end - fault.begin > HARMLESS for fault in faults)
            expect(caused, "live", f"no fault explains {report} in", epoch)

    def _check_wait(self, epoch, end):
        """A call may meet several faults in turn, and cannot return while its rank is stopped."""
        starts = [fault.begin for fault in self.faults if fault.begin < end]
        stops = self._of(epoch.origin, ("pause", "freeze"))
        latest = max([-math.inf, *starts, *(stop.end for stop in stops if stop.begin < end)])
        self.audit.expect(end - latest < BOUND, "bound", f"a call ran until {end:.3f} in", epoch)

    def check_in_doubt(self, batch):
        lost_contact = self._of(batch.epoch.origin, ("crash", *SILENCES))
        lost_contact += self._of(batch.epoch.target, SILENCES)
        self.audit.expect(lost_contact, "ranges", "no machine was lost, yet in doubt:", batch)
