"""Checks one target's reports: their ranges and flags, who is told, and how long they last."""

from collections import defaultdict

from audit import common_rules
from audit.limits import HARMLESS
from audit.record import IN_DOUBT, LOCK_LOST, LOCK_RECLAIMED, REWRITTEN, UNREACHABLE
from audit.tickets.epochs import BULK, DATA, NAMES
from audit.tickets.memory import applied_cells, covers
from audit.tickets.order import UNKNOWN


def _merge(spans):
    merged = []
    for start, stop in sorted(spans):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(stop, merged[-1][1]))
        else:
            merged.append((start, stop))
    return merged


def _spans(report, wanted=lambda flags: True):
    return _merge((start, start + size) for start, size, flags in report.ranges if wanted(flags))


def _footprint(batch, bulk_cells):
    spans = [(0, 8), (NAMES * 8 + batch.name, NAMES * 8 + batch.name + 1)]
    spans += [(cell * 8, cell * 8 + 8) for cell, _ in batch.cells()]
    if any(how == "bulk" for how, _ in batch.writes):
        spans.append((BULK * 8, (BULK + bulk_cells) * 8))
    return _merge(spans)


def _overlap(these, those):
    pairs = ((max(a, c), min(b, d)) for a, b in these for c, d in those)
    return _merge((start, stop) for start, stop in pairs if start < stop)


def _may_be_reclaimed(epoch):
    if epoch.result not in (0, LOCK_RECLAIMED):
        return True
    # MPI_Win_unlock_all says nothing of a lock that was lost after the last flush_all.
    flushed = epoch.kind == "all" and epoch.saved and epoch.batches[-1].by == "flush"
    return flushed and epoch.ended - epoch.began > HARMLESS


class Reports:
    def __init__(self, epochs, book):
        self.epochs = epochs
        self.book = book
        self.by_name = {(e.origin, b.name): b for e in epochs for b in e.batches}
        self.troubled = [e for e in epochs if e.result == LOCK_RECLAIMED or e.counted]
        self.subjects = {}  # the batches that each sighting of a report describes
        self.sightings = [(e, report) for e in epochs for report in e.counted or ()]
        for epoch, report in self.sightings:
            self._check_form(epoch, report)
            if report.origin in book.diaries:
                self._check_ranges(epoch, report)

    def _check_form(self, epoch, report):
        self.book.found += common_rules.report(self.book, epoch, report)
        for start, size, _ in report.ranges:
            whole = NAMES * 8 <= start < BULK * 8 or (start % 8 == 0 and size % 8 == 0)
            self.book.expect(whole, "whole elements", f"{report} splits one, in", epoch)

    def _check_ranges(self, epoch, report):
        expect = self.book.expect
        spans = _spans(report)
        names = [start - NAMES * 8 for start, _ in spans if NAMES * 8 <= start < BULK * 8]
        batches = [self.by_name.get((report.origin, name)) for name in names]
        if None in batches:
            return self.book.violation("exact reports", f"{report} has unwritten bytes, in", epoch)
        self.subjects[report] = batches
        footprints = [_footprint(batch, self.book.bulk_cells) for batch in batches]
        written = _merge([(0, 8), *(span for footprint in footprints for span in footprint)])
        expect(
            _overlap(spans, written) == spans, "exact reports", f"{report} is too wide, in", epoch
        )
        certain = _spans(report, lambda flags: not flags & IN_DOUBT)
        for batch, footprint in zip(batches, footprints):
            applied = _overlap(spans, footprint)
            if any(start == NAMES * 8 + batch.name for start, _ in certain):
                expect(not batch.saved, "saved writes", f"{report} offers to roll back", batch)
                applied = _overlap(certain, footprint)
            else:
                expect(
                    applied == footprint, "exact reports", f"{report} doubts only part of", batch
                )
                self.book.in_doubt.append(batch)
            expect(
                batch.reported in (None, applied), "exact reports", "reports differ about", batch
            )
            batch.reported = applied

    def check_against_order(self, steps):
        """For after find_steps has placed the batches."""
        self._adopt_nameless()
        ordered = sorted((e for e in self.epochs if e.positions), key=lambda e: e.positions[0])
        for epoch in self.epochs:
            if epoch.positions and epoch.result != 0 and self.book.complete:
                later = [e for e in ordered if e.positions[0] > epoch.positions[-1]]
                self._check_reclaim(epoch, later)
        for epoch, report in self.sightings:
            if epoch.exclusive and epoch.positions and len(self.subjects.get(report, ())) == 1:
                self._check_rewritten(epoch, report, steps)
        reclaims = sum(map(_may_be_reclaimed, self.epochs))
        told = defaultdict(int)
        for epoch in self.epochs:
            told[epoch.origin] += epoch.result == LOCK_RECLAIMED and epoch.kind != "all"
        if self.book.complete:
            self.book.expect(
                max(told.values()) <= reclaims, "told once", "more than once:", dict(told)
            )

    def _adopt_nameless(self):
        """A report of the ticket alone describes a batch that was cut off before its name."""
        for _, report in self.sightings:
            if _spans(report) == [(0, 8)]:
                for batch in self.by_name.values():
                    mine = batch.epoch.origin == report.origin
                    if mine and not batch.saved and batch.reported is None:
                        batch.perhaps_only_ticket = True

    def _check_reclaim(self, lost, later):
        """Follows the report that a lost epoch must have left, until it is repaired."""
        expect = self.book.expect
        described = [batch for batch in lost.batches if batch.reported is not None]
        last = lost.batches[-1]
        closing = last.saved or (last.by == "unlock" and last.position is not None)
        if closing and not described and lost.result != LOCK_LOST:
            return  # its unlock may have arrived

        def lists_it(epoch):
            return any(
                report.origin == lost.origin and self.subjects.get(report) == described
                for report in epoch.counted or ()
            )

        if last.by == "unlock" and lost.result == UNREACHABLE and last in self.book.in_doubt:
            # Its unlock may have arrived. The report then came once contact had returned: before
            # anyone saw it, and before the origin's next lock.
            filed = (i for i, e in enumerate(later) if lists_it(e) or e.origin == lost.origin)
            later = later[next(filed, len(later)) :]

        reclaimed = lost.exclusive
        for index, epoch in enumerate(later):
            reclaimed = reclaimed or epoch.exclusive
            if not reclaimed:
                continue  # it may have held its shared lock alongside
            if epoch.counted is not None:
                expect(lists_it(epoch), "told once", f"no report of {lost} for", epoch)
            else:
                expect(
                    self._was_told(epoch, lost), "told once", f"nothing said of {lost} to", epoch
                )
            repair = next((batch for batch in epoch.batches if batch.by == "repair"), None)
            if repair:
                if repair.saved and described:
                    # Under lock_all, a count comes before the target is first used and so locked.
                    still = any(lists_it(e) for e in later[index + 1 :] if e.kind != "all")
                    expect(not still, "told once", f"the report of {lost} outlived", repair)
                return

    def _was_told(self, epoch, lost):
        return any(
            earlier.origin == epoch.origin
            and earlier.began < epoch.began
            and earlier.ended + self.book.skew > lost.began
            for earlier in self.troubled
        )

    def _check_rewritten(self, epoch, report, steps):
        (batch,) = self.subjects[report]
        if batch.position is None or len(steps[batch.position]) > 1:
            return
        between = steps[batch.position + 1 : epoch.positions[0]]
        if UNKNOWN in between or not self.book.complete:
            return
        if any(other.perhaps_only_ticket for step in between for other in step):
            return
        rewritten = {cell for step in between for other in step for cell, _ in applied_cells(other)}
        flagged = _spans(report, lambda flags: flags & REWRITTEN)
        for cell, _ in applied_cells(batch):
            if cell in DATA:
                right = covers(flagged, cell) == (cell in rewritten)
                self.book.expect(
                    right, "exact reports", f"{report} misflags cell {cell} for", epoch
                )
