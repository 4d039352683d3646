#!/usr/bin/python3
"""Runs the ensemble while machines are lost and join again, and compares it with a calm run.

The defaults are the full storm, which needs 138 hosts. Without --hostfile it uses stand-ins.
"""

import argparse
import json
import os
import random
import shlex
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# A slow machine is stopped for this long, again and again.
SLOW_PAUSE_SECONDS = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("build", type=Path)
    add("--results", type=Path, default=Path("results"), help="a folder that every host sees")
    add("--hostfile", type=Path, help="the machines and the spare ones, each with its slots")
    add("--machines", type=int, default=128, help="those that start with ranks")
    add("--spare-machines", type=int, default=10, help="those that start empty")
    add("--slots", type=int, default=128, help="ranks on each machine")
    add("--model", default="--group 16 --steps 600 --members 5120", help="the ensemble's options")
    add("--save-every", default="20s", help="as the ensemble's --checkpoint-every")
    add("--disk", action="store_true", help="also save to disk, under --results")
    add("--interval", type=float, default=60, help="seconds between losses; 0 for none")
    add("--expel-after", default="10", help="as for mpiexec")
    add("--rack", type=int, default=8, help="neighbours that crash together, as the third loss")
    add("--slow-at", type=int, default=6, help="the loss at which a machine also turns slow")
    add("--seed", type=int, default=random.randrange(1 << 31), help="chooses the victims")
    return parser.parse_args()


@dataclass
class Outcome:
    summary: dict[str, Any]
    seconds: float
    lost_machines: int


class Job:
    def __init__(self, settings: argparse.Namespace, folder: Path, saves: bool) -> None:
        self.settings, self.folder = settings, folder
        folder.mkdir()
        self.env = {**os.environ, "TIDELOCK_RUN_DIR": str(folder / "jobs")}
        command = [settings.build / "bin/mpiexec", "-n", settings.machines * settings.slots]
        if settings.hostfile:
            command += ["--hostfile", settings.hostfile]
        else:
            command += ["--machines", settings.machines + settings.spare_machines]
        command += ["--spare-machines", settings.spare_machines, "--events", folder / "events"]
        command += ["--expel-after", settings.expel_after]
        command += ["--checkpoint-dir", folder / "saves"] if saves and settings.disk else []
        command += [settings.build / "examples/ensemble/ensemble", *shlex.split(settings.model)]
        command += ["--output", folder, "--check", 0]
        command += ["--checkpoint-every", settings.save_every] if saves else []
        self.started = time.monotonic()
        with (folder / "log").open("w") as log:
            self.process = subprocess.Popen(
                [str(word) for word in command], stdout=log, stderr=log, env=self.env
            )

    def runs_until(self, seconds: float) -> bool:
        """Waits until the job has run for so long. False if it ends first."""
        try:
            self.process.wait(self.started + seconds - time.monotonic())
        except subprocess.TimeoutExpired:
            return True
        return False

    def tool(self, *words: str) -> str:
        """What the command printed, which is nothing if it failed."""
        command = [str(self.settings.build / "bin/tidelock"), *words]
        return subprocess.run(command, env=self.env, stdout=subprocess.PIPE, text=True).stdout

    def order(self, *words: str) -> bool:
        answer = self.tool(*words).strip()
        print(f"{time.monotonic() - self.started:7.1f} s  {answer or 'failed'}", flush=True)
        return bool(answer)

    def outcome(self) -> Outcome:
        if self.process.wait() != 0:
            sys.exit(f"The job failed; see {self.folder / 'log'}")
        seconds = time.monotonic() - self.started
        events = map(json.loads, (self.folder / "events").read_text().splitlines())
        lost = sum(event["event"] in ("machine_crashed", "machine_expelled") for event in events)
        return Outcome(json.loads((self.folder / "summary.json").read_text()), seconds, lost)


class Storm:
    def __init__(self, settings: argparse.Namespace, job: Job) -> None:
        self.settings, self.job = settings, job
        self.random = random.Random(settings.seed)
        self.slow = ""
        self.struck: list[str] = []

    def blow(self) -> None:
        """Until the job ends."""
        threads: list[threading.Thread] = []
        loss = 1
        while self.settings.interval > 0 and self.job.runs_until(loss * self.settings.interval):
            busy = self.busy_machines()
            count = max(self.settings.rack, 1) if loss == 3 else 1
            first = self.random.randrange(max(len(busy) - count, 0) + 1)
            victims = busy[first : first + count]
            new = [threading.Thread(target=self.lose, args=(name, loss)) for name in victims]
            if loss == self.settings.slow_at and len(busy) > count:
                self.slow = self.random.choice([name for name in busy if name not in victims])
                new.append(threading.Thread(target=self.hold_back))
            for thread in new:
                thread.start()
            threads += new
            loss += 1
        for thread in threads:
            thread.join()

    def busy_machines(self) -> list[str]:
        """In host order."""
        status = json.loads(self.job.tool("status", "--json") or "{}")
        ranks = status.get("rank_states", [])
        busy = {rank["host"] for rank in ranks if rank["state"] in ("running", "waiting")}
        live = [each["name"] for each in status.get("machines", []) if each["state"] == "live"]
        return [name for name in live if name in busy and name != self.slow]

    def lose(self, name: str, loss: int) -> None:
        """A silent machine wakes after its expulsion, and then ends, which frees its host."""
        silence = float(self.settings.expel_after) + 10
        fault = ["kill"] if loss % 2 else ["silence", "--for", str(silence)]
        if not self.job.order("fault", *fault, "--machine", name):
            return
        self.struck.append(name)
        if self.job.runs_until((loss + 1) * self.settings.interval):
            self.job.order("add", *[f"{name}:{self.settings.slots}"] * bool(self.settings.hostfile))

    def hold_back(self) -> None:
        print(f"{time.monotonic() - self.job.started:7.1f} s  {self.slow} turns slow", flush=True)
        pause = ["fault", "pause", "--machine", self.slow, "--for", str(SLOW_PAUSE_SECONDS)]
        while self.job.tool(*pause):
            time.sleep(SLOW_PAUSE_SECONDS)


def compare(settings: argparse.Namespace, calm: Outcome, storm: Outcome, struck: int) -> bool:
    def row(title: str, of_calm: float, of_storm: float, note: str = "") -> None:
        print(f"| {title} | {of_calm:.1f} | {of_storm:.1f} | {note} |")

    def figures(name: str) -> tuple[float, float]:
        return calm.summary[name], storm.summary[name]

    print("\n| | Calm | Storm | |\n|---|--:|--:|---|")
    rates = figures("goodput_steps_per_second")
    row("Steps a second that count", *rates, f"goodput {rates[1] / rates[0]:.1%}")
    row("Whole run, s", calm.seconds, storm.seconds, f"ratio {calm.seconds / storm.seconds:.1%}")
    row("Longest wait between two steps, s", *figures("longest_stall_seconds"))
    row("Final gathering, s", *figures("gathering_seconds"))
    spares = settings.spare_machines / (settings.machines + settings.spare_machines)
    print(f"\nSpare machines were {spares:.1%} of all. The seed was {settings.seed}.")
    print(f"{struck} machines were struck, and {storm.lost_machines} were lost.")
    is_right: bool = calm.summary["answer"] == storm.summary["answer"]
    print("The answers are", "the same." if is_right else "DIFFERENT.")
    return is_right and storm.lost_machines <= struck


def main() -> int:
    settings = parse_arguments()
    settings.build = settings.build.resolve()
    settings.results.mkdir(parents=True, exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix="storm-", dir=settings.results.resolve()))
    print(f"Logs, events and timelines are in {folder}", flush=True)
    calm = Job(settings, folder / "calm", saves=False).outcome()
    job = Job(settings, folder / "storm", saves=True)
    storm = Storm(settings, job)
    storm.blow()
    return 0 if compare(settings, calm, job.outcome(), len(storm.struck)) else 1


if __name__ == "__main__":
    sys.exit(main())
