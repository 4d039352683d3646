"""The job that age.py strikes, as its events show it."""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PATIENCE_SECONDS = 120
UNFINISHED_STATUS = 75
TROUBLES = "checkpoint_lost", "checkpoint_put_off", "checkpoint_unwritten", "checkpoint_folder"


@dataclass
class Attempt:
    number: int
    first_rank: int
    hosts: list[str]
    has_saved: bool = False


def command_of(options: argparse.Namespace, *extra: object) -> list[str]:
    words = [options.build / "bin/mpiexec", "-n", options.teams * options.size, *extra]
    words += ["--team-size", options.size, "--team-span", options.machines]
    words += ["--machines", options.machines + 1, "--spare-machines", 1]
    words += [options.build / "examples/ensemble/ensemble", *options.model]
    return list(map(str, words))


class Job:
    process: subprocess.Popen[bytes]

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        self.team_count: int = options.teams
        self.span: int = options.machines
        self.environment = os.environ | {"TIDELOCK_RUN_DIR": str(folder / "run")}
        self.events = (folder / "events").open("a+")
        self.unread = ""
        self.attempts = 0
        self.names: set[str] = set()  # that have been saved
        self.troubles: Counter[str] = Counter()
        self.times: dict[str, list[float]] = {"restart": [], "join": [], "first_save": []}

    def start(self) -> float:
        """Returns the seconds until every team has saved."""
        began = time.monotonic()
        self.teams: dict[int, Attempt] = {}
        # Those in the job, oldest first. The first of all is never lost.
        self.machines = [f"{os.uname().nodename}-m{i}" for i in range(self.span + 1)]
        self.silenced: set[str] = set()
        words = ["--checkpoint-dir", self.folder / "saves", "--events", self.folder / "events"]
        words += ["--checkpoint-every", 2 * self.options.sleep / 1000]
        with (self.folder / "log").open("a") as log:
            self.process = subprocess.Popen(
                [*command_of(self.options, *words), "--sleep", str(self.options.sleep)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.environment,
            )
        self.wait_until(lambda: len(self.teams) == self.team_count)
        self.await_saves([])
        return time.monotonic() - began

    def stop(self) -> float:
        began = time.monotonic()
        self.process.terminate()
        if (status := self.process.wait(PATIENCE_SECONDS)) != UNFINISHED_STATUS:
            raise SystemExit(f"the stopped job has the status {status}")
        self.read_events()
        return time.monotonic() - began

    def replace_machine(self) -> None:
        began = time.monotonic()
        added = self.tool("add").split()[1]
        self.times["join"].append(time.monotonic() - began)
        self.wait_until(lambda: added in self.machines)
        victim = self.machines[1]
        struck = self.attempts_on(victim)
        self.tool("fault", "kill", "--machine", victim)
        self.wait_until(lambda: victim not in self.machines)
        self.await_saves(struck)

    def silence_machine(self, seconds: float) -> bool:
        """Whether it was expelled. A host that is expelled twice would be long in coming back."""
        self.wait_until(lambda: len(self.machines) >= self.span)
        fresh = [each for each in self.machines[1:] if each not in self.silenced]
        victim = max(fresh or self.machines[1:], key=lambda each: len(self.attempts_on(each)))
        struck = self.attempts_on(victim)
        self.tool("fault", "silence", "--machine", victim, "--for", str(seconds))
        over_at = time.monotonic() + seconds + 2
        self.wait_until(lambda: victim not in self.machines or time.monotonic() > over_at)
        if victim in self.machines:
            return False
        self.silenced.add(victim)
        self.await_saves(struck)
        return True

    def kill_teams(self) -> None:
        struck = list(self.teams.values())
        for attempt in struck:
            self.tool("fault", "kill", "--rank", str(attempt.first_rank))
        self.await_saves(struck)

    def attempts_on(self, host: str) -> list[Attempt]:
        return [each for each in self.teams.values() if host in each.hosts]

    def await_saves(self, struck: list[Attempt]) -> None:
        self.wait_until(
            lambda: all(each.has_saved and each not in struck for each in self.teams.values())
        )

    def tool(self, *words: str) -> str:
        command = [str(self.options.build / "bin/tidelock"), *words]
        return subprocess.check_output(command, text=True, env=self.environment)

    def follow(self, seconds: float) -> None:
        until = time.monotonic() + seconds
        self.wait_until(lambda: time.monotonic() > until)

    def wait_until(self, holds: Callable[[], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS + self.options.rest
        while not holds():
            if self.process.poll() is not None:
                raise SystemExit(f"the job has ended with {self.process.returncode}")
            if time.monotonic() > deadline:
                raise SystemExit(f"the job hangs: {self.machines} {self.teams}")
            time.sleep(0.01)
            self.read_events()

    def read_events(self) -> None:
        *lines, self.unread = (self.unread + self.events.read()).split("\n")
        for line in lines:
            self.note(json.loads(line))

    def note(self, event: dict[str, Any]) -> None:
        kind = event["event"]
        if kind in TROUBLES:
            self.troubles[kind] += 1
        if kind == "team_started":
            last = self.teams.get(event["team"])
            if last is None or last.number < event["attempt"]:
                self.attempts += 1
                attempt = Attempt(event["attempt"], event["first_rank"], event["hosts"])
                self.teams[event["team"]] = attempt
        elif kind == "save":
            for attempt in self.teams.values():
                attempt.has_saved |= 0 <= event["rank"] - attempt.first_rank < self.options.size
            if event["name"] not in self.names:
                self.names.add(event["name"])
                self.times["first_save"].append(event["seconds"])
        elif kind == "restarted":
            self.times["restart"].append(event["seconds"] - event.get("silent_for", 0))
        elif kind == "machine_joined":
            self.machines.append(event["host"])
        elif kind in ("machine_crashed", "machine_expelled") and event["host"] in self.machines:
            self.machines.remove(event["host"])
