"""Worlds that start and end while a simulated job runs."""

import pytest

from simulator.test_simulator import figure, short_stacks, simulate  # noqa: F401

pytestmark = [pytest.mark.computing, pytest.mark.cores(1)]


@pytest.mark.parametrize("first", [1, 101])
def test_worlds_come_and_go_amid_faults_and_break_no_promise(mpi, first):
    output = simulate(mpi, "worlds", "--seed", first, "--seeds", 100)
    for branch in [
        "worlds started amid faults",
        "worlds refused",
        "worlds that succeeded",
        "worlds that failed",
        "worlds that the first outlived",
        "ranks that outlived the first world",
        "statuses of worlds checked",
        "slots used again",
    ]:
        assert figure(output, branch) > 0


def test_a_woken_majority_does_not_await_news_from_a_machine_that_has_resigned(mpi):
    assert figure(simulate(mpi, "worlds", "--seed", 930000414), "live machines expelled") == 1


@pytest.mark.parametrize("machines", [2, 9])
def test_a_series_of_worlds_starts_quickly_and_leaves_nothing_behind(mpi, machines):
    output = simulate(mpi, "series", "--machines", machines, "--trials", 100)
    assert figure(output, "worlds started") == 100
    assert figure(output, "statuses of worlds checked") == 100 * machines
    assert figure(output, "world started after, s", "most") < 0.1
    assert figure(output, "news kept at the end", "most") == 0
    assert figure(output, "servers at work at the end", "most") == 0
    assert figure(output, "ends kept at the end", "most") == 0


def test_worlds_that_are_asked_for_at_once_all_find_their_slots_quickly(mpi):
    output = simulate(mpi, "rush", "--machines", 32, "--trials", 128, "--seeds", 4)
    assert figure(output, "worlds started") == 4 * 128
    assert figure(output, "world started after, s", "most") < 0.3


def test_attempts_end_with_their_true_causes_amid_faults(mpi):
    output = simulate(mpi, "attempts", "--seeds", 60)
    for cause in "done check program prepare killed stalled machine drained".split():
        assert figure(output, f"attempts that ended with {cause}") > 0
    assert figure(output, "leads taken over") > 0
    assert figure(output, "members that had to move") > 0
    assert figure(output, "results recorded by a later leader") > 0
    for status in (0, 1, 75):
        assert figure(output, f"runs ended with {status}") > 0
    assert figure(output, "machines that left an ensemble") > 0


def test_a_short_cut_amid_many_ballots_names_no_machine_as_lossy(mpi):
    assert figure(simulate(mpi, "attempts", "--seed", 7106), "failures") == 0


def test_a_machine_that_missed_an_ensembles_end_does_not_go_on_alone(mpi):
    assert figure(simulate(mpi, "attempts", "--seed", 1924100108), "failures") == 0


def test_teams_start_again_amid_faults_until_all_are_done(mpi):
    output = simulate(mpi, "teams", "--seeds", 60)
    for cause in "done program killed stalled machine".split():
        assert figure(output, f"teams that ended with {cause}") > 0
    assert figure(output, "teams found waiting") > 0
    for end in ("saw every team done", "saw a team fail", "gave up waiting", "left their teams"):
        assert figure(output, f"machines that {end}") > 0
