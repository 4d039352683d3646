"""Runs MPI programs under the mpiexec of one build folder."""

import os
import tempfile
from itertools import pairwise
from pathlib import Path

from harness.process import Process

ROOT = Path(__file__).resolve().parents[2]


def default_build():
    return Path(os.environ.get("TIDELOCK_BUILD", ROOT / "build")).resolve()


class Launcher:
    """A context manager that ends whatever it started."""

    def __init__(self, build=None):
        self.build = Path(build).resolve() if build else default_build()
        self.mpiexec = self.build / "bin/mpiexec"
        self.processes = []

    def __enter__(self):
        self._folder = tempfile.TemporaryDirectory(prefix="tidelock-events-")
        os.chmod(self._folder.name, 0o777)  # some jobs run as another user
        return self

    def __exit__(self, failure, *_):
        unchecked = [process for process in self.processes if not (failure or process.is_checked)]
        try:
            for process in unchecked:  # before the killing, which could upset them
                process.check_for_defects()
        finally:
            for process in self.processes:
                process.kill()
            self._folder.cleanup()

    @property
    def sanitizers(self):
        """The build's TIDELOCK_SANITIZE, usually empty."""
        cache = (self.build / "CMakeCache.txt").read_text()
        return cache.partition("TIDELOCK_SANITIZE:STRING=")[2].partition("\n")[0]

    def program(self, name):
        """The path of a test program, given as "area/name". An absolute path stays as it is."""
        return self.build / "tests" / name

    def spawn(self, *command, **settings):
        """Starts any command. The settings are those of Process."""
        self.processes.append(Process(command, **settings))
        return self.processes[-1]

    def start(self, program, *arguments, ranks=2, machines=None, options=(), prefix=(), **settings):
        """Starts a job. `options` go to mpiexec, and `prefix` stands before it."""
        layout = ["-n", ranks] + (["--machines", machines] if machines else [])
        events = Path(self._folder.name) / str(len(self.processes))
        options = [*layout, "--events", events, *options]  # a later --events wins
        command = [*prefix, self.mpiexec, *options, self.program(program), *arguments]
        job = self.spawn(*command, **settings)
        job.events = Path(settings.get("cwd") or ".", dict(pairwise(options))["--events"])
        return job

    def run(self, program, *arguments, timeout=60, check=True, **settings):
        """Runs a job to its end. With `check`, its status must be 0."""
        return self.start(program, *arguments, **settings).wait(timeout, check)
