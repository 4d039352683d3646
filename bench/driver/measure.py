"""Runs rows once, on given cores and in namespaces of their own, and reads their figures."""

import json
import random
import shlex
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .noise import noise
from .rows import RAW_TCP, Row
from .runtimes import MPICH, Setup

Figures = dict[str, float]
Outcome = Figures | str  # or why there are none

# The job sees only the loopback interface, and whatever it leaves behind ends with it.
ISOLATE = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc".split()
PREPARE = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"'
SPARE_SECONDS = 10
LAUNCH_SECONDS = 120
SWEEP_SHARE = 0.08  # of the time that another row gets


def runs_alone(setup: Setup, row: Row) -> bool:
    """Other rows of one layout share a job, because a peer takes seconds to start."""
    return setup.runtime == RAW_TCP or row.workload in ("ensemble", "launch") or row.noisy


def seconds_for(row: Row, seconds: float) -> float:
    return seconds * SWEEP_SHARE if row.sweep else seconds


def arguments_for(row: Row, seconds: float) -> list[str]:
    arguments = [*row.arguments.split(), "--seconds", f"{seconds_for(row, seconds):g}"]
    arguments += ["--seed", str(random.randrange(1, 2**32))]
    arguments += [] if row.workload == "ensemble" else ["--handler"]
    return [*arguments, "--ranks-per-machine", str(row.layout.ranks // row.layout.machines)]


def command_for(setup: Setup, rows: list[Row], seconds: float, output: Path) -> list[str]:
    if setup.runtime == RAW_TCP:
        return [str(setup.programs / "bench/tcp_stream"), str(seconds), setup.label]
    arguments = [word for row in rows for word in ("+", *arguments_for(row, seconds))][1:]
    if rows[0].workload != "ensemble":
        return [*setup.launcher, str(setup.programs / "bench/workloads/workloads"), *arguments]
    arguments += ["--output", str(output), *(["--nap", "0"] if setup.must_poll else [])]
    return [*setup.launcher, str(setup.programs / "examples/ensemble/ensemble"), *arguments[1:]]


def run_job(command: list[str], limit: float) -> tuple[str, str | None]:
    """Its output, and what went wrong."""
    try:
        done = subprocess.run(
            [*ISOLATE, "sh", "-c", PREPARE, "sh", *command],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=limit,
        )
    except subprocess.TimeoutExpired as error:
        return (error.stdout or b"").decode(), f"no end after {limit:.0f} s"
    failure = f"exit status {done.returncode}: {done.stderr.strip()[-300:]}"
    return done.stdout, failure if done.returncode != 0 else None


def outcome_of(row: Row, result: dict[str, Any], wall: float) -> Outcome:
    if not result["right"]:
        return "WRONG ANSWER"
    if row.layout.machines > 1 and result.get("loopback_packets_per_epoch", 1) < 0.001:
        return "no packet crossed machines"
    figures = {name: value for name, value in result.items() if isinstance(value, (int, float))}
    figures["speed"] = 1 / wall if row.workload == "launch" else figures["operations_per_second"]
    return figures


def measure(
    setup: Setup, rows: list[Row], cores: list[int], seconds: float, verbose: bool
) -> Iterator[Outcome]:
    """One outcome for each row. If the job fails, the rows that it did not reach get another."""
    limit = SPARE_SECONDS + sum(3 * seconds_for(row, seconds) for row in rows)
    neighbours = noise(cores if rows[0].noisy else [], own_sessions=setup.runtime == MPICH)
    with tempfile.TemporaryDirectory() as folder, neighbours:
        # Open MPI names its scratch folder after a pid, and pids repeat across namespaces.
        command = ["env", f"TMPDIR={folder}", "taskset", "-c", ",".join(map(str, cores))]
        command += command_for(setup, rows, seconds, Path(folder))
        if verbose:
            print(shlex.join(command), flush=True)
        start = time.monotonic()
        output, failure = run_job(
            command, LAUNCH_SECONDS if rows[0].workload == "launch" else limit
        )
        wall = time.monotonic() - start
        lines = [line for line in output.splitlines() if line.startswith("{")]
        lines = [path.read_text() for path in Path(folder).glob("summary.json")] or lines

    outcomes = [outcome_of(row, json.loads(line), wall) for row, line in zip(rows, lines)]
    if "WRONG ANSWER" not in outcomes and (failure or len(outcomes) < len(rows)):
        outcomes = [*outcomes[: len(rows) - 1], failure or "no figures"]
    yield from outcomes
    if rest := rows[len(outcomes) :]:
        yield from measure(setup, rest, cores, seconds, verbose)
