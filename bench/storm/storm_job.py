"""One run of the ensemble: all of it, or with --self this host's part."""

import argparse
import json
import os
import random
import shlex
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from storm_plan import Strike, away_at

# A slow machine is stopped for this long, again and again.
SLOW_PAUSE_SECONDS = 0.95
JOIN_SECONDS = 90  # for which a lost host tries to come back
# With --self, a host may still be trying to join the last job, so each has a port of its own.
PORTS = {"bound": 7461, "gather": 7462, "calm": 7463, "storm": 7464, "calm-again": 7465}


def part_of(settings: argparse.Namespace, stage: str) -> Path:
    return Path(settings.results, stage, "hosts", settings.self or "all")


def job_words(settings: argparse.Namespace, stage: str) -> list[object]:
    """What follows `mpiexec`."""
    folder, is_storm = settings.results / stage, stage == "storm"
    words = ["-n", settings.machines * settings.slots]
    if settings.hosts:
        words += ["--hosts", ",".join(f"{name}:{settings.slots}" for name in settings.hosts)]
    else:
        words += ["--machines", settings.machines + settings.spare_machines]
    words += ["--spare-machines", settings.spare_machines, "--timeout", settings.time_limit]
    words += ["--start-timeout", late_by(settings), *shlex.split(settings.mpiexec)]
    words += ["--checkpoint-dir", folder / "saves"] if is_storm and settings.disk else []
    if settings.mending:
        words += [settings.build / "tests/mending/ensemble", "--group", settings.team_size]
        words += ["--checkpoint-every", settings.mending] if is_storm else []
    else:
        words += ["--team-size", settings.team_size]
        words += ["--team-span", settings.team_span] if settings.team_span else []
        words += [settings.build / "examples/ensemble/ensemble"]
    return [*words, *shlex.split(settings.model), "--output", folder, "--check", 0]


def late_by(settings: argparse.Namespace) -> float:
    """The seconds by which a host that was struck last may come late to the next job."""
    return float(settings.away + 180)


class Job:
    def __init__(self, settings: argparse.Namespace, stage: str) -> None:
        self.settings, self.stage, self.part = settings, stage, part_of(settings, stage)
        self.env = {**os.environ, "TIDELOCK_RUN_DIR": str(self.part / "jobs")}
        self.record: dict[str, Any] = {"struck": [], "slowed": [], "stopped": []}
        self.record_lock = threading.Lock()
        self.process: subprocess.Popen[bytes] | None = None

    def run(self, strikes: list[Strike]) -> None:
        """Until the job ends. After a loss of power, a host goes on from its record."""
        if self.part.exists():
            self.record = json.loads((self.part / "record.json").read_text())
        else:
            self.start()
        hosts = {strike.host for strike in strikes}
        if self.settings.self:
            hosts = {self.settings.hosts.index(self.settings.self)}
        threads = [threading.Thread(target=self.strike, args=(host, strikes)) for host in hosts]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.note(status=self.process.wait() if self.process else 0, end=time.time())

    def start(self) -> None:
        """Hosts may be launched far apart, so the strikes go by the start of the job itself."""
        self.part.mkdir(parents=True)
        self.record["launch"] = time.time()
        self.launch(job_words(self.settings, self.stage))
        events = self.part / "events"
        while self.runs() and not (events.exists() and '"job_started"' in events.read_text()):
            time.sleep(0.02)
        self.note(start=time.time())

    def note(self, **fields: object) -> None:
        with self.record_lock:
            self.record.update(fields)
            (self.part / "record.new").write_text(json.dumps(self.record))
            (self.part / "record.new").replace(self.part / "record.json")

    def launch(self, words: list[object]) -> None:
        command = [self.settings.build / "bin/mpiexec", "--events", self.part / "events"]
        if self.settings.self:
            command += ["--self", self.settings.self, "--key-file", self.settings.key_file]
            command += ["--port", PORTS[self.stage]]
        with (self.part / "log").open("a") as log:
            self.process = subprocess.Popen(
                [str(word) for word in command + words],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.env,
            )

    def strike(self, host: int, strikes: list[Strike]) -> None:
        hosts = self.settings.hosts
        name = hosts[host] if hosts else f"{socket.gethostname()}-m{host}"
        for strike in (each for each in strikes if each.host == host):
            if self.process is None and strike.loss < self.record["struck"][-1]["loss"]:
                continue  # before the loss of power
            if strike.kind == "slow":
                return self.hold_back(name, strike)
            if strike.kind == "stop":
                self.stop_rank(name, strike)
            elif self.process is None or (self.runs_until(strike.at) and self.hit(name, strike)):
                name = self.bring_back(name, strike, away_at(strikes, strike.back_at))

    def hit(self, name: str, strike: Strike) -> bool:
        struck = {"host": name, "loss": strike.loss, "kind": strike.kind, "time": time.time()}
        if strike.loss in self.settings.by_hand:
            struck["kind"] = "by hand"
        else:
            lasts = ["--for", str(self.settings.away)] * (strike.kind == "silence")
            # Asking others first could take seconds, if they are away.
            direct = [] if self.settings.self else ["--host", name]
            if not self.order("fault", strike.kind, *lasts, "--machine", name, *direct):
                return False
        self.record["struck"].append(struck)
        self.note()
        return True

    def bring_back(self, name: str, strike: Strike, away: set[int]) -> str:
        """Returns the name of the machine that takes its place."""
        is_by_hand = strike.loss in self.settings.by_hand
        if strike.kind == "silence" and not is_by_hand and not self.settings.mending:
            return name  # it wakes, and joins again by itself
        # A silent machine first has to wake and end.
        back_at = strike.back_at + (2 if strike.kind == "silence" and not is_by_hand else 0)
        if self.settings.self:
            if not self.runs_until(back_at):
                time.sleep(max(back_at - self.age(), 0))
                self.join([each for at, each in enumerate(self.settings.hosts) if at not in away])
        elif self.runs_until(back_at):
            if not self.settings.hosts:
                return "".join(self.order("add").split()[1:2])
            self.order("add", f"{name}:{self.settings.slots}")
        return name

    def join(self, members: list[str]) -> None:
        """A cut by hand may outlast --away. Closed ports mean that the job has ended."""
        log, give_up_at, refusals = self.part / "log", time.time() + JOIN_SECONDS, 0
        while time.time() < give_up_at and refusals < 3:
            start = log.stat().st_size
            self.launch(["--join", random.choice(members), "-ppn", self.settings.slots])
            runs = True
            while runs:
                time.sleep(0.2)
                runs, said = self.runs(), log.read_bytes()[start:].decode(errors="replace")
                if f"{self.settings.self} joined the job" in said:
                    return
            self.say(f"failed: {said.strip()}")
            refusals += "refused" in said or "has ended" in said

    def hold_back(self, name: str, strike: Strike) -> None:
        if self.runs_until(strike.at):
            self.record["slowed"].append(name)
            self.say(f"{name} turns slow")
        pause = ["fault", "pause", "--machine", name, "--for", str(SLOW_PAUSE_SECONDS)]
        while self.runs():
            self.tool(*pause, "--host", name)  # so that no other machine has to answer
            time.sleep(SLOW_PAUSE_SECONDS / 5)  # the next order then waits for the machine to wake

    def stop_rank(self, name: str, strike: Strike) -> None:
        if not self.runs_until(strike.at):
            return
        direct = [] if self.settings.self else ["--host", name]
        status = json.loads(self.tool("status", "--json", "--interval", "0", *direct) or "{}")
        own = [each for each in status.get("machines", []) if each["name"] == name]
        if not (ranks := [rank for each in own for rank in each.get("ranks", [])]):
            return self.say(f"failed: {name} has no rank to stop")
        stopped = {"host": name, "loss": -strike.loss, "kind": "stop", "time": time.time()}
        if self.order("fault", "pause", "--for", "0", "--rank", str(max(ranks)), *direct):
            self.record["stopped"].append(stopped)
            self.note()

    def age(self) -> float:
        return float(time.time() - self.record["start"])

    def runs(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def runs_until(self, seconds: float) -> bool:
        """Waits until the job has run for so long. False if this launcher ends first."""
        while self.runs() and (left := seconds - self.age()) > 0:
            time.sleep(min(left, 0.2))
        return self.runs()

    def tool(self, *words: str) -> str:
        """What the command printed, which is nothing if it failed."""
        command = [str(self.settings.build / "bin/tidelock"), *words]
        return subprocess.run(command, env=self.env, stdout=subprocess.PIPE, text=True).stdout

    def order(self, *words: str) -> str:
        answer = self.tool(*words).strip()
        self.say(answer or f"failed: {' '.join(words)}")
        return answer

    def say(self, text: str) -> None:
        print(f"{self.age():7.1f} s  {text}", flush=True)
