"""Times the independent workloads in turns, with each MPI configured as by the main benchmark.

Run it with PYTHONPATH=bench. Each line has a run's milliseconds, and after the slash a rank's
mean milliseconds outside MPI.
"""

import argparse
import os
import random
import re
import subprocess
import tempfile
from pathlib import Path

from driver.measure import run_job
from driver.rows import Layout, Row
from driver.runtimes import MPICH, OPEN_MPI, TIDELOCK, Setup, mpich, open_mpi, pinned, tidelock

COUNTS = {"halos": 40, "queue": 40_000, "scatter": 100}
LIMIT_SECONDS = 15


def compile_workloads(wrapper: Path, folder: Path) -> None:
    folder.mkdir()
    environment = os.environ | {"MPICH_CXX": "g++", "OMPI_CXX": "g++"}
    sources = [Path(__file__).with_name(f"{name}.cpp") for name in COUNTS]
    command = [str(wrapper), "-std=c++20", "-O3", f"-Wl,-rpath,{wrapper.absolute().parents[1]}/lib"]
    compilers = [
        subprocess.Popen([*command, str(source), "-o", str(folder / source.stem)], env=environment)
        for source in sources
    ]
    if any(compiler.wait() for compiler in compilers):
        raise SystemExit(f"cannot build with {wrapper}")


def setups_for(row: Row, prefixes: dict[str, Path], cores: list[int]) -> list[Setup]:
    crowded = row.layout.ranks > len(cores)
    peers = mpich(prefixes[MPICH], Path(), row, crowded)
    peers += open_mpi(prefixes[OPEN_MPI], Path(), row, crowded)
    peers = [pinned(one, cores) if one.must_poll and not crowded else one for one in peers]
    return [tidelock(prefixes[TIDELOCK], row.layout), *peers]


def time_once(setup: Setup, program: Path, seed: int, cores: list[int]) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        command = ["env", f"TMPDIR={scratch}", "taskset", "-c", ",".join(map(str, cores))]
        command += [*setup.launcher, str(program), str(seed), str(COUNTS[program.name])]
        output, failure = run_job(command, LIMIT_SECONDS)
    found = re.search(r"^right seconds (\S+) work (\S+)$", output, re.MULTILINE)
    if failure or not found:
        return "WRONG ANSWER" if "wrong seconds" in output else f"failed, {failure!r:.60}"
    return "/".join(f"{1000 * float(seconds):.0f}" for seconds in found.groups())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wrappers", type=Path, nargs=3, help="Tidelock's, MPICH's and Open MPI's")
    parser.add_argument(
        "--layouts",
        nargs="+",
        default=["16/1/16", "16/4/16", "32/1/8", "32/4/8"],
        help="ranks/machines/cores",
    )
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--skip", default="^$", help="a pattern for WORKLOAD LAYOUT MPI (SETUP)")
    options = parser.parse_args()
    wrappers = dict(zip((TIDELOCK, MPICH, OPEN_MPI), options.wrappers))
    prefixes = {name: wrapper.absolute().parents[1] for name, wrapper in wrappers.items()}
    layouts = [Layout(*map(int, text.split("/"))) for text in options.layouts]
    rows = [Row(name, name, layout) for layout in layouts for name in COUNTS]
    with tempfile.TemporaryDirectory() as folder:
        for name, wrapper in wrappers.items():
            compile_workloads(wrapper, Path(folder, name))
        for row in rows * options.turns:
            seed = random.randrange(2**32)
            cores = sorted(os.sched_getaffinity(0))[: row.layout.cores]
            for setup in setups_for(row, prefixes, cores):
                title = f"{row.name} {row.layout} {setup.runtime} ({setup.label})"
                if not re.search(options.skip, title):
                    program = Path(folder, setup.runtime, row.name)
                    print(f"{title}: {time_once(setup, program, seed, cores)}", flush=True)


if __name__ == "__main__":
    main()
