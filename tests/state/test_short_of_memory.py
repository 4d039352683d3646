"""Saves use the memory of the whole job, and take turns at it."""

import pytest

from harness.cases import everyone, passed
from harness.faults import Job
from harness.known_issues import KNOWN_ISSUE, require
from harness.process import eventually
from launch.support import Tool
from state.test_offers import EVERY_OFFER, events

pytestmark = pytest.mark.unsanitized


# The new copies are on machines 1 and 3, and the old ones were on 0 and 2.
@pytest.mark.parametrize("offers, victim", [(0, 1), (1, 3)])
def test_a_save_goes_to_machines_that_have_memory(mpi, offers, victim):
    words = ["a_save_goes_to_machines_that_have_memory", f"offers={offers}", f"victim={victim}"]
    job = Job(mpi, "state/short_of_memory", *words, ranks=4, machines=4, options=EVERY_OFFER)
    job.strike("crash", victim)
    assert passed(job.processes[0].wait()) == [rank for rank in range(4) if rank != victim]


def test_an_old_copy_makes_room_while_its_rank_goes_on(mpi):
    case, options = "an_old_copy_makes_room_while_its_rank_goes_on", ["--checkpoint-every", 0.1]
    job = Job(mpi, "state/short_of_memory", case, ranks=4, machines=4, options=options)
    saves = eventually(lambda: events(job.processes[0], "save")[1:])
    assert saves[0]["pause"] < saves[0]["seconds"]  # they are the same if it has waited
    job.strike("crash", 0)
    assert passed(job.processes[0].wait()) == [1, 2, 3]


@KNOWN_ISSUE
def test_it_does_so_too_for_a_save_that_is_asked_for(mpi, tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    case, options = "an_old_copy_makes_room_while_its_rank_goes_on", ["--checkpoint-every", 1000]
    job = mpi.start("state/short_of_memory", case, ranks=4, machines=4, options=options)
    job.wait_for("^rank 0 offers$")
    Tool(mpi)("save")
    saves = eventually(lambda: events(job, "save")[1:])
    require(saves[0]["pause"] < saves[0]["seconds"], saves[0])


@pytest.mark.parametrize("offers", [0, 1])
def test_saves_take_turns_at_the_memory_of_the_job(mpi, offers):
    words = ["saves_take_turns_at_the_memory_of_the_job", f"offers={offers}"]
    job = mpi.start("state/short_of_memory", *words, ranks=4, machines=4, options=EVERY_OFFER)
    assert passed(job.wait()) == everyone(4)
