"""Runs `tidelock ensemble` on one folder, and looks into that."""

import os
from pathlib import Path

import pytest

from harness.process import eventually


class Ensemble:
    def __init__(self, mpi, home):
        self.mpi = mpi
        self.home = home
        self.state = home / "state"
        self.hold = home / "hold"  # the model runs for as long as this exists
        self.own_jobs = {"TIDELOCK_RUN_DIR": str(home / "jobs")}
        self.model = mpi.program("members/model")

    def start(self, options, *more, command=None, prefix=(), env=None):
        words = ["--state", "state", *options.split(), *more, "--", *(command or [self.model])]
        tool = self.mpi.build / "bin/tidelock"
        env = {"HOLD": str(self.hold), **self.own_jobs, **(env or {})}
        return self.mpi.spawn(*prefix, tool, "ensemble", *words, cwd=self.home, env=env)

    def run(self, options, *more, status=0, **settings):
        return self.end(self.start(options, *more, **settings), status)

    def tool(self, *words):
        """Runs another `tidelock` command, which sees no other test's job."""
        tool = self.mpi.build / "bin/tidelock"
        return self.mpi.spawn(tool, *words, env=self.own_jobs).wait().stdout

    @staticmethod
    def end(process, status):
        result = process.wait(check=False)
        assert result.returncode == status, str(result)
        return result

    def await_running(self, *attempts):
        """Returns the first rank's process for each attempt, such as "0/1"."""
        for attempt in attempts:
            output = self.state / attempt / "stdout"
            eventually(lambda path=output: path.exists() and "running" in path.read_text())
        return [int((self.state / attempt / "pid.0").read_text()) for attempt in attempts]

    def attempts(self):
        """How many each member has had."""
        members = (path for path in self.state.iterdir() if not path.name.startswith("."))
        return {path.name: len(list(path.glob("[0-9]*"))) for path in members}

    def done(self):
        """The attempt that each done member links to."""
        links = self.state.glob("*/done")
        return {link.parent.name: int(Path(os.readlink(link)).name) for link in links}


@pytest.fixture
def ensemble(mpi, tmp_path):
    return Ensemble(mpi, tmp_path)
