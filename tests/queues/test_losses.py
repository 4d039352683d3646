"""Queues while takers, hosts and whole jobs die."""

import re
import signal
import time
from collections import Counter

import pytest

from harness.cases import passed
from harness.faults import deliver
from harness.process import eventually, state
from queues.support import (
    LAST,
    PROGRAM,
    UNFINISHED,
    await_take,
    await_takes,
    each_once,
    events,
    holders,
    takes,
    tasks_taken,
    teams,
)

STEPS = ["drawn", "claimed", "recording", "sealed", "recorded"]


@pytest.mark.parametrize("first", [1, 2])
@pytest.mark.parametrize("then", ["dies", "finalizes"])
def test_a_task_is_free_once_all_its_ranks_have_left(mpi, first, then):
    case = "a_task_is_free_once_all_its_ranks_have_left"
    result = mpi.run(PROGRAM, case, f"first={first}", f"then={then}", ranks=3, machines=3)
    assert tasks_taken(result.stdout).keys() == {0, 2, 3, LAST}


@pytest.mark.parametrize("victim", [0, 2])
def test_a_mended_taker_gets_its_task_back(mpi, victim):
    case = "a_mended_taker_gets_its_task_back"
    result = mpi.run(PROGRAM, case, f"victim={victim}", ranks=3, machines=3)
    assert [take.task for take in takes(result.stdout)] == [1, 2, 3, LAST]


def test_a_waiting_taker_hears_of_its_own_loss(mpi, points):
    waits = points.watch("queue_waits")
    job = mpi.start(PROGRAM, "a_waiting_taker_hears_of_its_own_loss", "tasks=1", ranks=3)
    waits.wait()
    assert not deliver(signal.SIGKILL, [int(job.wait_for(r"^rank 2 is process (\d+) ")[1])])
    assert passed(job.wait()) == [0, 1]


def test_a_rank_that_leaves_before_its_take_has_a_task_does_not_hold_it(mpi, points):
    drawn, left = points.hold("queue_drawn"), points.watch("queues_left")
    job = mpi.start(PROGRAM, "a_rank_leaves_before_its_take_has_a_task", ranks=3, machines=3)
    drawn.wait()
    assert not deliver(signal.SIGKILL, [int(job.wait_for(r"^rank 2 is process (\d+) ")[1])])
    left.wait()
    drawn.release()
    assert tasks_taken(job.wait().stdout) == each_once(4)


def test_the_last_task_counts_only_for_its_whole_taker(mpi):
    case = "the_last_task_counts_only_for_its_whole_taker"
    assert passed(mpi.run(PROGRAM, case, "tasks=0", ranks=3, machines=3)) == [1, 2]


@pytest.mark.parametrize("options", [[], teams(1)])
@pytest.mark.parametrize("step", STEPS)
def test_a_taker_dies_between_two_steps(mpi, points, step, options):
    """The case checks that every task has its result, and that no checkpoint is left."""
    point = points.hold(f"queue_{step}")
    layout = {"ranks": 3, "machines": 3, "options": options}
    job = mpi.start(PROGRAM, "saves_each_task", "alone=1", "tasks=6", **layout)
    assert not deliver(signal.SIGKILL, [point.wait()])
    output = job.wait().stdout
    resumed = re.findall(r"task \d from step 1", output)
    assert len(resumed) == (step in ("recording", "sealed")), output


def test_a_waiting_rank_takes_over_the_last_task(cued):
    job = cued("tasks=0", "together=1", ranks=3, machines=3)
    await_take(job).kill()
    await_takes(job, 2)
    job.finish()
    assert tasks_taken(job.wait().stdout) == {LAST: 2}


@pytest.mark.parametrize("fault", ["kill", "crash"])
def test_an_attempt_gets_its_team_s_task(cued, fault):
    job = cued("tasks=9", ranks=6, machines=4, options=teams(2, "--spare-machines", 1))
    struck = await_takes(job, 3)[1]
    getattr(struck, fault)()
    assert await_take(job, team=struck.team, attempt=2).task == struck.task
    job.finish()
    assert tasks_taken(job.wait().stdout) == each_once(9) + Counter([struck.task])


def test_no_task_is_stranded_when_the_other_teams_have_left(cued):
    job = cued("tasks=3", ranks=3, machines=3, options=teams(1))
    *others, struck = await_takes(job, 3)
    for other in others:
        job.finish(other.task)
    eventually(lambda: job.output.count("passed") == 2)
    struck.kill()
    job.finish(struck.task)
    await_take(job, task=LAST).kill()
    await_takes(job, 2, task=LAST)
    job.finish()
    assert {take.team for take in takes(job.wait().stdout)[3:]} == {struck.team}


def test_the_task_of_a_team_that_waits_goes_to_another(cued):
    job = cued("tasks=5", ranks=3, machines=3, options=teams(1))
    *others, struck = sorted(await_takes(job, 3))
    struck.crash()
    # Each machine finds that out for itself, and the one that says so has.
    witness = eventually(lambda: events(job, "team_waiting"))[0]["seen_by"]
    helper = others[int(witness.rpartition("-m")[2])]
    job.finish(helper.task)
    assert await_takes(job, 2, team=helper.team)[1].task == struck.task
    job.finish()
    assert tasks_taken(job.wait().stdout).total() == 7


@pytest.mark.parametrize("options", [[], teams(1)])
def test_the_host_crashes(cued, options):
    job = cued("tasks=40", "together=1", ranks=4, machines=4, options=options)
    by_machine = sorted(await_takes(job, 4))
    for task in range(20):
        job.finish(task)
    await_takes(job, 24)
    by_machine[holders(job)[0]].crash()
    job.finish()
    assert tasks_taken(job.wait().stdout).keys() == each_once(40).keys()


def test_a_queue_is_unfinished_even_if_its_host_crashes_at_the_end(mpi, points, tmp_path):
    end = points.hold("queues_due", count=4)
    job = mpi.start(PROGRAM, "leaves_early", ranks=4, machines=4, options=teams(1), cwd=tmp_path)
    host = sorted(await_takes(job, 4))[holders(job)[0]]
    end.wait(3)
    assert not deliver(signal.SIGKILL, [-host.group])
    end.release()
    result = job.wait(check=False)
    assert result.returncode == 1 and UNFINISHED in result.stderr, result


@pytest.mark.parametrize("on_disk", [False, True])
def test_a_lost_queue_ends_the_job(cued, tmp_path, on_disk):
    folder = ["--checkpoint-dir", tmp_path / "saved"] * on_disk
    job = cued("tasks=7", ranks=7, machines=7, options=teams(1, *folder))
    by_machine = sorted(await_takes(job, 7))
    groups = [-by_machine[machine].group for machine in holders(job)]
    assert not deliver(signal.SIGSTOP, groups) and not deliver(signal.SIGKILL, groups)
    result = job.wait(check=False)
    assert result.returncode == (75 if on_disk else 1), result
    assert "queue 'storms' was lost" in result.stderr


def test_a_finished_task_starts_the_count_of_restarts_again(mpi):
    layout = {"ranks": 1, "options": teams(1, "--max-restarts", 1)}
    mpi.run(PROGRAM, "dies_again_and_again", "after=1", "tasks=5", **layout)
    assert mpi.run(PROGRAM, "dies_again_and_again", **layout, check=False).returncode == 137


def test_members_of_an_ensemble_share_a_queue(mpi, tmp_path):
    """Members are of different families, so their ranks get no news of each other."""
    options = ["--state", tmp_path / "state", "--members", 2, "-n", 1, "--machines", 2]
    words = [mpi.program(PROGRAM), "works", "tasks=1", f"cues={tmp_path}"]
    job = mpi.spawn(mpi.build / "bin/tidelock", "ensemble", *options, "--", *words)

    def all_takes():
        return takes("".join(path.read_text() for path in tmp_path.glob("state/*/[0-9]/stdout")))

    eventually(all_takes, story=lambda: job.output)[0].kill()
    eventually(lambda: len(all_takes()) == 2, story=lambda: job.output)
    (tmp_path / "all").touch()
    job.wait()
    assert sorted(take.task for take in all_takes()) == [LAST, 0, 0]


def test_other_windows_still_wait_out_a_pause(mpi):
    job = mpi.start(PROGRAM, "other_windows_stay_patient", "errors=fatal", machines=2)
    holder = int(job.wait_for(r"^holder (\d+)\n")[1])
    eventually(lambda: state(holder) == "T")
    time.sleep(4)  # longer than a lock is left to a paused holder in a job that handles errors
    assert not deliver(signal.SIGCONT, [holder])
    assert passed(job.wait()) == [0, 1]
