#!/usr/bin/env python3
"""Runs many short members under `tidelock ensemble`, and says how busy its slots were and how much
memory its own processes held."""

import argparse
import contextlib
import re
import subprocess
import tempfile
import time
from pathlib import Path


def own_memory(pid: int) -> int:
    """Private and shared resident KiB of a command, its agents and its engines."""
    with contextlib.suppress(OSError):
        status = Path(f"/proc/{pid}/status").read_text()
        if status.startswith("Name:\ttidelock"):
            own = sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s+(\d+)", status)))
            children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
            return own + sum(own_memory(int(child)) for child in children)
    return 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build"))
    for name, default in {"members": 1000, "machines": 4, "slots": 8, "ranks": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--seconds", type=float, default=1, help="for which each member sleeps")
    options = parser.parse_args()
    shape = [f"--{name}={vars(options)[name]}" for name in ("members", "machines", "slots")]
    model = [f"-n={options.ranks}", options.build / "tests/members/model", str(options.seconds)]
    samples = []
    with tempfile.TemporaryDirectory() as state:
        began = time.monotonic()
        command = [options.build / "bin/tidelock", "ensemble", "--state", state, *shape, *model]
        with subprocess.Popen(command) as run:
            while run.poll() is None:
                samples.append(own_memory(run.pid))
                time.sleep(0.05)
        seconds = time.monotonic() - began
        done = len(list(Path(state).glob("*/done")))
    work = options.members * options.ranks * options.seconds
    print(f"status {run.returncode}, {done} members done in {seconds:.2f} s")
    print(f"slots busy: {work / (options.machines * options.slots * seconds):.1%}")
    for share in (0.1, 0.5, 0.9):
        print(f"memory after {share:.0%}: {samples[int(share * len(samples))] / 1024:.1f} MiB")


if __name__ == "__main__":
    main()
