"""With a checkpoint folder, a later job of the example finishes what an earlier one began."""

import json
import shutil
import signal

import pytest

from harness.launcher import ROOT
from harness.process import send_signal

FOLDER = "--checkpoint-dir saves"
TWO_TEAMS = f"-n 8 --machines 4 --team-size 4 {FOLDER}"
SAMPLES_ANSWER = "197853409a1c3a34"


def steps_on_disk(example):
    listing = json.loads(example.tool("checkpoints --json saves"))["checkpoints"]
    return {int(c["name"].split("/")[1]): c["step"] for c in listing if "/" in c["name"]}


def stop_in_mid_member(example, ranks, step, members):
    """The rest of a member would sleep for over a minute."""
    options = f"{TWO_TEAMS} --checkpoint-every 0"
    job = example.start_held(options, f"--members {members} --sleep 300", ranks, f"step:{step}")
    send_signal([job.pid], signal.SIGTERM)
    example.release()
    result = job.wait(check=False)
    assert result.returncode == 75, str(result)
    return steps_on_disk(example)


def open_sample(example, version):
    """Each is from the program of its day. Never make one again: add another."""
    shutil.copytree(ROOT / f"tests/ensemble/sample-{version}", example.home / "saves")
    example.model = "--tile 8 --layers 1,3 --steps 300 --seed 7"


@pytest.mark.parametrize(
    "later, resumes",
    [("-n 4 --team-size 4", True), ("-n 8 --machines 2", True), ("-n 2 --team-size 2", False)],
)
def test_a_stopped_run_goes_on(example, later, resumes):
    """A group of another size starts the member again."""
    example.model = "--tile 8 --layers 1,3 --steps 300 --group 4 --noise"
    saved = stop_in_mid_member(example, [0, 4], 3, 3)
    assert saved.keys() == {0, 1} and min(saved.values()) >= 2
    summary = example.finish(example.start(f"{later} {FOLDER}", "--members 3"), 3)
    assert summary["resumed"] == (saved if resumes else {})
    assert steps_on_disk(example) == {}


def test_finished_members_are_kept_and_more_may_be_added(example):
    for members, computed in (2, 2), (2, 0), (3, 1):
        summary = example.finish(example.start(TWO_TEAMS, f"--members {members}"), members)
        assert summary["members_computed"] == computed


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("options", [TWO_TEAMS, f"-n 4 {FOLDER}"])
def test_a_stopped_run_of_an_old_version_goes_on(example, version, options):
    open_sample(example, version)
    summary = example.finish(example.start(options, "--members 5"), 5)
    assert summary["answer"] == SAMPLES_ANSWER and summary["members_computed"] == 3
    assert summary["resumed"] == {2: 206, 3: 206}


def test_a_stopped_run_of_version_4_goes_on(example):
    open_sample(example, 4)
    saved = steps_on_disk(example)
    summary = example.finish(example.start(TWO_TEAMS, "--members 5"), 5)
    assert summary["answer"] == SAMPLES_ANSWER and summary["members_computed"] == 3
    assert summary["resumed"] == saved and saved.keys() == {2, 3}


def test_a_newer_save_wins_over_one_of_an_old_version(example):
    open_sample(example, 2)
    saved = stop_in_mid_member(example, [0, 4], 3, 5)
    assert saved.keys() == {2, 3} and min(saved.values()) >= 208
    summary = example.finish(example.start(TWO_TEAMS, "--members 5"), 5)
    assert summary["answer"] == SAMPLES_ANSWER and summary["resumed"] == saved


@pytest.mark.parametrize(
    "arguments, complaint",
    [
        ("--seed 2", "holds a run with --seed 1 "),
        ("--noise", "--layers 1,3 --noise. Nothing"),
        ("--seconds 5", "cannot keep a run with --seconds"),
    ],
)
def test_a_folder_of_another_run_is_refused_and_left_alone(example, arguments, complaint):
    def contents():
        return {
            path: path.read_bytes() for path in example.home.glob("saves/**/*") if path.is_file()
        }

    example.start(TWO_TEAMS, "--members 1").wait()
    before = contents()
    refused = example.start(TWO_TEAMS, f"--members 1 {arguments}").wait(check=False)
    assert refused.returncode == 2 and complaint in refused.stderr, str(refused)
    assert contents() == before
