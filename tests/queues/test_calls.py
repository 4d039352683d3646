"""What the MPIX_Queue_ calls give in a job that loses no machine."""

import os
import re
from pathlib import Path

import pytest

from harness.cases import everyone, passed
from harness.launcher import ROOT
from queues.support import LAST, PROGRAM, UNFINISHED, await_takes, each_once, tasks_taken, teams


@pytest.mark.parametrize(
    "words, options, machines",
    [
        ("together=1", [], 1),
        ("together=1", [], 4),
        ("together=8", [], 2),
        ("together=2 strided=1", [], 3),
        ("", teams(1), 4),
        ("", teams(4), 3),
        ("together=2 strided=1", teams(4), 4),
    ],
)
def test_each_task_is_handed_out_once(mpi, words, options, machines):
    layout = {"ranks": 8, "machines": machines, "options": options}
    result = mpi.run(PROGRAM, "works", "tasks=200", *words.split(), **layout)
    assert tasks_taken(result.stdout) == each_once(200)


@pytest.mark.parametrize("options", [[], teams(2)])
def test_a_queue_of_no_tasks_has_a_last_one(mpi, options):
    result = mpi.run(PROGRAM, "works", "tasks=0", "together=1", ranks=4, options=options)
    assert tasks_taken(result.stdout) == {LAST: 1}


def test_a_program_that_mpiexec_did_not_start_has_queues(mpi):
    assert tasks_taken(mpi.spawn(mpi.program(PROGRAM), "works").wait().stdout) == each_once(4)


@pytest.mark.parametrize("options", [[], teams(2)])
@pytest.mark.parametrize(
    "case",
    [
        "bad_arguments_change_nothing",
        "the_first_result_stays",
        "a_task_is_free_once_all_its_ranks_have_taken_again",
        "a_checkpoint_belongs_to_its_task",
        "a_save_in_the_background_does_not_outlive_its_task",
    ],
)
def test_case(mpi, case, options):
    assert passed(mpi.run(PROGRAM, case, ranks=2, machines=3, options=options)) == [0, 1]


def test_results_of_any_size(mpi):
    assert passed(mpi.run(PROGRAM, "results_of_any_size", ranks=3, machines=3)) == everyone(3)


def test_threads_share_a_queue(mpi):
    assert passed(mpi.run(PROGRAM, "threads_share_a_queue", "threads=1", machines=2)) == [0, 1]


def test_a_dropped_queue_has_nothing_left(mpi):
    result = mpi.run(PROGRAM, "a_dropped_queue_has_nothing_left", ranks=3, machines=3)
    assert tasks_taken(result.stdout) == each_once(4) + each_once(4)


def test_a_team_with_nothing_to_take_ends_at_once(mpi, tmp_path):
    words = ["works", "tasks=1", f"cues={tmp_path}"]
    job = mpi.start(PROGRAM, *words, ranks=2, machines=2, options=teams(1))
    job.wait_for("^rank 0 passed")
    await_takes(job, 1)
    (tmp_path / "all").touch()
    assert tasks_taken(job.wait().stdout) == each_once(1)


@pytest.mark.parametrize("options", [[], teams(1)])
def test_an_unfinished_queue_fails_the_job(mpi, options):
    layout = {"ranks": 2, "machines": 3, "options": options, "check": False}
    result = mpi.run(PROGRAM, "leaves_early", **layout)
    assert result.returncode == 1 and UNFINISHED in result.stderr, result
    assert mpi.run(PROGRAM, "leaves_early", "status=7", **layout).returncode == 7


def test_the_last_task_counts_when_its_team_ends_or_its_taker_takes_again(mpi):
    mpi.run(PROGRAM, "leaves_early", "after=4", options=teams(2))
    result = mpi.run(PROGRAM, "leaves_early", "after=4", check=False)
    assert result.returncode == 1 and UNFINISHED in result.stderr, result


@pytest.mark.parametrize("binding", ["f08", "module", "header"])
def test_fortran(mpi, binding):
    result = mpi.run("fortran/queues", binding, ranks=4, machines=3, options=teams(2))
    assert sorted(map(int, re.findall(r"took (-?\d+)", result.stdout))) == [LAST, *range(5)]


@pytest.mark.unsanitized
def test_python(mpi):
    if "MPI4PY_PYTHON" not in os.environ:
        pytest.skip("needs MPI4PY_PYTHON")
    env = {"PYTHONPATH": str(ROOT / "python"), "LD_LIBRARY_PATH": str(mpi.build / "lib")}
    command = [os.environ["MPI4PY_PYTHON"], "-Bm", "mpi4py", Path(__file__).with_name("squares.py")]
    result = mpi.run(*command, ranks=4, machines=3, options=teams(2), env=env)
    assert result.stdout == "[0, 1, 4, 9, 16]\n"
