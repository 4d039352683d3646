#!/usr/bin/python3
"""Runs an mpiexec command, and reports its phases' times and its engines' memory and CPU.

Usage: scale.py MPIEXEC ARGUMENT...   A line "phase NAME" from the job ends a phase.
"""

import os
import subprocess
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

SAMPLE_SECONDS = 0.5
# As in src/wire/arena.hpp: each rank's slice has its queues, and then its windows.
SLICE_BYTES = 1 << 48
HEAP_START = 4 << 20


def mebibytes(path: Path) -> dict[str, float]:
    rows = [line.split() for line in path.read_text().splitlines() if line.endswith(" kB")]
    return {row[0].rstrip(":"): int(row[1]) / 1024 for row in rows}


def engine_memory(engine: Path) -> dict[str, float]:
    """Resident MiB, by what they hold."""
    sums: dict[str, float] = defaultdict(float)
    kind = ""
    for row in map(str.split, (engine / "smaps").read_text().splitlines()):
        if row[0] == "Rss:":
            sums[kind] += int(row[1]) / 1024
        elif not row[0].endswith(":"):
            offset = int(row[2], 16)
            is_window = offset > SLICE_BYTES and offset % SLICE_BYTES >= HEAP_START
            kind = "windows" if is_window else "queues" if row[1].endswith("s") else "private"
    sums["beside windows"] = sums["queues"] + sums["private"]
    return sums


def available() -> float:
    return mebibytes(Path("/proc/meminfo"))["MemAvailable"]


def engines_under(process: Path) -> list[Path]:
    with suppress(OSError):  # processes end while we look
        if (process / "comm").read_text().strip() == "tidelock-engine":
            return [process]
        children = (process / "task" / process.name / "children").read_text().split()
        return [engine for child in children for engine in engines_under(Path("/proc", child))]
    return []


def mean_cpu_seconds(engines: list[Path]) -> float:
    fields = [(engine / "stat").read_text().split() for engine in engines]
    return (
        sum(int(row[13]) + int(row[14]) for row in fields) / os.sysconf("SC_CLK_TCK") / len(fields)
    )


def watch_memory(job: Path, peaks: dict[str, float], ended: threading.Event) -> None:
    before = available()
    while not ended.wait(SAMPLE_SECONDS):
        peaks["host"] = max(peaks["host"], before - available())
        for engine in engines_under(job):
            with suppress(OSError):
                for name, size in engine_memory(engine).items():
                    peaks[name] = max(peaks[name], size)


def main() -> int:
    peaks: dict[str, float] = defaultdict(float)
    ended = threading.Event()
    started = last = time.monotonic()
    job = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, text=True)
    process = Path("/proc", str(job.pid))
    threading.Thread(target=watch_memory, args=(process, peaks, ended), daemon=True).start()
    notes = []
    cpu = 0.0
    for line in job.stdout or ():
        if not line.startswith("phase "):
            print(line, end="")
            continue
        phase, now = line.split()[1], time.monotonic()
        notes.append(f"{phase} {now - last:.2f} s")
        if phase in ("settle", "idle"):
            cpu = mean_cpu_seconds(engines_under(process)) - cpu
        if phase == "idle":
            notes.append(f"idle engine {cpu / (now - last):.2%} of a core")
        last = now
    status = job.wait()
    ended.set()
    now = time.monotonic()
    notes += [f"end {now - last:.2f} s", f"total {now - started:.2f} s", f"status {status}"]
    print("Times:", ", ".join(notes))
    print("Peak MiB:", ", ".join(f"{name} {value:.1f}" for name, value in peaks.items()))
    return status


if __name__ == "__main__":
    sys.exit(main())
