"""Collectives and topologies, on real ranks."""

import re
import time

import pytest

from harness.cases import everyone, passed
from harness.process import eventually

pytestmark = pytest.mark.cores(8)

PROC_FAILED = 101
UNREACHABLE = 104


# More than 16 ranks on a machine, or more than 8 machines, gives the trees a second level.
@pytest.mark.parametrize(
    "ranks, machines, communicators, most_items",
    [
        (1, 1, 2, 100_000),
        (2, 2, 4, 100_000),
        (5, 1, 8, 100_000),
        (7, 3, 12, 100_000),
        (11, 11, 8, 20_000),
        (19, 1, 4, 10_000),
        (27, 9, 4, 10_000),
        (37, 2, 4, 10_000),
        (37, 37, 1, 10_000),
    ],
)
def test_results_match_the_model(mpi, ranks, machines, communicators, most_items):
    arguments = (ranks, communicators, most_items)
    result = mpi.run("collectives/models", *arguments, ranks=ranks, machines=machines)
    assert f"{48 * communicators} calls agreed" in result.stdout


def semantics(mpi, words, **shape):
    result = mpi.run("collectives/semantics", *words.split(), **shape)
    assert passed(result) == everyone(shape["ranks"])
    return result


@pytest.mark.parametrize("machines", [1, 3])
@pytest.mark.parametrize(
    "words",
    [
        "late_members errors=fatal",
        "overlap errors=fatal",
        "persistent errors=fatal",
        "threads errors=fatal threads=1",
        "bad_arguments",
        "disagreement",
    ],
)
def test_semantics(mpi, words, machines):
    semantics(mpi, words, ranks=6, machines=machines)


@pytest.mark.cores(11)
def test_a_sum_has_the_same_bits_on_every_rank_and_run(mpi):
    runs = [semantics(mpi, "equal_bits errors=fatal", ranks=11, machines=3) for _ in range(3)]
    assert len({re.search(r"digest \w+", run.stdout)[0] for run in runs}) == 1


def test_reductions_of_several_pieces(mpi):
    semantics(mpi, "long_vectors errors=fatal", ranks=5, machines=2)


@pytest.mark.unsanitized
def test_more_than_two_billion_items(mpi):
    semantics(mpi, "huge errors=fatal", ranks=2, machines=2, timeout=120)


@pytest.mark.parametrize("machines", [1, 4])
@pytest.mark.cores(13)
def test_topologies(mpi, machines):
    result = mpi.run("collectives/topologies", ranks=13, machines=machines)
    assert result.stdout.count("done") == 13


def survivors(mpi, *arguments, **layout):
    return passed(mpi.run("collectives/faults", *arguments, **layout))


@pytest.mark.parametrize("seed, ranks, machines", [(1, 7, 1), (2, 9, 3), (3, 10, 10), (4, 22, 2)])
def test_deaths_in_random_collectives(mpi, seed, ranks, machines):
    left = survivors(mpi, "random_deaths", f"seed={seed}", ranks=ranks, machines=machines)
    assert len(left) == ranks - 4


@pytest.mark.parametrize("form", [0, 1, 2])
def test_nobody_waits_for_a_rank_that_has_moved_on(mpi, form):
    left = survivors(mpi, "absent_neighbour", f"form={form}", ranks=6, machines=2)
    assert left == everyone(6, but=[1])


@pytest.mark.parametrize("machines", [1, 4])
def test_a_death_just_after_a_collective_does_not_fail_it(mpi, machines):
    assert survivors(mpi, "death_afterwards", ranks=8, machines=machines) == [0]


def test_revocation_ends_a_collective(mpi):
    assert survivors(mpi, "revoked", ranks=6, machines=2) == everyone(6)


@pytest.mark.unsanitized
def test_failed_collectives_leak_nothing(mpi):
    assert survivors(mpi, "stubborn", ranks=6, machines=2) == everyone(6, but=[1])


@pytest.mark.unsanitized
def test_one_rank_runs_out_of_memory(mpi):
    assert survivors(mpi, "short_of_memory", ranks=4, machines=2) == everyone(4)


def start_on(hosts, mpi, *words, expel_after):
    options = ["--expel-after", expel_after]
    ranks = 2 * len(hosts.hosts)
    jobs = hosts.start(
        mpi, "collectives/faults", "until_error", *words, ranks=ranks, options=options
    )
    jobs[0].wait_for("running")
    return jobs


def endings(job):
    pattern = r"ended with class (\d+)"
    return [int(group) for group in job.wait_for(f"(?s){pattern}.*{pattern}").groups()]


def test_collectives_ride_out_a_cut(mpi, network, tmp_path):
    hosts = network(3)
    jobs = start_on(hosts, mpi, "rounds=200", f"healed={tmp_path}/healed", expel_after=30)
    hosts.isolate(2)
    time.sleep(6)
    eventually(lambda: any("is unreachable" in job.output for job in jobs))
    hosts.heal()
    (tmp_path / "healed").touch()
    for job in jobs:
        job.wait()
        assert endings(job) == [0, 0]


def test_a_lasting_cut_fails_both_sides(mpi, network):
    hosts = network(3)
    jobs = start_on(hosts, mpi, "rounds=1000000", expel_after=5)
    hosts.isolate(2)
    assert [endings(job) for job in jobs] == [[PROC_FAILED] * 2] * 2 + [[UNREACHABLE] * 2]
