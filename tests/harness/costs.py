"""What each test took when it was measured, which decides its turn and whether it shares cores.

Usage: costs.py RECORD...   rewrites costs.tsv from files that pytest's --record-costs wrote
"""

import math
import sys
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

TABLE = Path(__file__).with_name("costs.tsv")


class Cost(NamedTuple):
    seconds: float = math.inf  # a test that was never measured goes first, and shares nothing
    load: float = math.inf  # the cores that it kept busy, on average


def _line(build, name, cost):
    return f"{build}\t{name}\t{cost.seconds:.1f}\t{cost.load:.2f}\n"


def _read(path):
    for line in Path(path).read_text().splitlines():
        build, name, seconds, load = line.split("\t")
        yield build, name, Cost(float(seconds), float(load))


def recorded(build):
    """By name, for a `build` that is "plain" or "sanitized"."""
    table = {(kind, name): cost for kind, name, cost in _read(TABLE)}
    # A test that was measured only without sanitizers is taken to be twice as heavy with them.
    guesses = {name: Cost(cost.seconds, 2 * cost.load) for (_, name), cost in table.items()}
    return defaultdict(Cost, guesses | {n: cost for (k, n), cost in table.items() if k == build})


def record(path, build, name, seconds, processor_seconds):
    with open(path, "a") as file:
        file.write(_line(build, name, Cost(seconds, processor_seconds / seconds)))


def rewrite_table(records):
    """Takes the worst of each test's runs."""
    table = {}
    for path in records:
        for build, name, cost in _read(path):
            table[build, name] = Cost(*map(max, cost, table.get((build, name), cost)))
    TABLE.write_text("".join(_line(*key, table[key]) for key in sorted(table)))


if __name__ == "__main__":
    rewrite_table(sys.argv[1:])
