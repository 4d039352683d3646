"""Epochs on mirrored windows, while simulated machines fail, pause, join and retire."""

import pytest

from simulator.test_simulator import figure, short_stacks, simulate  # noqa: F401

pytestmark = [pytest.mark.computing, pytest.mark.cores(1)]


@pytest.mark.parametrize("scenario", ["worlds", "joins"])
def test_every_history_is_one_of_a_single_machine(mpi, scenario):
    output = simulate(mpi, scenario, "--mirrors", "--seed", 1000, "--seeds", 150)
    for branch in ["takeovers", "mirrored updates repaired", "mirrored locks lost"]:
        assert figure(output, branch) > 10


def test_a_holder_that_was_left_out_unawares_serves_no_old_copy(mpi):
    output = simulate(mpi, "brief-cut", "--mirrors", "--machines", 3, "--seeds", 100)
    assert figure(output, "mirrored windows found lost") > 10


@pytest.mark.parametrize(
    "pause", [("--pause", 0.3), ("--pause", 4, "--saves")], ids=["late", "aside"]
)
def test_nor_does_one_that_was_paused_with_its_clock(mpi, pause):
    output = simulate(mpi, "brief-cut", "--mirrors", "--machines", 3, *pause, "--seeds", 60)
    assert figure(output, "mirrored windows found lost") > 10


@pytest.mark.parametrize(
    "machines, paused, seeds", [(5, 2, 150), (7, 3, 30)], ids=["lives", "crashes"]
)
def test_nor_if_another_paused_machine_tells_it_of_the_crashes(mpi, machines, paused, seeds):
    options = "--mirrors", "--machines", machines, "--victims", paused, "--pause", 0.3
    output = simulate(mpi, "brief-cut", *options, "--seeds", seeds)
    assert figure(output, "mirrored windows found lost") > 10


@pytest.mark.parametrize("machines", [3, 8])
def test_a_window_outlives_every_machine_that_the_job_started_with(mpi, machines):
    output = simulate(mpi, "storm", "--mirrors", "--machines", machines, "--trials", 16)
    assert figure(output, "placements on machines that joined") > 0
    assert figure(output, "wait of a mirrored call, s", "most") < 5
