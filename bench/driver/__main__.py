"""Times standard MPI workloads on Tidelock and its peers, and prints Markdown tables."""

import argparse
import json
import os
import re
import sys
from itertools import groupby
from pathlib import Path

from .benchmark import Benchmark
from .rows import all_rows
from .runtimes import TIDELOCK
from .table import Results, tables

RUNTIMES = ["tidelock", "mpich", "openmpi"]


def core_list(text: str) -> list[int]:
    spans = [[int(end) for end in span.split("-")] for span in text.split(",")]
    return [core for span in spans for core in range(span[0], span[-1] + 1)]


def named_build(text: str) -> tuple[str, Path]:
    name, folder = text.split("=")
    if not (Path(folder) / "bin/mpiexec").exists():
        raise argparse.ArgumentTypeError(f"{folder} has no bin/mpiexec")
    return name, Path(folder).resolve()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run.sh", description=__doc__)
    add = parser.add_argument
    add("build", type=Path, help="Tidelock's build folder")
    add("--rows", default=".*", help="a pattern that whole row names must match")
    add("--layouts", default=".*", help="likewise for RANKS/MACHINES/CORES")
    add("--list", action="store_true", help="print the rows and stop")
    add("--runtimes", nargs="+", choices=RUNTIMES, default=RUNTIMES, help="default: all")
    add(
        "--also", nargs="+", type=named_build, default=[], metavar="NAME=BUILD", help="older builds"
    )
    add("--cores", type=core_list, default=sorted(os.sched_getaffinity(0)), help="such as 0-15")
    add("--runs", type=int, default=3, help="of each runtime; the median is reported")
    add("--seconds", type=float, default=0.25, help="measured in each run")
    add("--mpich", type=Path, default=os.environ.get("MPICH_PREFIX"), help="where it is installed")
    add("--openmpi", type=Path, default=os.environ.get("OPENMPI_PREFIX"), help="likewise")
    add("--json", type=Path, help="a file for every run's figures")
    add("--verbose", action="store_true", help="print each command")
    options = parser.parse_args()
    if len(options.cores) < 4:
        parser.error("the benchmark needs at least 4 cores")
    return options


def main() -> int:
    options = parse_arguments()
    rows = [
        row
        for row in all_rows(len(options.cores))
        if re.fullmatch(options.rows, row.name) and re.fullmatch(options.layouts, str(row.layout))
    ]
    if not rows:
        raise SystemExit("no row matches; --list names them")
    if options.list:
        for row in rows:
            print(f"{row.name:28} {row.layout!s:10} {row.arguments}")
        return 0
    benchmark = Benchmark(options)
    results: Results = []
    for _, alike in groupby(rows, lambda row: row.layout):
        results += benchmark.run_layout(list(alike))
    print(
        f"Median of {options.runs} runs of {options.seconds:g} s. Layout: ranks/machines/cores.\n"
    )
    print(tables(results, [name for name, _ in options.also]))
    if options.json:
        runs = {
            f"{row.name} {row.layout}": {name: series.runs for name, series in found.items()}
            for row, found in results
        }
        options.json.write_text(json.dumps(runs, indent=1))
    return int(any(found[TIDELOCK].failures for _, found in results if TIDELOCK in found))


if __name__ == "__main__":
    sys.exit(main())
