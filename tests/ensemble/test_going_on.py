"""With a checkpoint folder, a later job finishes what an earlier one began."""

import json
import os
import random
import re
import shutil
import signal
import time
from pathlib import Path

import pytest

from ensemble.runs import Runs, hold
from harness.process import send_signal

pytestmark = pytest.mark.cores(8)

STEPS = 3000
MODEL = ["--tile", 8, "--layers", "1,3", "--steps", STEPS]
SAMPLES_ANSWER = "197853409a1c3a34"


@pytest.fixture
def runs(mpi, tmp_path):
    return Runs(mpi, tmp_path, MODEL)


def start(runs, *arguments, members=4, ranks=8, machines=4, **more):
    options = ["--checkpoint-dir", runs.folder / "saves"]
    layout = {"ranks": ranks, "machines": machines, "options": options}
    return runs.start("--members", members, *arguments, **layout, **more)


def steps_on_disk(runs):
    listing = json.loads(runs.tool("checkpoints", "--json", runs.folder / "saves").stdout)
    return {c["name"]: c["step"] for c in listing["checkpoints"] if c["name"] != "ensemble"}


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("ranks, machines", [(8, 4), (4, 1)])
def test_a_stopped_run_goes_on_from_its_last_step(runs, ranks, machines):
    """SIGTERM resumes the ranks that are held."""
    job = start(runs, faults=hold("0-1"))
    job.wait_for("pause at rank 0")
    job.wait_for("pause at rank 1")
    send_signal([job.pid], signal.SIGTERM)
    stopped = job.wait(check=False)
    assert stopped.returncode == 128 + signal.SIGTERM, str(stopped)
    assert "0 of 4 members are done" in stopped.stdout and "same command" in stopped.stdout
    saved = steps_on_disk(runs)
    assert saved.keys() == {"member-0", "member-1"} and min(saved.values()) > 100

    summary = runs.finish(start(runs, ranks=ranks, machines=machines))
    assert summary["members"] == 4
    for member in 0, 1:
        step = saved[f"member-{member}"]
        assert f"member {member} resumes from its checkpoint at step {step}" in summary["events"]


def test_finished_members_are_kept_and_more_may_be_added(runs):
    assert runs.finish(start(runs, members=2))["members_computed"] == 2
    assert steps_on_disk(runs) == {"member-0": STEPS, "member-1": STEPS}
    summary = runs.finish(start(runs, members=3, ranks=2, machines=1))
    assert (summary["members"], summary["members_computed"]) == (3, 1)


def open_sample(mpi, folder, version):
    """Each is from the program of its day. Never make one again: add another."""
    shutil.copytree(Path(__file__).parent / f"sample-{version}", folder / "saves")
    return Runs(mpi, folder, ["--tile", 8, "--layers", "1,3", "--steps", 300, "--seed", 7])


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("ranks, machines", [(8, 4), (4, 1)])
def test_a_stopped_run_of_each_version_goes_on(mpi, tmp_path, version, ranks, machines):
    runs = open_sample(mpi, tmp_path, version)
    summary = runs.finish(start(runs, members=5, ranks=ranks, machines=machines))
    assert summary["answer"] == SAMPLES_ANSWER
    assert (summary["members"], summary["members_computed"]) == (5, 3)
    for member in 2, 3:
        assert f"member {member} resumes from its checkpoint at step 206" in summary["events"]


def test_a_folder_may_hold_members_of_two_versions(mpi, tmp_path):
    runs = open_sample(mpi, tmp_path, 2)
    crawl = [f"pause:0-3:step:{step}:0.01" for step in range(11, 50)]
    job = start(runs, members=5, ranks=4, machines=1, faults=["pause:0-3:step:10:600", *crawl])
    for rank in range(4):
        job.wait_for(f"pause at rank {rank}")
    send_signal([job.pid], signal.SIGTERM)
    job.wait(check=False)
    saved = steps_on_disk(runs)
    assert saved["member-3"] == 206 < saved["member-2"] < 300
    assert runs.finish(start(runs, members=5))["answer"] == SAMPLES_ANSWER


def test_a_folder_from_other_settings_is_refused_and_left_alone(runs):
    start(runs, members=1, ranks=1, machines=1).wait()
    before = contents(runs.folder / "saves")
    refused = start(runs, "--seed", 2).wait(check=False)
    assert refused.returncode == 2
    assert re.search("holds a run with --seed 1 .* this one has --seed 2", refused.stderr)
    assert contents(runs.folder / "saves") == before


def test_a_run_that_is_killed_again_and_again_never_goes_back(runs):
    """TIDELOCK_KILLS asks for a longer series."""
    kills = int(os.environ.get("TIDELOCK_KILLS", 3))
    arguments, members = ["--checkpoint-every", 200], 3 * kills
    saved = {}
    for _ in range(kills):
        # Pauses give the disk its time, and keep this job from finishing.
        faults = [f"pause:0-1:step:{random.randrange(200, STEPS + 500)}:0.6" for _ in range(2)]
        faults.append(f"pause:0-1:step:{STEPS + 500}:600")
        job = start(runs, *arguments, members=members, faults=faults)
        job.wait_for("fault: pause")
        time.sleep(random.uniform(0, 2.5))
        job.signal_all(signal.SIGSTOP)
        job.kill()
        before, saved = saved, steps_on_disk(runs)
        assert all(saved[name] >= step for name, step in before.items()), (before, saved, faults)
    summary = runs.finish(start(runs, *arguments, members=members))
    assert summary["members"] == members
    assert summary["members_computed"] == members - list(saved.values()).count(STEPS)
