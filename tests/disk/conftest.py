"""Jobs of the program `saver` that share one checkpoint folder."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import tempfile
from pathlib import Path

import pytest

from harness.faults import Job
from harness.process import eventually
from launch.conftest import run_dir  # noqa: F401


KINDS = ["checkpoint", "state", "window", "queue"]


def for_kinds(*kinds):
    """Runs a test with names of each of these kinds, or else of all."""
    return pytest.mark.parametrize("folder", kinds or KINDS, indirect=True)


def results(output):
    """What each command gave, in order."""
    return re.findall(r" -> (.+)$", output, re.MULTILINE)


class Session(Job):
    """A job that takes its commands one at a time."""

    def __init__(self, launcher, pipe, *words, **settings):
        os.mkfifo(pipe)
        self._pipe = open(pipe, "r+b", buffering=0)
        self._asked = 0
        self.kind = words[0].removeprefix("kind=")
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
    def __init__(self, launcher, path, kind="checkpoint"):
        self.launcher = launcher
        self.path = path
        self.kind = kind
        self.is_mirrored = kind in ("window", "queue")
        self.data = f"{kind}-*" if self.is_mirrored else "pack-*"
        self.queues = ["a", "b"]  # that are made before the first job
        self._pipes = (path.with_name(f"pipe{number}") for number in itertools.count())

    def settings(self, options=(), **settings):
        options = ["--checkpoint-dir", self.path, *options]
        return {"ranks": 4, "machines": 2, "options": options, **settings}

    def words(self, *words):
        if self.kind == "queue" and (queues := self.queues):
            self.queues = []
            self.start(*(f"make:{name}" for name in queues), ranks=1, machines=1).wait(check=False)
        return [f"kind={self.kind}", *words]

    def start(self, *words, **settings):
        return self.launcher.start("disk/saver", *self.words(*words), **self.settings(**settings))

    def run(self, *words, **settings):
        """Runs a job, which must succeed, and returns what its commands gave."""
        return results(self.start(*words, **settings).wait().stdout)

    def session(self, *words, **settings):
        return Session(
            self.launcher, next(self._pipes), *self.words(*words), **self.settings(**settings)
        )

    def show(self, *options):
        tool = self.launcher.build / "bin/tidelock"
        return self.launcher.spawn(tool, "checkpoints", self.path, *options).wait(check=False)

    def steps(self):
        """Of the checkpoints that are whole, by name."""
        if self.is_mirrored:
            return eventually(self._steps_in_a_copy)[0]
        listed = json.loads(self.show("--json").stdout)["checkpoints"]
        return {each["name"]: each["step"] for each in listed if each["whole"]}

    def _steps_in_a_copy(self):
        """No tool shows what an image holds. Gives nothing if a job has replaced one meanwhile."""
        with tempfile.TemporaryDirectory() as place:
            copy = Folder(self.launcher, Path(place), self.kind)
            copy.queues = []
            for pattern in (self.data, "catalog-*", self.data):
                for path in self.path.glob(pattern):
                    with contextlib.suppress(FileNotFoundError):
                        shutil.copy(path, place)
            if (shown := copy.show("--json")).returncode != 0:
                return None
            names = [each["name"] for each in json.loads(shown.stdout).get("windows", [])]
            restores = (f"restore:{name}" for name in names)
            steps = copy.run("bytes=0", *restores, ranks=1, machines=1)
        return [{name: int(step) for name, step in zip(names, steps) if step != "missing"}]

    def files(self):
        return {path.name: path.read_bytes() for path in self.path.iterdir() if path.is_file()}


@pytest.fixture
def folder(mpi, tmp_path, request):
    return Folder(mpi, tmp_path / "saves", getattr(request, "param", "checkpoint"))
