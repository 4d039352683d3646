"""Times all kinds of call on Tidelock and both peers, and lists those in which Tidelock lags."""

import argparse
import os
import statistics
import sys
from collections import defaultdict
from pathlib import Path

from compare import Times, cell, run
from driver.__main__ import core_list
from driver.rows import Layout, Row
from driver.runtimes import MPICH, OPEN_MPI, TIDELOCK, Peer, tidelock

WINDOWS = ["allocated", "shared", "created", "dynamic"]
FAMILIES = [*WINDOWS, "threads", "messages", "collectives"]
# The greatest share of rows that may be under each ratio.
TARGETS = {0.1: 0.0, 0.5: 0.1}
WORST_SHOWN = 25


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("build", type=Path, help="Tidelock's build folder")
    add("--families", nargs="+", choices=FAMILIES, default=FAMILIES)
    add("--calls", default=".*", help="a pattern that whole names, such as bcast/8, must match")
    add("--layouts", nargs="+", default=["2/1", "4/1", "2/2", "4/2"], help="each is RANKS/MACHINES")
    add("--cores", type=core_list, default=sorted(os.sched_getaffinity(0))[:4])
    add("--runs", type=int, default=1, help="of each configuration; the fastest counts")
    add("--seconds", default="0.01", help="measured for each call")
    add("--mpich", type=Path, default=os.environ.get("MPICH_PREFIX"), help="where it is installed")
    add("--openmpi", type=Path, default=os.environ.get("OPENMPI_PREFIX"), help="likewise")
    return parser.parse_args()


def time_family(
    family: str, layout: Layout, options: argparse.Namespace, peers: list[Peer]
) -> Times:
    row = Row(family, "messages" if family in ("messages", "collectives") else "put", layout)
    ours = tidelock(options.build.resolve(), layout)
    # A rank's two threads must not be pinned to one core.
    pins = family != "threads"
    others = [setup for peer in peers for setup in peer.setups(row, options.cores, pins)]
    program = ["calls", options.calls, options.seconds, family]
    times: Times = defaultdict(lambda: defaultdict(list))
    if family == "shared" and layout.machines > 1:
        return times
    for _ in range(options.runs):
        if not run(ours, options, program, times):
            sys.exit(1)
        # Every rank is always inside MPI, so a progress thread would only be in the way.
        for setup in (setup for setup in others if setup.must_poll):
            run(setup, options, program, times)
    return times


def main() -> None:
    options = parse_arguments()
    build = options.build.resolve()
    peers = [Peer(MPICH, options.mpich, build), Peer(OPEN_MPI, options.openmpi, build)]
    rows: list[tuple[float, str]] = []
    print("Tidelock's speed over the best peer's: the median of each family.\n")
    print(f"| Family | {' | '.join(options.layouts)} |\n|---|{'--:|' * len(options.layouts)}")
    for family in options.families:
        medians = []
        for name in options.layouts:
            ranks, machines = map(int, name.split("/"))
            layout = Layout(ranks, machines, len(options.cores))
            ratios = []
            for call, times in time_family(family, layout, options, peers).items():
                ours, theirs = times[TIDELOCK], times[MPICH] + times[OPEN_MPI]
                if ours and theirs:
                    ratios.append(min(theirs) / min(ours))
                    rows.append((ratios[-1], f"{call} | {name} | {cell(ours)} | {cell(theirs)}"))
            medians.append(f"{statistics.median(ratios):.2f}" if ratios else "")
        print(f"| {family} | {' | '.join(medians)} |", flush=True)
    if not rows:
        sys.exit("no row matches")
    print("\n| Call/bytes | Layout | Tidelock, µs | Best peer | Ratio |\n|---|---|--:|--:|--:|")
    for ratio, text in sorted(rows)[:WORST_SHOWN]:
        print(f"| {text} | {ratio:.3f} |")
    print()
    for limit, most in TARGETS.items():
        count = sum(ratio < limit for ratio, _ in rows)
        verdict = "met" if count <= most * len(rows) else "missed"
        print(
            f"{count} of {len(rows)} rows are under {limit}. The target of {most:.0%} is {verdict}."
        )


if __name__ == "__main__":
    main()
