"""Runs MPI programs under the mpiexec of one build folder."""

import os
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
        self._processes = []

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self._processes:
            process.kill()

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
        self._processes.append(Process(command, **settings))
        return self._processes[-1]

    def start(self, program, *arguments, ranks=2, machines=None, options=(), prefix=(), **settings):
        """Starts a job. `options` go to mpiexec, and `prefix` stands before it."""
        layout = ["-n", ranks] + (["--machines", machines] if machines else [])
        return self.spawn(
            *prefix, self.mpiexec, *layout, *options, self.program(program), *arguments, **settings
        )

    def run(self, program, *arguments, timeout=60, check=True, **settings):
        """Runs a job to its end. With `check`, its status must be 0."""
        return self.start(program, *arguments, **settings).wait(timeout, check)
