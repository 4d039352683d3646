"""A queue in a checkpoint folder, and the jobs that go on with it."""

import re
import shutil
import signal
from collections import Counter

import pytest

from harness.cases import TESTS
from harness.faults import deliver
from harness.process import eventually
from launch.support import Tool
from queues.support import LAST, PROGRAM, UNFINISHED, await_takes, takes, tasks_taken, teams


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "saved"


@pytest.fixture
def run(mpi, folder):
    def run_job(*words, options=(), machines=3, **settings):
        options = [*options, "--checkpoint-dir", folder]
        return mpi.run(PROGRAM, *words, options=options, machines=machines, **settings)

    return run_job


def names(mpi, folder):
    return {each["name"] for each in Tool(mpi).json("checkpoints", folder)["checkpoints"]} - {
        "storms"
    }


@pytest.mark.parametrize("options", [[], teams(2)])
def test_a_later_job_goes_on_and_may_raise_the_tasks(mpi, run, folder, options):
    first = run("leaves_early", "after=2", "saves=1", options=options, check=False)
    assert first.returncode == 1 and UNFINISHED in first.stderr, first
    assert names(mpi, folder) == {"storms/2"}
    results = re.findall(r"result (-?\d+)", run("reads_results", ranks=1, machines=1).stdout)
    assert results == ["1000", "1007", "-1", "-1"]
    run("refuses_other_sizes")
    second = run("saves_each_task", "tasks=70", options=options, machines=2).stdout
    steps = {
        int(task): int(step) for task, step in re.findall(r"task (\d+) from step (.+)", second)
    }
    assert steps == dict.fromkeys(range(2, 70), -1) | {2: 5}
    assert names(mpi, folder) == set()
    for _ in range(2):
        assert tasks_taken(run("works", "tasks=70", ranks=6, options=options).stdout) == {LAST: 1}


def test_undone_tasks_come_first_after_a_power_cut(mpi, cued, run, folder):
    job = cued(
        "tasks=9", "syncs=1", ranks=3, machines=3, options=teams(1, "--checkpoint-dir", folder)
    )
    await_takes(job, 3)
    job.finish(1)
    await_takes(job, 4)
    job.kill()
    assert [take.task for take in takes(run("works", "tasks=9").stdout)] == [0, *range(2, 9), LAST]


def test_a_checkpoint_stays_on_disk_until_its_result_is_there(mpi, points, run, folder):
    recorded = points.hold("queue_recorded")
    options = ["--checkpoint-dir", folder]
    job = mpi.start(PROGRAM, "saves_each_task", "syncs=1", ranks=1, machines=3, options=options)
    recorded.wait()
    assert names(mpi, folder) == {"storms/0"}
    job.kill()
    later = run("saves_each_task", ranks=1).stdout
    assert "task 0 from step -1" not in later and "task 1 from step -1" in later
    assert names(mpi, folder) == set()


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_the_holder_of_the_lock_is_lost_as_it_hands_the_queue_over(
    mpi, points, run, folder, number
):
    run("leaves_early", "after=1", check=False)
    handover = points.hold("queue_handover")
    options = ["--checkpoint-dir", folder]
    job = mpi.start(PROGRAM, "works", "together=1", "tasks=9", machines=3, options=options)
    assert not deliver(number, [holder := handover.wait()])
    await_takes(job, 1, task=LAST)
    handover.release()
    deliver(signal.SIGCONT, [holder])
    assert [take.task for take in takes(job.wait().stdout)] == [*range(1, 9), LAST]


def test_the_sample_of_version_1_opens(run, folder):
    shutil.copytree(TESTS / "queues/sample-1", folder)
    later = run("works", "tasks=71").stdout  # whose last task checks every result
    assert [take.task for take in takes(later)] == [*range(66, 71), LAST]


def test_a_damaged_queue_fails_the_job_for_good(run, folder):
    shutil.copytree(TESTS / "queues/sample-1", folder)
    (image,) = folder.glob("queue-*")
    image.write_bytes(image.read_bytes()[:100])
    result = run("works", "tasks=71", check=False)
    assert result.returncode == 1, result
    assert "cannot be read from the checkpoint folder" in result.stderr
    assert not takes(result.stdout)


def test_a_disk_that_hangs_holds_up_no_task(mpi, points, folder, tmp_path, monkeypatch):
    gate = tmp_path / "stuck"
    monkeypatch.setenv("LD_PRELOAD", str(mpi.program("preload/libstuck_sync.so")), prepend=":")
    monkeypatch.setenv("STUCK_WHILE", str(gate))
    first, recorded = points.hold("queue_recording"), points.watch("queue_recorded")
    options = teams(2, "--checkpoint-dir", folder)
    job = mpi.start(PROGRAM, "saves_each_task", machines=3, options=options)
    first.wait()
    gate.touch()
    first.release()
    recorded.wait(4)
    eventually(lambda: gate.stat().st_size > 0)
    gate.unlink()
    job.wait()
    assert names(mpi, folder) == set()


def test_sigterm_keeps_the_results(cued, run, folder):
    job = cued(
        "tasks=9", ranks=2, machines=3, options=teams(1, "--checkpoint-dir", folder, "--grace", 3)
    )
    for task in range(5):
        job.finish(task)
    await_takes(job, 7)
    assert not deliver(signal.SIGTERM, [job.pid])
    assert job.wait(check=False).returncode == 75
    assert tasks_taken(run("works", "tasks=9").stdout) == Counter([5, 6, 7, 8, LAST])


def first_steps(result):
    return set(re.findall(r"task \d+ from step (.+)", result.stdout))


@pytest.mark.parametrize("at", [2, LAST])
def test_a_new_queue_restores_nothing_of_a_dropped_one(mpi, run, folder, at):
    assert first_steps(run("drops_and_begins_again", f"at={at}", "syncs=1", ranks=2)) == {"-1"}
    assert names(mpi, folder) == set()


def test_a_dropped_queue_leaves_nothing_in_memory(mpi):
    result = mpi.run(PROGRAM, "drops_and_begins_again", "at=2", ranks=2, machines=2)
    assert first_steps(result) == {"-1"}


def test_a_holder_cannot_save_after_its_queue_is_dropped(mpi):
    result = mpi.run(PROGRAM, "drops_and_begins_again", "at=2", "saves_late=1", ranks=2)
    assert first_steps(result) == {"-1"}


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_later_job_drops_the_checkpoints_of_tasks_and_no_others(mpi, run, folder, is_damaged):
    run("saves_names")
    run("only_drops")  # of a name that is no queue's
    everything = names(mpi, folder)
    assert "storms/1" in everything
    run("leaves_early", "saves=1", check=False)
    assert names(mpi, folder) == everything | {"storms/0"}
    if is_damaged:
        (image,) = folder.glob("queue-*")
        image.write_bytes(image.read_bytes()[:100])
    run("only_drops")
    assert names(mpi, folder) == everything - {"storms/1"}
    assert first_steps(run("saves_each_task")) == {"-1"}


def test_a_queue_outlasts_the_checkpoints_of_its_tasks(mpi, points, run, folder):
    run("leaves_early", "after=2", "saves=1", check=False)
    cleared = points.hold("queue_cleared")
    job = mpi.start(PROGRAM, "only_drops", machines=3, options=["--checkpoint-dir", folder])
    cleared.wait()
    job.kill()
    assert names(mpi, folder) == set()
    assert [take.task for take in takes(run("works").stdout)] == [2, 3, LAST]
