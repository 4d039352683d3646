"""`tidelock save`, and the saves that SIGTERM and the time limit bring about."""

import re
import signal

import pytest

from harness.known_issues import KNOWN_ISSUE, require
from harness.process import eventually, send_signal
from launch.support import Tool
from state.test_offers import events

TEAMS = ["--team-size", 2]


@pytest.fixture
def start(mpi, tmp_path, monkeypatch):
    """Returns a job whose four ranks run, and which would not save by itself."""
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))

    def start_job(*words, options=(), has_folder=True):
        folder = ["--checkpoint-dir", tmp_path / "saves"] if has_folder else []
        options = ["--checkpoint-every", 1000, *folder, *options]
        job = mpi.start("state/stopping", *words, ranks=4, machines=2, options=options)
        eventually(lambda: len(pids_of(job)) == 4, story=lambda: job.output)
        return job

    return start_job


def pids_of(job):
    return [int(pid) for pid in re.findall(r"runs in process (\d+)\n", job.output)]


def found_by(job):
    return {name: int(step) for name, step in re.findall(r"(\S+) found (\S+)\n", job.output)}


def terminate(job):
    send_signal([job.pid], signal.SIGTERM)
    return job.wait(check=False)


def test_the_command_has_every_team_save(mpi, start):
    job = start("queue=1", options=TEAMS, has_folder=False)
    assert Tool(mpi)("save").stdout == 'saved, or finished meanwhile: "storms/3", "storms/4"\n'
    names = eventually(lambda: len(saves := events(job, "save")) >= 2 and saves)
    assert {save["name"] for save in names} == {"storms/3", "storms/4"}
    assert terminate(job).returncode == 143  # without a folder


def test_the_command_names_a_program_that_makes_no_offer(mpi, start):
    start("hang=1")
    result = Tool(mpi)("save", "--wait", "0.5", check=False)
    assert result.returncode == 1 and 'no offer of "tide"' in result.stderr


def test_the_command_saves_every_name_of_a_rank(mpi, start):
    job = start("also=1000000", has_folder=False)
    assert Tool(mpi)("save").stdout == 'saved, or finished meanwhile: "surge", "tide"\n'
    eventually(lambda: {save["name"] for save in events(job, "save")} == {"surge", "tide"})


@pytest.mark.parametrize("also, names", [(1000000, {"surge", "tide"}), (1, {"tide"})])
def test_sigterm_saves_the_names_that_are_still_offered(start, also, names):
    job = start(f"also={also}", options=["--grace", 1000])
    result = terminate(job)
    assert result.returncode == 75 and "not written" not in result.stderr, str(result)
    assert {save["name"] for save in events(job, "save")} == names


@pytest.mark.parametrize("to_all", [False, True], ids=["mpiexec", "every process"])
def test_sigterm_saves_and_a_later_job_goes_on(start, to_all):
    job = start(f"handler={int(not to_all)}", options=["--grace", 1000])
    if to_all:
        job.signal_all(signal.SIGTERM)
    result = job.wait(check=False) if to_all else terminate(job)
    assert result.returncode == 75, str(result)
    assert "got SIGTERM" not in result.stdout and "not written" not in result.stderr
    assert found_by(start())["tide"] == events(job, "save")[-1]["step"] >= 9


def test_sigterm_saves_the_queue_and_the_tasks_of_teams(start):
    result = terminate(start("queue=1", options=[*TEAMS, "--grace", 1000]))
    assert result.returncode == 75 and "not written" not in result.stderr, str(result)
    found = found_by(start("queue=1", options=TEAMS))
    assert found.keys() == {"storms/3", "storms/4"} and min(found.values()) >= 9


def test_going_back_takes_tasks_back_and_leaves_the_queue(start):
    terminate(start("queue=1", options=[*TEAMS, "--grace", 1000]))
    found = found_by(start("queue=1", options=[*TEAMS, "--restore-before", 1]))
    assert found == {"storms/3": -1, "storms/4": -1}


def test_what_is_not_saved_within_the_grace_is_named(start):
    result = terminate(start("hang=1", options=["--grace", 1]))
    assert result.returncode == 75 and '"tide": not written to disk' in result.stderr


def test_the_script_of_a_rank_that_has_saved_does_not_go_on(mpi, tmp_path):
    script = f"{mpi.program('state/stopping')}; touch {tmp_path}/next"
    job = mpi.start("/bin/sh", "-c", script, options=["--checkpoint-dir", tmp_path / "saves"])
    eventually(lambda: len(pids_of(job)) == 2, story=lambda: job.output)
    assert terminate(job).returncode == 75 and not (tmp_path / "next").exists()


def test_sigterm_to_one_rank_still_kills_it(start):
    job = start()
    send_signal(pids_of(job)[:1], signal.SIGTERM)
    assert job.wait(check=False).returncode == 143


def test_the_time_limit_saves_beforehand(start):
    result = start(options=["--timeout", 16, "--grace", 8]).wait(check=False)
    assert result.returncode == 124 and 8 <= result.seconds < 16, str(result)
    assert found_by(start())["tide"] >= 9


def test_a_write_that_is_confirmed_during_a_stop_is_on_disk(mpi, tmp_path):
    options = ["--checkpoint-dir", tmp_path / "saves", "--grace", 1000]
    drawn = []
    for _ in range(2):
        job = mpi.start("state/stopping", "tickets=1", ranks=3, machines=3, options=options)
        eventually(lambda job=job: len(pids_of(job)) == 3, story=lambda job=job: job.output)
        result = terminate(job)
        assert result.returncode == 75 and "not written" not in result.stderr, str(result)
        drawn.append([int(ticket) for ticket in re.findall(r"ticket (\d+)\n", result.stdout)])
    assert max(drawn[0]) < min(drawn[1])


@pytest.mark.parametrize("options", [[], ["--team-size", 4]], ids=["one world", "a team"])
@pytest.mark.parametrize("handler, status", [(0, 0), (1, 75)], ids=["whole", "in doubt"])
def test_a_program_that_ends_within_the_grace_writes_its_results(
    start, points, tmp_path, options, handler, status
):
    stop = points.watch("stop_decided")
    job = start(f"finish={tmp_path}/cue", f"handler={handler}", options=[*options, "--grace", 1000])
    send_signal([job.pid], signal.SIGTERM)
    stop.wait()
    (tmp_path / "cue").touch()
    result = job.wait(check=False)
    assert result.returncode == status and result.stdout.count("results") == 4, str(result)
    assert ('"tide": not written' in result.stderr) == (status != 0), str(result)


def test_the_time_limit_leaves_the_time_that_saves_are_measured_to_take(mpi, tmp_path):
    options = ["--checkpoint-dir", tmp_path / "saves", "--checkpoint-every", 1000]
    job = mpi.start(
        "state/stopping", "pace=1.7", options=[*options, "--timeout", 8, "--grace", 0.2]
    )
    result = job.wait(check=False)
    assert result.returncode == 124 and "not written" not in result.stderr, str(result)
    assert events(job, "save")[-1]["step"] >= 2


@KNOWN_ISSUE
def test_sigterm_before_the_first_state_call_leaves_work_for_a_later_job(mpi, tmp_path):
    job = mpi.start("state/stopping", "late=1", options=["--checkpoint-dir", tmp_path / "saves"])
    job.wait_for("reads its input")
    result = terminate(job)
    require(result.returncode == 75, str(result))
