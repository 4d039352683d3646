"""For each row: try each peer's configurations, keep its best, then run the runtimes in turn."""

import argparse
import json
import os
import re
import sys
from dataclasses import replace
from pathlib import Path

from .measure import Failure, measure
from .rows import ALLOCATE, RAW_TCP, Row, all_rows
from .runtimes import MPICH, OPEN_MPI, TIDELOCK, Peer, Setup, tidelock
from .table import Results, Series, speed_text, tables


def core_list(text: str) -> list[int]:
    spans = [[int(end) for end in span.split("-")] for span in text.split(",")]
    return [core for span in spans for core in range(span[0], span[-1] + 1)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run.sh", description=__doc__)
    add = parser.add_argument
    add("build", type=Path, help="Tidelock's build folder")
    add("--rows", default=".*", help="a pattern that whole row names must match")
    add("--list", action="store_true", help="print the rows and stop")
    add("--runtimes", nargs="+", choices=["tidelock", "mpich", "openmpi"], help="default: all")
    add("--cores", type=core_list, default=sorted(os.sched_getaffinity(0))[:8], help="such as 0-7")
    add("--runs", type=int, default=3, help="of each runtime; the median is reported")
    add("--seconds", type=float, default=1, help="measured in each run")
    add("--mpich", type=Path, default=os.environ.get("MPICH_PREFIX"), help="where it is installed")
    add("--openmpi", type=Path, default=os.environ.get("OPENMPI_PREFIX"), help="likewise")
    add("--json", type=Path, help="a file for every run's figures")
    add("--verbose", action="store_true", help="print each command")
    return parser.parse_args()


class Benchmark:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.build: Path = options.build.resolve()
        self.chosen = options.runtimes or ["tidelock", "mpich", "openmpi"]
        self.peers = [
            Peer(name, getattr(options, key), self.build)
            for key, name in (("openmpi", OPEN_MPI), ("mpich", MPICH))
            if key in self.chosen
        ]

    def run_once(self, row: Row, series: Series, seconds: float) -> None:
        setup = series.setup
        if setup.runtime == ALLOCATE:
            row = replace(row, arguments=row.arguments.replace("--create", ""))
        cores = ",".join(map(str, self.options.cores))
        try:
            series.runs.append(measure(setup, row, cores, seconds, self.options.verbose))
            outcome = speed_text(row, series.runs[-1]["speed"])
        except Failure as failure:
            series.failures.append(outcome := str(failure))
        print(f"{row.name:22} {setup.runtime} ({setup.label}): {outcome}", file=sys.stderr)

    def best_of(self, row: Row, setups: list[Setup]) -> Setup:
        if len(setups) == 1:
            return setups[0]
        trials = [Series(setup) for setup in setups]
        for trial in trials:
            self.run_once(row, trial, self.options.seconds / 2)
        return max(trials, key=lambda trial: trial.median()["speed"] if trial.runs else 0).setup

    def run_row(self, row: Row) -> dict[str, Series]:
        setups = []
        if "tidelock" in self.chosen:
            setups.append(tidelock(self.build, row))
            if row.against == ALLOCATE:
                setups.append(replace(setups[0], runtime=ALLOCATE))
            if row.against == RAW_TCP:
                streams = [Setup(RAW_TCP, mode, [], self.build) for mode in ("sleeping", "polling")]
                setups.append(self.best_of(row, streams))
        if row.against != ALLOCATE:
            cores = self.options.cores
            setups += [self.best_of(row, peer.setups(row, cores)) for peer in self.peers]
        by_runtime = {setup.runtime: Series(setup) for setup in setups}
        for _ in range(self.options.runs):
            for series in by_runtime.values():
                if series.runs or len(series.failures) < 2:
                    self.run_once(row, series, self.options.seconds)
        return by_runtime


def main() -> int:
    options = parse_arguments()
    rows = [row for row in all_rows(len(options.cores)) if re.fullmatch(options.rows, row.name)]
    if not rows:
        raise SystemExit("no row matches; --list names them")
    if options.list:
        for row in rows:
            print(f"{row.name:22} -n {row.ranks:<3} --machines {row.machines}  {row.arguments}")
        return 0
    benchmark = Benchmark(options)
    results: Results = [(row, benchmark.run_row(row)) for row in rows]
    print(
        f"Median of {options.runs} runs of {options.seconds:g} s on {len(options.cores)} cores.\n"
    )
    print(tables(results))
    if options.json:
        runs = {row.name: {name: s.runs for name, s in found.items()} for row, found in results}
        options.json.write_text(json.dumps(runs, indent=1))
    return int(any(found[TIDELOCK].failures for _, found in results if TIDELOCK in found))


if __name__ == "__main__":
    sys.exit(main())
