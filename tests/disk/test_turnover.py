"""Saves, syncs and restores go on without a pause while every machine is replaced."""

import os
import random
import re

import pytest

from harness.process import eventually
from launch.support import Tool

TURNS = int(os.environ.get("TIDELOCK_TEST_TURNS", 4))
SEED = int(os.environ.get("TIDELOCK_TEST_SEED", 0))
FAULTS = ["kill", "drain", "silence", "kill", "drain and kill", "drain and undo", "pause"]


def last_steps(output, verb):
    return {name: int(step) for name, step in re.findall(rf"^{verb} (\w+) (\d+)$", output, re.M)}


class Turnover:
    def __init__(self, job, tool):
        self.job = job
        self.tool = tool

    def until(self, probe):
        def holds():
            assert self.job.running(), self.story()
            return probe()

        eventually(holds, story=self.story)

    def story(self):
        return re.sub(r"^(saved|synced|restored) .*\n", "", self.job.output, flags=re.M)

    def status(self):
        return self.tool.json("status", "--interval", 0)

    def await_saves_with_two_copies(self):
        before = self.job.output.count("saved")
        self.until(lambda: self.job.output.count("saved") > before + 1)
        self.until(lambda: [each["copies"] for each in self.status()["checkpoints"]] == [2] * 6)

    def remove(self, machine, fault):
        if fault.startswith("drain"):
            self.tool("drain", machine)
        if fault == "pause":
            self.tool("fault", "pause", "--machine", machine, "--for", 4)
            self.await_saves_with_two_copies()
        # A drained machine may have left by now.
        if fault == "drain and undo":
            self.tool("drain", "--undo", machine, check=False)
            self.await_saves_with_two_copies()
        if fault != "drain":
            kind = "silence" if fault == "silence" else "kill"
            self.tool("fault", kind, "--machine", machine, check="drain" not in fault)
        gone = ("crashed", "expelled", "retired")
        self.until(lambda: self.status()["machines"][machine]["state"] in gone)


@pytest.mark.parametrize("on_disk", [0, 1], ids=["memory", "disk"])
def test_no_restore_goes_back_while_every_machine_is_replaced(mpi, folder, tmp_path, on_disk):
    stop = tmp_path / "stop"
    options = ["--spare-machines", 1, "--expel-after", 5]
    options += ["--checkpoint-dir", folder.path] if on_disk else []
    words = ["disk/turnover", f"stop={stop}", f"sync={on_disk}"]
    job = mpi.start(*words, ranks=6, machines=4, options=options)
    turnover = Turnover(job, tool := Tool(mpi))
    machines = random.Random(SEED).sample(range(4), 4)
    turnover.await_saves_with_two_copies()
    tool("fault", "kill", "--rank", SEED % 6)
    for turn in range(TURNS):
        tool("add")
        machines.append(4 + turn)
        turnover.remove(machines.pop(0), FAULTS[(SEED + turn) % len(FAULTS)])
        turnover.await_saves_with_two_copies()
    stop.touch()
    # Only a restore shows whether a save that met a fault has taken effect.
    saved = last_steps(job.wait().stdout, "(?:saved|restored)")
    if on_disk:
        later = mpi.start(*words, "later=1", **folder.settings(ranks=6))
        assert last_steps(later.wait().stdout, "restored") == saved == folder.steps()
