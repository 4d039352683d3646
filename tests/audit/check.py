"""Judges the records of one run: python3 -m audit.check FOLDER. It needs no log of the faults."""

import argparse
import sys
from collections import Counter

from audit import data_rules, record, report_rules
from audit.history import SKEW, History
from audit.record import NOTHING, PROC_FAILED, SUCCESS


def wait_of(history, burst):
    """The longest round in seconds, without the rank's own pauses, even if it never ended."""
    running_time = history.diaries[burst.origin].running_time
    return max(burst.longest_wait, burst.waiting_since and running_time - burst.waiting_since) / 1e6


def outcomes(history, longest, gentle):
    failed_at = {}
    for burst in history.bursts:
        if burst.result not in record.RESULTS or (gentle and burst.result != SUCCESS):
            yield "live ranks", burst, "an error that no fault explains"
        if burst.result != SUCCESS and burst.unlock_result not in (NOTHING, burst.result):
            yield "lasting errors", burst, "the unlock did not repeat the error"
        if wait_of(history, burst) > longest:
            yield "bounded waits", burst, f"waited {wait_of(history, burst):.2f} s"
        if burst.result == PROC_FAILED:
            failed_at[burst.target] = min(burst.ended, failed_at.get(burst.target, NOTHING))
            if history.survived(burst.target):
                yield "true causes", burst, "the target did not fail"
    for burst in history.bursts:
        late = burst.began > failed_at.get(burst.target, NOTHING) + SKEW
        # An expelled machine may serve its own ranks until it hears.
        if late and burst.saved and history.survived(burst.origin):
            yield "lost windows", burst, "a failed target answered"


def violations(history, longest=5.0, gentle=False):
    found = [v for rule in data_rules.RULES + report_rules.RULES for v in rule(history)]
    return found + list(outcomes(history, longest, gentle))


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


def judge(folder, longest=5.0, gentle=False):
    """Returns whether the run kept every promise, and the text that says so."""
    diaries = record.read_folder(folder)
    if not diaries:
        return False, f"FAIL: no records under {folder}"
    history = History(diaries)
    found, tally = violations(history, longest, gentle), counts(history)
    wait = max((wait_of(history, burst) for burst in history.bursts), default=0)
    return verdict(diaries, found, tally, wait)


def verdict(diaries, found, tally, wait):
    survivors = sum(diary.ending == record.AGREED for diary in diaries.values())
    lines = [f"{next(iter(diaries.values())).ranks} ranks, {len(diaries)} records"]
    lines[0] += f", {survivors} survivors, longest wait {wait:.2f} s"
    lines.append("; ".join(f"{name} {count}" for name, count in sorted(tally.items())))
    shown = Counter()
    for promise, burst, problem in found:
        shown[promise] += 1
        if shown[promise] <= 2:
            lines.append(f"BROKEN {promise}: {problem}\n  {str(burst)[:2500]}")
    passed = not found and survivors > 0 and tally["rounds"] > 0
    lines.append("PASS" if passed else f"FAIL {dict(shown) or 'nobody worked to the end'}")
    return passed, "\n".join(lines)


def main(judge):
    parser = argparse.ArgumentParser(description="Judges the records of one run.")
    parser.add_argument("folder")
    parser.add_argument("--longest", type=float, default=5.0, help="seconds that a round may wait")
    parser.add_argument("--gentle", action="store_true", help="no fault lasted over 2 s")
    passed, text = judge(**vars(parser.parse_args()))
    print(text)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main(judge))
