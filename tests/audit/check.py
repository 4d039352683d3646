"""Examines the records of a run of rounds, which needs no list of faults."""

from collections import Counter

from audit import common_rules, data_rules, record, report_rules
from audit.common_rules import Findings
from audit.history import History
from audit.record import NOTHING, SUCCESS


def outcomes(history, limits):
    for burst in history.bursts:
        if burst.result not in record.RESULTS or (limits.gentle and burst.result != SUCCESS):
            yield "live ranks", burst, "an error that no fault explains"
        if burst.result != SUCCESS and burst.unlock_result not in (NOTHING, burst.result):
            yield "lasting errors", burst, "the unlock did not repeat the error"
    yield from common_rules.waits(history, history.bursts, limits)
    yield from common_rules.failures(history, history.bursts)


def violations(history, limits):
    found = [v for rule in data_rules.RULES + report_rules.RULES for v in rule(history)]
    return found + list(outcomes(history, limits))


def _finished_for_the_dead(history):
    """Stamps of unreported rounds that never returned, found at a target on the same machine."""
    return {
        (census.place, stamp)
        for census in history.censuses
        for stamp in data_rules.stamps_read(census)
        if history.fate(census.place, stamp) == NOTHING
        and history.share_a_machine(record.split_stamp(stamp)[0], census.target)
        and not any(
            other.snapshot and other.snapshot.reports for other in history.by_place[census.place]
        )
    }


def counts(history):
    """What the run went through."""
    tally = Counter()
    for burst in history.bursts:
        near = "mate" if history.share_a_machine(burst.origin, burst.target) else "remote"
        near = "own" if burst.origin == burst.target else near
        shape = "whole" if burst.rounds_per_epoch == 1 else "open"
        for label in ("", f" {near} {shape}", f" {burst.kind}", f" window {burst.window}"):
            tally["rounds" + label] += burst.rounds_saved
        if burst.result != SUCCESS:
            tally[f"ended {record.RESULTS.get(burst.result, burst.result)}"] += 1
    tally["dead mates' last epochs applied whole"] = len(_finished_for_the_dead(history))
    tally["censuses"] = len(history.censuses)
    reports = {(c.place, *r[:2], *r.ranges) for c in history.censuses for r in c.snapshot.reports}
    for (_, target), origin, cause, *ranges in reports:
        near = "mate" if history.share_a_machine(origin, target) else "remote"
        tally[f"reports {cause} {near}"] += 1
        tally["reports with ranges"] += bool(ranges)
        tally["reports in doubt"] += any(flags & record.IN_DOUBT for _, _, flags in ranges)
    return +tally


def examine(folder, limits):
    history = History(record.read_folder(folder))
    return Findings(history, history.bursts, violations(history, limits), counts(history))
