"""Jobs of the program `saver` that share one checkpoint folder."""

import itertools
import json
import os
import re
import signal

import pytest

from harness.faults import Job
from harness.process import eventually
from launch.conftest import run_dir  # noqa: F401


def results(output):
    """What each command gave, in order."""
    return re.findall(r" -> (.+)$", output, re.MULTILINE)


class Session(Job):
    """A job that takes its commands one at a time."""

    def __init__(self, launcher, pipe, *words, **settings):
        os.mkfifo(pipe)
        self._pipe = open(pipe, "r+b", buffering=0)
        self._asked = 0
        super().__init__(launcher, "disk/saver", f"pipe={pipe}", *words, "input", **settings)

    def tell(self, command):
        self._asked += 1
        self._pipe.write(command.encode() + b"\n")

    def answer(self):
        first = self.processes[0]
        eventually(lambda: len(results(first.output)) >= self._asked, story=lambda: self.output)
        return results(first.output)[self._asked - 1]

    def ask(self, *commands):
        return [self.tell(command) or self.answer() for command in commands]

    def finish(self):
        self._pipe.close()
        return self.processes[0].wait(check=False)

    def kill(self):
        """No process sees another die first."""
        for process in self.processes:
            process.signal_all(signal.SIGSTOP)
        for process in self.processes:
            process.kill()
        self._pipe.close()


class Folder:
    def __init__(self, launcher, path):
        self.launcher = launcher
        self.path = path
        self._pipes = (path.with_name(f"pipe{number}") for number in itertools.count())

    def settings(self, options=(), **settings):
        options = ["--checkpoint-dir", self.path, *options]
        return {"ranks": 4, "machines": 2, "options": options, **settings}

    def start(self, *words, **settings):
        return self.launcher.start("disk/saver", *words, **self.settings(**settings))

    def run(self, *words, **settings):
        """Runs a job, which must succeed, and returns what its commands gave."""
        return results(self.start(*words, **settings).wait().stdout)

    def session(self, *words, **settings):
        return Session(self.launcher, next(self._pipes), *words, **self.settings(**settings))

    def show(self, *options):
        tool = self.launcher.build / "bin/tidelock"
        return self.launcher.spawn(tool, "checkpoints", self.path, *options).wait(check=False)

    def steps(self):
        """Of the checkpoints that are whole, by name."""
        listed = json.loads(self.show("--json").stdout)["checkpoints"]
        return {each["name"]: each["step"] for each in listed if each["whole"]}

    def files(self):
        return {path.name: path.read_bytes() for path in self.path.iterdir() if path.is_file()}


@pytest.fixture
def folder(mpi, tmp_path):
    return Folder(mpi, tmp_path / "saves")
