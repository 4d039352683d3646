#!/usr/bin/env python3
"""Ages the example on this host as fast as it can take losses, and prints its costs by age.

A machine that is killed has been replaced beforehand, and a silenced one comes back by itself. The
next loss comes once every team has saved again. After the last one the job is stopped, and a new
one finishes the members from the folder, without sleeping. Its answer must be a calm run's.
"""

import argparse
import json
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from age_job import Job, command_of
from age_sizes import sizes_of

SILENCE_SECONDS = 5  # a machine is expelled after 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--build", type=Path, default=Path(__file__).parents[1] / "build", help="its folder")
    add("--results", type=Path, help="a new folder for saves, events and messages, which stays")
    add("--teams", type=int, default=8, help="how many")
    add("--size", type=int, default=8, help="ranks in a team")
    add("--machines", type=int, default=4, help="which each team spans, besides one spare")
    add("--model", default="--tile 16 --steps 20 --members 8192", help="the example's options")
    add("--sleep", type=float, default=100, help="milliseconds in each step")
    add("--losses", type=int, default=1080, help="of machines")
    add("--silent-every", type=int, default=2, help="which losses are silences; 0 for none")
    add("--kills", type=int, default=0, help="of a rank in every team, after each loss")
    add("--stops", type=int, default=0, help="of the whole job, before the last loss")
    add("--rows", type=int, default=8, help="after the first, which is of the new job")
    add("--rest", type=float, default=12, help="seconds before each row")
    return parser.parse_args()


def print_row(job: Job, lost: int, options: argparse.Namespace) -> None:
    job.follow(options.rest)
    row = {"lost": lost, "attempts": job.attempts, "names": len(job.names)}
    for name, times in job.times.items():
        row[f"{name}_ms"] = round(1000 * statistics.median(times or [0]))
        row[f"worst_{name}_ms"] = round(1000 * max(times, default=0))
        times.clear()
    row |= sizes_of(job.process.pid, job.folder)
    if lost == 0:
        print(*row)
    print(*(f"{value:{len(name)}}" for name, value in row.items()), flush=True)


def age(job: Job, options: argparse.Namespace) -> None:
    stops = {options.losses * (i + 1) // (options.stops + 1) for i in range(options.stops)}
    job.start()
    print_row(job, 0, options)
    for lost in range(1, options.losses + 1):
        if options.silent_every and lost % options.silent_every == 0:
            while not job.silence_machine(SILENCE_SECONDS):
                print(f"# loss {lost}: the job has waited out a silence", flush=True)
        else:
            job.replace_machine()
        for _ in range(options.kills):
            job.kill_teams()
        if lost % max(options.losses // options.rows, 1) == 0:
            print_row(job, lost, options)
        if lost in stops:
            print(f"# stopped in {job.stop():.2f} s, and saved again in {job.start():.2f} s")
    print(f"# stopped in {job.stop():.2f} s, having told of {dict(job.troubles)}", flush=True)


def answer_of(options: argparse.Namespace, folder: Path, *words: object) -> str:
    began = time.monotonic()
    command = [*command_of(options, *words), "--output", str(folder)]
    with open(f"{folder}.log", "w") as log:
        subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, check=True)
    summary = json.loads((folder / "summary.json").read_text())
    print(f"# {folder.name}: {summary['answer']} from {summary['members']} members,", end=" ")
    print(f"{summary['members_computed']} of them in {time.monotonic() - began:.0f} s", flush=True)
    return str(summary["answer"])


def main() -> int:
    options = parse_arguments()
    options.model = shlex.split(options.model)
    with tempfile.TemporaryDirectory() as scratch:
        folder = (options.results or Path(scratch, "results")).resolve()
        folder.mkdir()
        job = Job(options, folder)
        try:
            age(job, options)
        finally:
            job.process.terminate()
        aged = answer_of(options, folder / "aged", "--checkpoint-dir", folder / "saves")
        return 0 if aged == answer_of(options, folder / "calm") else 1


if __name__ == "__main__":
    sys.exit(main())
