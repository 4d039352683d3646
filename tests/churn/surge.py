"""Runs the storm-surge example on teams through faults and a stop, and compares its answer."""

import contextlib
import random
import re
from pathlib import Path
from types import SimpleNamespace

from churn.keepers import Squall
from churn.sites import StandIns
from churn.takers import RANKS, draw_shape, end
from churn.verdict import Verdict, grouped
from harness.process import eventually


class Example(StandIns):
    def start(self, *command):
        self.process = self.launcher.spawn(*command, env=self.env)
        self.await_record(lambda each: each.what == "team_started", since=0)

    def ranks(self):
        found = []
        for pid in self.process.pids():
            with contextlib.suppress(OSError):
                found += [pid] * (Path(f"/proc/{pid}/comm").read_text() == "ensemble\n")
        return found


class Surge(Squall):
    """The example writes no record, so its saves' events show its progress."""

    FIRST_AIMS = ("save_event",)
    PROGRESS = "save_event"

    def is_ending(self):
        return not self.job.running() or any(e.cause == "done" for e in self.job.seen("team_ended"))

    def strike(self, record):
        host = self.random.choice(sorted(self.job.groups))
        super().strike(SimpleNamespace(host=host, pid=self.random.choice(self.job.ranks())))


def run(launcher, folder, seed):
    chance = random.Random(seed)
    shape = draw_shape(chance, alone=False, spans=True)
    model = [launcher.build / "examples/ensemble/ensemble", "--seed", seed, "--noise", "--tile", 16]
    model += ["--members", RANKS // shape.size * 8, "--steps", 200]
    for number, how in enumerate(["finalize", chance.choice(["sigterm", "kill"]), "finalize"]):
        job = Example(launcher, folder / str(number), chance)
        saving = ["--checkpoint-every", 0.5, "--checkpoint-dir", folder / "disk"]
        options = [*shape.options, "--spare-machines", 2, *saving * bool(number)]
        job.launch([*options, *model, "--sleep", 50 * bool(number)])
        storm = Surge(job, shape)
        storm.blow(rounds=[0, 5, 20][number])
        if how == "finalize":
            storm.settle()
            eventually(lambda: not job.running(), 200, job.story)
        end(storm, how)
        job.note("answer", answers=re.findall(r"Answer +(.*)", job.process.output))


def judge(records):
    verdict, by = Verdict(), grouped(records, "what")
    calm, *_, last = by["answer"]
    is_same = calm.answers and set(last.answers) == set(calm.answers)
    verdict.check("example", "the answer is the calm run's", is_same, calm, last)
    for each in by["end"]:
        verdict.check("example", "the status is right", each.due in (None, each.statuses), each)
    for fault in by["fault"]:
        verdict.count(f"the example's faults: {fault.kind}")
    return verdict
