"""Runs examples/ensemble, and compares its answer with that of the design before teams."""

import json
import re
import signal

import pytest

from harness.process import eventually, send_signal, state

MODEL = "--tile 12 --layers 1,3 --steps 60"


class Example:
    def __init__(self, mpi, home):
        self.mpi, self.home = mpi, home
        self.program = mpi.build / "examples/ensemble/ensemble"
        self.env = {"TIDELOCK_RUN_DIR": str(home / "jobs")}
        self.model = MODEL

    def start(self, options, arguments="", *faults):
        scripts = [word for fault in faults for word in ("--fault", fault)]
        words = [*options.split(), "--events", "events", self.program]
        words += [*f"{self.model} {arguments} --output out".split(), *scripts]
        job = self.mpi.spawn(self.mpi.mpiexec, *words, cwd=self.home, env=self.env)
        job.events = self.home / "events"
        return job

    def start_held(self, options, arguments, ranks, place):
        """Each of `ranks` stops at `place` until `release`, so its team has a member."""
        job = self.start(options, arguments, *(f"pause:{rank}:{place}:600" for rank in ranks))
        for rank in ranks:
            job.wait_for(f"pause at rank {rank},")

        def all_stopped():
            self.held = [pid for pid in job.pids() if state(pid) == "T"]
            return len(self.held) == len(ranks)

        eventually(all_stopped)
        return job

    def release(self):
        send_signal(self.held, signal.SIGCONT)

    def tool(self, words):
        tool = self.mpi.build / "bin/tidelock"
        return self.mpi.spawn(tool, *words.split(), cwd=self.home, env=self.env).wait().stdout

    def events(self, kind):
        records = map(json.loads, (self.home / "events").read_text().split("\n")[:-1])
        return [record for record in records if record["event"] == kind]

    def await_event(self, kind):
        eventually(lambda: self.events(kind))

    def old_answer(self, members):
        words = [*self.model.split(), "--members", members, "--check", 0]
        result = self.mpi.run("mending/ensemble", *words, ranks=1, timeout=180)
        return re.search(r"Answer +(\w+)", result.stdout)[1]

    def finish(self, job, members=None, answer=None):
        """Returns the summary, with the output and the step at which each member last resumed."""
        result = job.wait(180)
        summary = json.loads((self.home / "out/summary.json").read_text())
        assert summary["right"] and members in (None, summary["members"]), str(result)
        assert summary["answer"] == (answer or self.old_answer(summary["members"])), str(result)
        resumed = re.findall(
            r"member (\d+) resumes from its checkpoint at step (\d+)", result.output
        )
        steps = {int(member): int(step) for member, step in resumed}
        return summary | {"output": result.output, "resumed": steps}


@pytest.fixture
def example(mpi, tmp_path):
    return Example(mpi, tmp_path)
