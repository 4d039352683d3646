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

from storm_plan import Strike, away_at

# A slow machine is stopped for this long, again and again.
SLOW_PAUSE_SECONDS = 0.95


class Job:
    def __init__(self, settings: argparse.Namespace, folder: Path, saves: bool) -> None:
        self.settings, self.folder = settings, folder
        self.part = folder / "hosts" / (settings.self or "all")
        self.part.mkdir(parents=True)
        self.env = {**os.environ, "TIDELOCK_RUN_DIR": str(self.part / "jobs")}
        self.struck: list[str] = []
        self.slowed: list[str] = []
        count = settings.machines + settings.spare_machines
        words = ["-n", settings.machines * settings.slots]
        if settings.hosts:
            words += ["--hosts", ",".join(f"{name}:{settings.slots}" for name in settings.hosts)]
        else:
            words += ["--machines", count]
        words += ["--spare-machines", settings.spare_machines]
        words += ["--expel-after", settings.expel_after, "--timeout", settings.time_limit]
        words += ["--checkpoint-dir", folder / "saves"] if saves and settings.disk else []
        words += [settings.build / "tests/mending/ensemble", *shlex.split(settings.model)]
        words += ["--output", folder, "--check", 0, "--tick", settings.tick]
        words += ["--checkpoint-every", settings.save_every] if saves else []
        self.started = time.time()
        self.launch(words)

    def launch(self, words: list[object]) -> None:
        command = [self.settings.build / "bin/mpiexec", "--events", self.part / "events"]
        if self.settings.self:
            command += ["--self", self.settings.self, "--key-file", self.settings.key_file]
        with (self.part / "log").open("a") as log:
            self.process = subprocess.Popen(
                [str(word) for word in command + words],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self.env,
            )

    def run_through(self, strikes: list[Strike]) -> None:
        """Until the job ends."""
        hosts = {strike.host for strike in strikes}
        if self.settings.self:
            hosts = {self.settings.hosts.index(self.settings.self)}
        threads = [threading.Thread(target=self.strike, args=(host, strikes)) for host in hosts]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        record = {"status": self.process.wait(), "start": self.started, "end": time.time()}
        faults = {"struck": self.struck, "slowed": self.slowed}
        (self.part / "record.json").write_text(json.dumps({**record, **faults}))

    def strike(self, host: int, strikes: list[Strike]) -> None:
        name = (
            self.settings.hosts[host] if self.settings.hosts else f"{socket.gethostname()}-m{host}"
        )
        for strike in (each for each in strikes if each.host == host):
            if not self.runs_until(strike.at):
                return
            if strike.kind == "slow":
                return self.hold_back(name)
            # A silent machine wakes after its expulsion, and then ends, which frees its host.
            silence = ["--for", str(self.settings.expel_after + 10)] * (strike.kind == "silence")
            if not self.order("fault", strike.kind, *silence, "--machine", name):
                return
            self.struck.append(name)
            name = self.bring_back(name, strike, away_at(strikes, strike.back_at))

    def bring_back(self, name: str, strike: Strike, away: set[int]) -> str:
        """Returns the name of the machine that takes its place."""
        if self.settings.self:
            self.process.wait()
            time.sleep(max(self.started + strike.back_at - time.time(), 0))
            members = [each for host, each in enumerate(self.settings.hosts) if host not in away]
            self.launch(["--join", random.choice(members), "-ppn", self.settings.slots])
        elif self.runs_until(strike.back_at):
            if not self.settings.hosts:
                return "".join(self.order("add").split()[1:2])
            self.order("add", f"{name}:{self.settings.slots}")
        return name

    def hold_back(self, name: str) -> None:
        self.slowed.append(name)
        self.say(f"{name} turns slow")
        pause = ["fault", "pause", "--machine", name, "--for", str(SLOW_PAUSE_SECONDS)]
        while self.process.poll() is None:
            self.tool(*pause, "--host", name)  # so that no other machine has to answer
            time.sleep(SLOW_PAUSE_SECONDS / 5)  # the next order then waits for the machine to wake

    def runs_until(self, seconds: float) -> bool:
        """Waits until the job has run for so long. False if it ends first."""
        try:
            self.process.wait(max(self.started + seconds - time.time(), 0))
        except subprocess.TimeoutExpired:
            return True
        return False

    def tool(self, *words: str) -> str:
        """What the command printed, which is nothing if it failed."""
        command = [str(self.settings.build / "bin/tidelock"), *words]
        return subprocess.run(command, env=self.env, stdout=subprocess.PIPE, text=True).stdout

    def order(self, *words: str) -> str:
        answer = self.tool(*words).strip()
        self.say(answer or f"failed: {' '.join(words)}")
        return answer

    def say(self, text: str) -> None:
        print(f"{time.time() - self.started:7.1f} s  {text}", flush=True)
