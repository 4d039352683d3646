"""What news costs real ranks. unit/news_test.cpp counts the engines' bytes and memory."""

import re
from pathlib import Path

import pytest

from harness.cases import everyone, passed
from harness.known_issues import KNOWN_ISSUE, require


@pytest.mark.unsanitized
def test_recoveries_wake_others_only_for_deaths_and_memory_levels_off(mpi):
    deaths = 300
    case = "recoveries_wake_others_only_for_deaths_and_memory_levels_off"
    result = mpi.run("news/costs", case, f"rounds={deaths}", ranks=4, machines=2)
    found = re.findall(r"rank \d woke (\d+) times and grew by (-?\d+)", result.stdout)
    assert len(found) == 3
    for wake_ups, growth in found:
        assert int(wake_ups) <= deaths + 2  # and two writes
        assert int(growth) < 16 * deaths // 2


def kib_that_an_engine_grows(mpi, deaths):
    """Over the last three quarters of them."""
    output = mpi.run("news/costs", "deaths_in_a_row", f"deaths={deaths}", ranks=2).stdout
    early, late = map(int, re.findall(r"has (\d+) KiB", output))
    return late - early


@pytest.mark.unsanitized
def test_an_engine_frees_the_servers_of_its_dead_ranks(mpi):
    """Each has 1.4 KB. All else takes as much, since half of it is dropped only seconds later."""
    deaths = 800
    assert kib_that_an_engine_grows(mpi, deaths) < 2.1 * deaths * 3 / 4


@pytest.mark.unsanitized
@KNOWN_ISSUE
def test_an_engine_does_not_grow_with_respawns(mpi):
    growth = kib_that_an_engine_grows(mpi, 800)
    require(growth < 32, f"{growth} KiB")


@pytest.mark.unsanitized
@KNOWN_ISSUE
def test_a_join_takes_no_more_bytes_after_four_times_the_deaths(mpi, network, tmp_path):
    place = {"prefix": network(1).prefix(0), "env": {"TIDELOCK_RUN_DIR": str(tmp_path / "jobs")}}

    def sent(job):
        return int(re.search(r"lo: *(\d+)", Path(f"/proc/{job.pid}/net/dev").read_text())[1])

    def join_after(deaths):
        end = tmp_path / f"end{deaths}"
        words = ["deaths_in_a_row", f"deaths={deaths}", f"until={end}"]
        job = mpi.start("news/costs", *words, ranks=2, machines=1, **place)
        job.wait_for(f"after {deaths} deaths")
        before = sent(job)
        mpi.spawn(*place["prefix"], mpi.build / "bin/tidelock", "add", env=place["env"]).wait()
        cost = sent(job) - before
        end.touch()
        job.wait()
        return cost

    costs = join_after(50), join_after(200)
    require(costs[1] < 1.25 * costs[0], costs)


@pytest.mark.unsanitized
def test_a_pool_costs_each_rank_the_same_at_four_times_the_size(mpi):
    def kept(ranks):
        result = mpi.run("news/costs", "closing_a_pool", ranks=ranks, machines=4)
        return int(re.search(r"each rank kept (\d+)", result.stdout)[1])

    assert kept(256) <= 1.5 * kept(64)


def test_a_revocation_that_precedes_its_communicator_is_kept(mpi):
    case = "a_revocation_that_precedes_its_communicator_is_kept"
    assert passed(mpi.run("news/costs", case, ranks=12, machines=3)) == everyone(12)
