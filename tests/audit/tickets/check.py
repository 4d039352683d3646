"""Examines the records of a run of tickets. With a list of faults, they must explain each error."""

import math
from collections import Counter, defaultdict

from audit import common_rules, faults, record
from audit.common_rules import Findings
from audit.history import Roster
from audit.tickets import epochs
from audit.tickets.memory import check_reads
from audit.tickets.order import check_exclusion, find_steps
from audit.tickets.reports import Reports
from audit.tickets.timing import Timeline

SKEW = 200_000  # microseconds by which hosts' clocks may differ, which is less than elsewhere


class Book(Roster):
    """What all the checks share, and what they find."""

    def __init__(self, folder, limits):
        super().__init__(record.read_folder(folder, epochs.parse))
        self.limits, self.skew = limits, 0 if limits.one_clock else SKEW
        listed = faults.are_listed(folder)
        self.faults = faults.read(folder, self, limits.slack) if listed else None
        self.bulk_cells = next(d.entries[0] for d in self.diaries.values() if d.entries)
        self.epochs = [epoch for diary in self.diaries.values() for epoch in diary.entries[1:]]
        self.in_doubt = []
        self.tally = Counter()
        self.found = []

    def violation(self, promise, problem, subject):
        self.found.append((promise, subject, problem))

    def expect(self, condition, promise, problem, subject):
        if not condition:
            self.violation(promise, problem, subject)


def _check_target(at_target, book):
    batches = [batch for epoch in at_target for batch in epoch.batches]
    reports = Reports(at_target, book)
    steps = find_steps(batches, book)
    check_exclusion(at_target, steps, book)
    reports.check_against_order(steps)
    check_reads(steps, book)
    book.tally["epochs"] += len(at_target)
    book.tally["rounds"] += sum(batch.saved for batch in batches)
    book.tally["batches in reports"] += sum(batch.reported is not None for batch in batches)
    book.tally["reports seen"] += len(reports.sightings)
    book.tally.update(f"ended {record.RESULTS.get(e.result)}" for e in at_target if e.result)


def _check_faults(timeline, book):
    book.tally.update(f"faults: {fault.kind}" for fault in timeline.faults)
    for epoch in book.epochs:
        timeline.check_epoch(epoch)
    for batch in book.in_doubt:
        timeline.check_in_doubt(batch)
    for rank, diary in book.diaries.items():
        ended = diary.ending != record.UNFINISHED or timeline.may_have_failed(rank, math.inf)
        book.expect(ended, "bounded waits", "no fault explains the end of rank", rank)


def violations(book):
    by_target = defaultdict(list)
    for epoch in book.epochs:
        by_target[epoch.target].append(epoch)
    for at_target in by_target.values():
        _check_target(at_target, book)
    book.found += common_rules.waits(book, book.epochs, book.limits)
    book.found += common_rules.failures(book, book.epochs, book.skew)
    if book.faults is not None:
        _check_faults(Timeline(book), book)
    return book.found


def examine(folder, limits):
    book = Book(folder, limits)
    return Findings(book, book.epochs, violations(book), book.tally)
