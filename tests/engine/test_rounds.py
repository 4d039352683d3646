"""Crowded cores that run in rounds, and the wait for origins from several threads."""

import signal

import pytest

from harness.cases import everyone, passed
from harness.process import eventually, send_signal, state

CROWD = {"ranks": 64, "machines": 2}


def process_of(job, rank):
    return int(job.wait_for(rf"rank {rank} is process (\d+)")[1])


@pytest.mark.parametrize(
    "load", ["words=4000", "words=40000", "offers=1"], ids=["short", "over_the_outbox", "offers"]
)
def test_strips_and_collectives_pass_through_rounds(mpi, points, tmp_path, load):
    rounds = points.watch("rounds_begin")
    settings = [f"stop={tmp_path}/stop", load, "work=0.0003"]
    job = mpi.start("engine/strips", "strips_go_round", *settings, **CROWD)
    rounds.wait(count=8)
    (tmp_path / "stop").touch()
    assert passed(job.wait()) == everyone(64)


def test_rounds_go_on_after_a_rank_was_stopped(mpi, points, tmp_path):
    rounds = points.watch("rounds_begin")
    settings = [f"stop={tmp_path}/stop", "work=0.0003"]
    job = mpi.start("engine/strips", "strips_go_round", *settings, **CROWD)
    victim = process_of(job, 5)
    rounds.wait()
    send_signal([victim], signal.SIGSTOP)
    eventually(lambda: state(victim) == "T")
    send_signal([victim], signal.SIGCONT)
    rounds.wait(count=len(rounds.arrivals()) + 4)
    (tmp_path / "stop").touch()
    assert passed(job.wait()) == everyone(64)


def test_a_death_ends_the_waits_of_ranks_in_rounds(mpi, points):
    rounds = points.watch("rounds_begin")
    job = mpi.start("engine/strips", "strips_go_round_until_a_death", "work=0.0003", **CROWD)
    victim, *_ = (process_of(job, rank) for rank in range(64))
    rounds.wait()
    send_signal([victim], signal.SIGKILL)
    assert passed(job.wait()) == everyone(64, but=[0])


@pytest.mark.parametrize("machines", [1, 3])
def test_threads_wait_for_different_origins(mpi, machines):
    case = "threads_wait_for_different_origins"
    result = mpi.run("engine/strips", case, "threads=1", ranks=3, machines=machines, timeout=25)
    assert passed(result) == everyone(3)
