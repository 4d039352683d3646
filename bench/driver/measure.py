"""Runs one row once, on given cores and in namespaces of its own, and reads its figures."""

import json
import random
import shlex
import subprocess
import tempfile
import time
from pathlib import Path

from .rows import RAW_TCP, Row
from .runtimes import Setup

Figures = dict[str, float]

# The job sees only the loopback interface, and whatever it leaves behind ends with it.
ISOLATE = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc".split()
PREPARE = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"'
SPARE_SECONDS = 15
LAUNCH_SECONDS = 120


class Failure(Exception):
    """A run that gave no usable figure."""


def command_for(setup: Setup, row: Row, seconds: float, output: Path) -> list[str]:
    if setup.runtime == RAW_TCP:
        return [str(setup.programs / "bench/tcp_stream"), str(seconds), setup.label]
    common = ["--seconds", str(seconds), "--seed", str(random.randrange(1, 2**32))]
    common += ["--ranks-per-machine", str(row.ranks // row.machines)]
    arguments = row.arguments.split()
    if row.workload != "ensemble":
        program = setup.programs / "bench/workloads/workloads"
        return [*setup.launcher, str(program), *arguments, *common]
    common += ["--output", str(output), *(["--nap", "0"] if setup.must_poll else [])]
    program = setup.programs / "examples/ensemble/ensemble"
    return [*setup.launcher, str(program), *arguments[1:], *common]


def measure(setup: Setup, row: Row, cores: str, seconds: float, verbose: bool) -> Figures:
    limit = LAUNCH_SECONDS if row.workload == "launch" else 3 * seconds + SPARE_SECONDS
    with tempfile.TemporaryDirectory() as folder:
        # Open MPI names its scratch folder after a pid, and pids repeat across namespaces.
        command = ["env", f"TMPDIR={folder}", "taskset", "-c", cores]
        command += command_for(setup, row, seconds, Path(folder))
        if verbose:
            print(shlex.join(command), flush=True)
        start = time.monotonic()
        try:
            done = subprocess.run(
                [*ISOLATE, "sh", "-c", PREPARE, "sh", *command],
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=limit,
            )
        except subprocess.TimeoutExpired as error:
            raise Failure(f"no end after {limit:.0f} s") from error
        wall = time.monotonic() - start
        lines = [line for line in done.stdout.splitlines() if line.startswith("{")]
        lines += [path.read_text() for path in Path(folder).glob("summary.json")]

    result = json.loads(lines[-1]) if lines else {}
    if result and not result["right"]:
        raise Failure("WRONG ANSWER")
    if not result or done.returncode != 0:
        raise Failure(f"exit status {done.returncode}: {done.stderr.strip()[-300:]}")
    if row.machines > 1 and result.get("loopback_packets_per_epoch", 1) < 0.001:
        raise Failure("no packet crossed machines")
    figures = {name: value for name, value in result.items() if isinstance(value, (int, float))}
    figures["speed"] = 1 / wall if row.workload == "launch" else figures["operations_per_second"]
    return figures
