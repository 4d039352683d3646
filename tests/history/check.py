"""Checks a folder of records against the contract.

    PYTHONPATH=tests python3 -m history.check FOLDER [--skew SECONDS]

Records may be in subfolders, and those of destroyed hosts may be missing. If FOLDER has a
faults.json, as history.run writes it, errors and waits are checked against the faults too.
"""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict
from pathlib import Path

from history.memory import check_reads
from history.order import check_exclusion, find_steps
from history.record import PROC_FAILED, read_records
from history.reports import Reports
from history.timing import Fault, Timeline


class Audit:
    """What all the checks share, and what they find."""

    def __init__(self, records, skew):
        assert records, "there are no records"
        self.records = records
        self.skew = skew
        some = next(iter(records.values()))
        self.complete = len(records) == some.ranks
        self.bulk_cells = some.bulk
        self.in_doubt = []
        self.tally = Counter()
        self.violations = []

    def violation(self, rule, words, subject):
        self.violations.append(f"{rule}: {words} {subject}")

    def expect(self, condition, rule, words, subject):
        if not condition:
            self.violation(rule, words, subject)

    def __str__(self):
        lines = [f"{name}: {count}" for name, count in sorted(self.tally.items())]
        rules = Counter(violation.partition(":")[0] for violation in self.violations)
        verdict = f"FAIL {dict(rules)}" if rules else "PASS"
        return "\n".join([*self.violations[:20], *lines, verdict])


def _check_finality(epochs, audit):
    """Once any rank is told that the target has failed, it serves no other machine again."""
    machine = {rank: record.machine for rank, record in audit.records.items()}
    told = min((epoch.end for epoch in epochs if epoch.error == PROC_FAILED), default=math.inf)
    for epoch in epochs:
        if epoch.error == 0 and epoch.begin > told + audit.skew + 5:
            same = machine[epoch.origin] == machine.get(epoch.target)
            audit.expect(same, "lost", "a failed target served", epoch)


def _check_target(epochs, audit):
    batches = [batch for epoch in epochs for batch in epoch.batches]
    reports = Reports(epochs, audit)
    steps = find_steps(batches, audit)
    check_exclusion(epochs, steps, audit)
    reports.check_against_order(steps)
    check_reads(steps, audit)
    _check_finality(epochs, audit)
    audit.tally["epochs"] += len(epochs)
    audit.tally["batches"] += len(batches)
    audit.tally["batches in reports"] += sum(batch.reported is not None for batch in batches)
    audit.tally["reports seen"] += len(reports.sightings)
    audit.tally.update(f"epochs with error {epoch.error}" for epoch in epochs if epoch.error)


def _check_faults(path, epochs, audit):
    plan = json.loads(path.read_text())
    timeline = Timeline([Fault(**fault) for fault in plan["faults"]], plan["expel_after"], audit)
    audit.tally.update(f"faults: {fault.kind}" for fault in timeline.faults)
    for epoch in epochs:
        timeline.check_epoch(epoch)
    for batch in audit.in_doubt:
        timeline.check_in_doubt(batch)
    for rank, record in audit.records.items():
        ended = record.finished or timeline.may_have_failed(rank, math.inf)
        audit.expect(ended, "bound", "no fault explains the end of rank", rank)


def check(folder, skew=0.0):
    audit = Audit(read_records(folder), skew)
    epochs = [epoch for record in audit.records.values() for epoch in record.epochs]
    by_target = defaultdict(list)
    for epoch in epochs:
        by_target[epoch.target].append(epoch)
    for at_one_target in by_target.values():
        _check_target(at_one_target, audit)
    if (folder / "faults.json").exists():
        _check_faults(folder / "faults.json", epochs, audit)
    waits = (end - begin for e in epochs for begin, end in zip(e.times, e.times[1:]))
    audit.tally["longest call in ms, own pauses included"] = round(1000 * max(waits))
    audit.tally["ranks recorded"] = len(audit.records)
    audit.tally["ranks finished"] = sum(record.finished for record in audit.records.values())
    return audit


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--skew", type=float, default=0.2, help="how far hosts' clocks may differ")
    arguments = parser.parse_args()
    audit = check(arguments.folder, arguments.skew)
    print(audit)
    return 1 if audit.violations else 0


if __name__ == "__main__":
    sys.exit(main())
