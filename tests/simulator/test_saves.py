"""Checkpoints of new ranks, while simulated machines fail, join and retire."""

import pytest

from simulator.test_simulator import figure, short_stacks, simulate  # noqa: F401

pytestmark = [pytest.mark.computing, pytest.mark.cores(1)]


def test_no_restore_is_stale_amid_faults_and_joins(mpi):
    output = simulate(mpi, "joins", "--saves", "--seeds", 100)
    assert figure(output, "restores") > 0
    assert figure(output, "restores on machines that joined") > 0


@pytest.mark.parametrize("machines", [3, 8])
def test_checkpoints_outlive_every_machine_that_the_job_started_with(mpi, machines):
    output = simulate(mpi, "storm", "--saves", "--machines", machines, "--trials", 16)
    assert figure(output, "restores on machines that joined") > 100
    assert figure(output, "machines established") >= 8


def test_no_restore_is_stale_while_several_machines_are_aside(mpi):
    output = simulate(mpi, "team-silences", "--seeds", 20)
    assert figure(output, "absences heard of beside others") > 100
    assert figure(output, "restores") > 1000


def test_a_silent_machine_holds_up_no_call_elsewhere_and_no_restore_is_stale(mpi):
    output = simulate(mpi, "absences", "--seeds", 60)
    assert figure(output, "new seats heard of") > 100
    assert 3 < figure(output, "checkpoint call beside silences, s", "most") < 5


TWO_CRASHES = "lone-silences", "--machines", 12, "--victims", 2, "--trials", 1, "--saves"


@pytest.mark.parametrize("first, seeds", [(1, 7), (9, 5)])
def test_two_crashes_in_a_silence_leave_no_repair_waiting_for_its_lists(mpi, first, seeds):
    output = simulate(mpi, *TWO_CRASHES, "--seed", first, "--seeds", seeds)
    assert figure(output, "expelled after a loss of power, s", "most") < 30


def test_unless_those_three_are_the_holders_of_a_list(mpi):
    """Story 8 strikes machines 1, 6 and 8, which keep the list of the name 3."""
    output = simulate(mpi, *TWO_CRASHES, "--story", 8, "--seeds", 8)
    # In the other schedules, that list has yet to be made.
    assert figure(output, "losses of power waited out") > 4


@pytest.mark.unsanitized
def test_no_machine_is_given_up_with_a_last_copy_or_as_it_returns(mpi):
    output = simulate(mpi, "team-last-copies", "--mirrors", "--seeds", 120)
    assert figure(output, "live machines expelled") > 20
    assert figure(output, "lists of live machines that were set aside") > 20
    assert figure(output, "new seats heard of") > 100


def test_nor_in_a_few_stories_under_the_sanitizers(mpi):
    output = simulate(mpi, "team-last-copies", "--mirrors", "--seeds", 12)
    assert figure(output, "new seats heard of") > 0


def test_a_late_machine_holds_up_no_call_elsewhere_for_over_10_s(mpi):
    output = simulate(mpi, "team-late", "--seeds", 10)
    assert 8 < figure(output, "checkpoint call beside a sick machine, s", "most") < 10
    assert figure(output, "live machines expelled") == 10
