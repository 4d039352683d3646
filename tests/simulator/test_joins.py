"""Machines that join a simulated job, and retire from it."""

import pytest

from simulator.test_simulator import figure, short_stacks, simulate  # noqa: F401

pytestmark = [pytest.mark.computing, pytest.mark.cores(1)]

NO_MAJORITY = "refused, as it cannot reach a majority of the job's machines"


def test_machines_come_and_go_amid_faults_and_break_no_promise(mpi):
    output = simulate(mpi, "joins", "--seeds", 200)
    for branch in [
        "machines that joined amid faults",
        "machines that joined in peace",
        "machines that were added and never came up",
        "machines that retired",
        "refused, as the job is ending",
        NO_MAJORITY,
    ]:
        assert figure(output, branch) > 0


def test_a_machine_that_missed_the_joins_does_not_go_on_as_the_last_survivor(mpi):
    output = simulate(mpi, "sponsors-crash", "--seeds", 10)
    assert figure(output, "machines that joined amid faults") == 30
    assert figure(output, NO_MAJORITY) == 10


def test_all_machines_but_one_retire_at_once(mpi):
    output = simulate(mpi, "exodus", "--machines", 24, "--seeds", 20)
    assert figure(output, "retirements that the first machine saw") == 23 * 20


def test_no_retired_machine_stays_for_neighbours_that_have_retired_since(mpi):
    output = simulate(mpi, "exodus", "--machines", 24, "--seeds", 40)
    assert figure(output, "stay of a retired machine, s", "most") < 2


def test_a_job_outlives_its_machines_many_times_over(mpi):
    output = simulate(mpi, "storm", "--machines", 12, "--trials", 50)
    assert figure(output, "machines that retired") == 16
    assert figure(output, "worlds started") + figure(output, "worlds started amid faults") == 50
    assert figure(output, "machine joined after, s", "most") < 1


@pytest.mark.unsanitized
def test_hosts_that_join_in_a_burst_of_delay_get_no_older_machine_named_slow(mpi):
    output = simulate(mpi, "joins-in-delay", "--machines", 3, "--seeds", 800)
    assert figure(output, "seeds") == 800


def test_machines_join_teams_whose_first_attempts_are_erased(mpi):
    output = simulate(mpi, "team-joins", "--seeds", 40)
    assert figure(output, "worlds erased") > 0
    assert figure(output, "machines that joined amid faults") > 0


def test_a_job_with_teams_keeps_and_tells_no_more_at_four_times_the_age(mpi):
    young, old = (
        simulate(mpi, "old-age", "--machines", 4, "--trials", losses, "--mirrors", "--saves")
        for losses in (8, 32)
    )
    assert figure(old, "worlds erased") > 3 * figure(young, "worlds erased")
    for cost in ("worlds kept", "amendments kept", "bytes in a welcome"):
        assert figure(old, cost, "most") < 2 * figure(young, cost, "most")


def test_neither_a_new_machine_nor_a_slow_first_one_puts_an_early_expulsion_off(mpi):
    output = simulate(mpi, "lone-silences", "--machines", 12, "--victims", 0, "--seeds", 8)
    waited = "expelled after a loss of power, s"
    assert 4 <= figure(output, waited, "least") <= figure(output, waited, "most") < 4.6
    assert figure(output, "expelled beside stops, s", "mean") < 5.5
