"""Teams die as they finish tasks, and leave checkpoints. Dropping those must spare all others."""

import json
import random
import time
from pathlib import Path
from types import SimpleNamespace

from churn import taker_rules, takers
from churn.sites import StandIns
from churn.verdict import Verdict, grouped
from harness.launcher import Launcher

SECONDS = 20  # of each job that is cut short


class Culling(takers.Storm):
    def look(self) -> None:
        start, folder = time.time(), self.job.folder.parent / "disk"
        listing = self.job.tool("checkpoints", folder, "--json", check=False).stdout
        saves = [e for e in json.loads(listing)["checkpoints"] if e["name"].startswith("tasks/")]
        self.job.note("folder", start, saves=[(int(e["name"][6:]), e["step"]) for e in saves])

    def blow(self) -> None:
        self.settle()
        deadline = time.time() + SECONDS
        while time.time() < deadline and self.share_taken() < 0.9:
            self.round += 1
            aim = self.random.choice(["done", "done", "begin_done", "begin_offer"])
            if record := self.await_record([aim], 2, lambda each: each.rank == 0):
                self.job.signal_process(record.pid, 9)
                self.note("kill", None, [record.host], seconds=0, victim=record.pid)
            if self.round % 15 == 0:
                self.strike_machines([self.random.choice(sorted(self.job.groups))], "crash")
                self.settle()
            self.look()


def run(launcher: Launcher, folder: Path, seed: int) -> None:
    chance = random.Random(seed)
    shape = takers.draw_shape(chance, alone=False, spans=True)
    takers.run_calmly(launcher, folder, chance, shape)
    options = ["--spare-machines", 2, "--checkpoint-every", 0, "--checkpoint-dir", folder / "disk"]
    for number, how in enumerate([*chance.sample(["sigterm", "kill"], 2), "finalize"], 1):
        job = StandIns(launcher, folder / str(number), chance)
        takers.launch(job, shape, options, ["pace=0.06", "disk=1"])
        storm = Culling(job, shape)
        if how == "finalize":
            (job.folder / "hurry").touch()
        else:
            storm.blow()
        takers.end(storm, how)
        storm.look()


def judge(records: list[SimpleNamespace]) -> Verdict:
    verdict, by = taker_rules.judge(records), grouped(records, "what")
    restores, dones = grouped(by["restore"], "task"), grouped(by["begin_done"], "job", "task")
    stayed = set()
    for look in by["folder"]:
        for task, step in look.saves:
            for each in restores[task]:
                is_done = any(done.end < each.end for done in dones[each.job, task])
                if each.start > look.end and not is_done:
                    promise = "an undone task keeps the save that was seen in the folder"
                    verdict.check("queues", promise, each.step >= step, each, step, look.end)
            if any(done.end < look.start - 2 for done in dones[look.job, task]):
                stayed.add((look.job, task))
    last = {each.job: dict(each.saves) for each in by["folder"] if each.job < 3}
    verdict.count("checkpoints that outlasted their tasks by 2 s", len(stayed))
    gone = sum(task not in last.get(job, [task]) for job, task in stayed)
    verdict.count("of those, dropped before the last task", gone)
    final = by["folder"][-1]
    verdict.check("queues", "a finished queue leaves no checkpoint", not final.saves, final)
    return verdict
