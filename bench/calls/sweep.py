"""Times all kinds of call on Tidelock and both peers, and lists those in which Tidelock lags."""

import argparse
import json
import os
import statistics
import sys
from collections import defaultdict
from pathlib import Path

from compare import RUN_SECONDS, Times, cell, run
from driver.__main__ import core_list, named_build
from driver.rows import Layout, Row
from driver.runtimes import MPICH, OPEN_MPI, TIDELOCK, OtherBuild, Peer, tidelock
from driver.table import LEAST_OF_EARLIER

WINDOWS = ["allocated", "shared", "created", "dynamic"]
FAMILIES = [*WINDOWS, "threads", "messages", "collectives"]
# The greatest share of rows that may be under each ratio.
TARGETS = {0.1: 0.0, 0.5: 0.1}
WORST_SHOWN = 25
# Between machines, a peer can spend many minutes on one row with two threads.
PEER_THREADS_SECONDS = 30

Results = dict[str, dict[str, Times]]  # by family and then by layout
Ratios = list[tuple[float, str]]  # each with the cells of its row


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
    add("--alone", action="store_true", help="leave the peers out")
    add(
        "--also", nargs="+", type=named_build, default=[], metavar="NAME=BUILD", help="older builds"
    )
    add("--json", type=Path, help="a file for every run's figures")
    options = parser.parse_args()
    if options.alone and not options.also:
        parser.error("--alone needs --also")
    return options


def time_family(
    family: str,
    layout: Layout,
    options: argparse.Namespace,
    peers: list[Peer],
    older: list[OtherBuild],
) -> Times:
    row = Row(family, "messages" if family in ("messages", "collectives") else "put", layout)
    ours = tidelock(options.build.resolve(), layout)
    # A rank's two threads must not be pinned to one core.
    pins = family != "threads"
    limit = PEER_THREADS_SECONDS if family == "threads" else RUN_SECONDS
    others = [setup for peer in peers for setup in peer.setups(row, options.cores, pins)]
    program = ["calls", options.calls, options.seconds, family]
    times: Times = defaultdict(lambda: defaultdict(list))
    if family == "shared" and layout.machines > 1:
        return times
    for _ in range(options.runs):
        if not run(ours, options, program, times):
            sys.exit(1)
        for build in older:
            run(build.setup(row), options, program, times)
        # Every rank is always inside MPI, so a progress thread would only be in the way.
        for setup in (setup for setup in others if setup.must_poll):
            run(setup, options, program, times, limit)
    return times


def ratios(times: Times, layout: str, rivals: list[str]) -> Ratios:
    rows = []
    for call, found in times.items():
        ours, theirs = found[TIDELOCK], [time for name in rivals for time in found[name]]
        if ours and theirs:
            text = f"{call} | {layout} | {cell(ours)} | {cell(theirs)}"
            rows.append((min(theirs) / min(ours), text))
    return rows


def report(results: Results, name: str, rivals: list[str], targets: dict[float, float]) -> None:
    layouts = list(next(iter(results.values())))
    rows: Ratios = []
    print(f"Tidelock's speed over that of {name}: the median of each family.\n")
    print(f"| Family | {' | '.join(layouts)} |\n|---|{'--:|' * len(layouts)}")
    for family, by_layout in results.items():
        medians = []
        for layout, times in by_layout.items():
            found = ratios(times, layout, rivals)
            medians.append(f"{statistics.median(r for r, _ in found):.2f}" if found else "")
            rows += found
        print(f"| {family} | {' | '.join(medians)} |")
    if not rows:
        sys.exit("no row matches")
    print("\n| Call/bytes | Layout | Tidelock, µs | The other | Ratio |\n|---|---|--:|--:|--:|")
    for ratio, text in sorted(rows)[:WORST_SHOWN]:
        print(f"| {text} | {ratio:.3f} |")
    print()
    for limit, most in targets.items():
        count = sum(ratio < limit for ratio, _ in rows)
        verdict = "met" if count <= most * len(rows) else "missed"
        print(
            f"{count} of {len(rows)} rows are under {limit}. The target of {most:.0%} is {verdict}."
        )
    print()


def main() -> None:
    options = parse_arguments()
    build = options.build.resolve()
    prefixes = {} if options.alone else {MPICH: options.mpich, OPEN_MPI: options.openmpi}
    peers = [Peer(name, prefix, build) for name, prefix in prefixes.items()]
    older = [OtherBuild(name, other, build) for name, other in options.also]
    results: Results = {family: {} for family in options.families}
    for family in options.families:
        for name in options.layouts:
            print(family, name, file=sys.stderr)
            ranks, machines = map(int, name.split("/"))
            layout = Layout(ranks, machines, len(options.cores))
            results[family][name] = time_family(family, layout, options, peers, older)
    if options.json:
        options.json.write_text(json.dumps(results, indent=1))
    if peers:
        report(results, "the best peer", list(prefixes), TARGETS)
    for other in older:
        report(results, other.name, [other.name], {LEAST_OF_EARLIER: 0.0})


if __name__ == "__main__":
    main()
