"""Judges the records of one run: python3 -m audit.judge WORKLOAD FOLDER.

Records may be in subfolders, and those of destroyed hosts may be missing. faults.py describes
FOLDER/faults.txt, the list of faults.
"""

import argparse
import sys
from collections import Counter
from pathlib import Path

from audit import check as rounds
from audit import record
from audit.cargo import check as cargo
from audit.common_rules import wait_of
from audit.limits import Limits
from audit.programs import check as programs
from audit.tickets import check as tickets

# Each has examine(folder, limits), which returns Findings.
WORKLOADS = {
    "workload": rounds,
    "cargo_workload": cargo,
    "tickets": tickets,
    "stores": programs,
    "relay": programs,
    "rally": programs,
    "rivals": programs,
}


def judge(workload, folder, limits):
    """Returns whether the run kept every promise, and the text that says so."""
    if not any(Path(folder).rglob("*.audit")):
        return False, f"FAIL: no records under {folder}"
    roster, calls, broken, tally = WORKLOADS[workload].examine(folder, limits)
    survivors = sum(diary.ending == record.AGREED for diary in roster.diaries.values())
    wait = max((wait_of(roster, call) for call in calls), default=0)
    lines = [f"{roster.ranks} ranks, {len(roster.diaries)} records"]
    lines[0] += f", {survivors} survivors, longest wait {wait:.2f} s"
    lines.append("; ".join(f"{name} {count}" for name, count in sorted((+tally).items())))
    shown = Counter()
    for promise, call, problem in broken:
        shown[promise] += 1
        if shown[promise] <= 2:
            lines.append(f"BROKEN {promise}: {problem}\n  {str(call)[:2500]}")
    passed = not broken and survivors > 0 and tally["rounds"] > 0
    lines.append("PASS" if passed else f"FAIL {dict(shown) or 'nobody worked to the end'}")
    return passed, "\n".join(lines)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=WORKLOADS, help="the program that ran")
    parser.add_argument("folder")
    parser.add_argument("--longest", type=float, default=5.0, help="seconds that a call may wait")
    parser.add_argument("--gentle", action="store_true", help="no fault lasted over 2 s")
    parser.add_argument("--expel-after", type=float, default=30, help="as given to mpiexec")
    parser.add_argument("--slack", type=float, default=0, help="seconds that a fault may be late")
    options = vars(parser.parse_args())
    passed, text = judge(options.pop("workload"), options.pop("folder"), Limits(**options))
    print(text)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
