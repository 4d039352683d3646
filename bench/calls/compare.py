"""Times each family of calls on Tidelock and on MPICH, in turn, and prints a Markdown table."""

import argparse
import os
import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from driver.__main__ import core_list
from driver.measure import ISOLATE, PREPARE
from driver.rows import Layout, Row
from driver.runtimes import MPICH, OPEN_MPI, TIDELOCK, Peer, Setup, tidelock

RUN_SECONDS = 180

# Microseconds, by call and then by runtime.
Times = defaultdict[str, defaultdict[str, list[float]]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("build", type=Path, help="Tidelock's build folder")
    add("--calls", default=".*", help="a pattern that whole names, such as bcast/8, must match")
    add("--layouts", nargs="+", default=["4/1", "4/4", "32/4"], help="each is RANKS/MACHINES")
    add("--cores", type=core_list, default="0-7")
    add("--runs", type=int, default=3, help="of each configuration; the fastest is reported")
    add("--seconds", default="0.1", help="measured for each call")
    add("--mpich", type=Path, default=os.environ.get("MPICH_PREFIX"), help="where it is installed")
    add("--openmpi", type=Path, help="compare with the Open MPI here instead")
    add("--alone", action="store_true", help="time only Tidelock")
    return parser.parse_args()


def build_twin(setup: Setup, compiler: list[str]) -> None:
    source = Path(__file__).with_name("twin.f90")
    program = setup.programs / "bench/calls/twin"
    flags = ["-O2", "-w", "-fallow-argument-mismatch", "-o", str(program)]
    subprocess.run([compiler[0], str(source), *flags, *compiler[1:]], check=True)


def run(
    setup: Setup,
    options: argparse.Namespace,
    program: list[str],
    times: Times,
    seconds: float = RUN_SECONDS,
) -> bool:
    """Whether it succeeded. A run that fails or hangs keeps the figures that it printed."""
    cores = ",".join(map(str, options.cores))
    command = ["taskset", "-c", cores, "timeout", "-s", "KILL", str(seconds)]
    command += [*setup.launcher, str(setup.programs / "bench/calls" / program[0]), *program[1:]]
    done = subprocess.run(
        [*ISOLATE, "sh", "-c", PREPARE, "sh", *command],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    if done.returncode != 0:
        print(f"{setup.runtime} ({setup.label}) failed: {done.stderr[-300:]}", file=sys.stderr)
    for name, figure in re.findall(r"^(\S+/\d+) +([\d.]+)$", done.stdout, re.MULTILINE):
        times[name][setup.runtime].append(float(figure))
    return done.returncode == 0


def time_layout(layout: str, options: argparse.Namespace, peer: Peer | None) -> Times:
    ranks, machines = map(int, layout.split("/"))
    row = Row(layout, "barrier", Layout(ranks, machines, len(options.cores)))
    setups = [tidelock(options.build.resolve(), row.layout)]
    if peer:
        setups += peer.setups(row, options.cores)
    programs = [["calls", options.calls, options.seconds]]
    if re.fullmatch(options.calls, "fortran"):
        programs.append(["twin"])
        build_twin(setups[0], [str(options.build / "bin/mpifort")])
        if peer and peer.name == MPICH:
            library = peer.prefix / "lib"
            flags = [f"-I{peer.prefix}/include", f"-L{library}", f"-Wl,-rpath,{library}"]
            build_twin(setups[1], ["gfortran", *flags, "-lmpifort", "-lmpi"])
    times: Times = defaultdict(lambda: defaultdict(list))
    for _ in range(options.runs):
        for setup in setups:
            for program in programs:
                run(setup, options, program, times)
    return times


def cell(figures: list[float]) -> str:
    if not figures:
        return "none"
    return f"{float(f'{min(figures):.3g}'):,.4f}".rstrip("0").rstrip(".")


def main() -> None:
    options = parse_arguments()
    name, prefix = (OPEN_MPI, options.openmpi) if options.openmpi else (MPICH, options.mpich)
    peer = None if options.alone else Peer(name, prefix, options.build.resolve())
    runtimes = [TIDELOCK] if options.alone else [TIDELOCK, name]
    results = {layout: time_layout(layout, options, peer) for layout in options.layouts}
    headings = [f"{layout} {runtime}" for layout in results for runtime in runtimes]
    print(f"| Call/bytes | {' | '.join(headings)} |\n|---|{'--:|' * len(headings)}")
    for call in dict.fromkeys(call for times in results.values() for call in times):
        cells = [cell(times[call][runtime]) for times in results.values() for runtime in runtimes]
        print(f"| {call} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
