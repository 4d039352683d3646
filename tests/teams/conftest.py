"""Runs `obedient` in teams, gives it cues, and follows its attempts."""

import json
import re
import signal
from typing import NamedTuple

import pytest

from harness.faults import deliver
from harness.process import eventually


class Place(NamedTuple):
    pid: int
    group: int
    host: str

    @property
    def machine(self):
        """The number of a stand-in."""
        return int(self.host.rpartition("-m")[2])


class Teams:
    def __init__(self, mpi, home):
        self.mpi = mpi
        self.home = home
        self.program = mpi.program("teams/obedient")
        self.env = {"TIDELOCK_RUN_DIR": str(home / "jobs")}
        self.processes = []
        (home / "cues").mkdir()

    def start(self, options, *command, env=None, prefix=(), **settings):
        words = [*options.split(), "--events", "events", *(command or [self.program])]
        env = {**self.env, **(env or {})}
        job = self.mpi.spawn(*prefix, self.mpi.mpiexec, *words, cwd=self.home, env=env, **settings)
        job.events = self.home / "events"
        self.processes.append(job)
        return job

    def start_share(self, net, host, options, *command):
        share = f"--hostfile {net.hostfile} --self {net.addresses[host]} --key-file {net.key_file}"
        return self.start(f"{options} {share}", *command, prefix=net.prefix(host))

    @property
    def output(self):
        return "".join(process.output for process in self.processes)

    def tool(self, *words):
        return self.mpi.spawn(self.mpi.build / "bin/tidelock", *words, env=self.env).wait().stdout

    def cue(self, text, team=None, attempt=1):
        (self.home / "cue").write_text(text)
        (self.home / "cue").rename(
            self.home / "cues" / ("all" if team is None else f"{team}.{attempt}")
        )

    def await_output(self, probe):
        def result():
            running = any(process.running() for process in self.processes)
            found = probe(self.output)
            assert found or running, f"the job has ended: {self.output}"
            return found

        return eventually(result, story=lambda: self.output)

    def places(self, team, attempt=1):
        """By rank, once all have begun."""
        line = r"rank (\d+) of (\d+) in \d+ is process (\d+) in group (\d+) on (\S+)\n"

        def complete(output):
            found = sorted(
                re.findall(rf"team {team} attempt {attempt} {line}", output),
                key=lambda each: int(each[0]),
            )
            return found and len(found) == int(found[0][1]) and found

        return [
            Place(int(pid), int(group), host)
            for _, _, pid, group, host in self.await_output(complete)
        ]

    def machines(self, team, attempt=1):
        return [place.machine for place in self.places(team, attempt)]

    def restored_step(self, team, attempt):
        line = rf"team {team} attempt {attempt} rank 0 restored step (-?\d+)\n"
        return int(self.await_output(lambda output: re.search(line, output))[1])

    def order(self, text, team, attempt=1):
        """Gives a cue, and waits until rank 0 has obeyed it."""
        self.cue(text, team, attempt)
        self.await_output(
            lambda output: f"team {team} attempt {attempt} rank 0 obeyed {text}\n" in output
        )

    def kill(self, team, attempt=1, rank=-1):
        assert not deliver(signal.SIGKILL, [self.places(team, attempt)[rank].pid])

    def signal_machine(self, place, number):
        assert not deliver(number, [-place.group], [place.pid])

    def crash(self, place):
        self.signal_machine(place, signal.SIGKILL)

    def events(self, kind):
        path = self.home / "events"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [record for record in map(json.loads, lines) if record["event"] == kind]

    def await_event(self, kind, **fields):
        def matches(_):
            return [each for each in self.events(kind) if fields.items() <= each.items()]

        return self.await_output(matches)[0]

    def attempts(self):
        """How many of each team's have begun."""
        begun = re.findall(r"team (\d+) attempt (\d+) rank \d+ of", self.output)
        return dict(sorted((int(team), int(attempt)) for team, attempt in begun))

    def end(self, status):
        result = self.processes[0].wait(check=False)
        assert result.returncode == status, str(result)
        return result

    def finish(self):
        self.cue("finish")
        return self.end(0)


@pytest.fixture
def teams(mpi, tmp_path):
    return Teams(mpi, tmp_path)
