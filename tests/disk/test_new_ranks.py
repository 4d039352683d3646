"""Checkpoints in a job whose ranks and machines change."""

import pytest

from harness.process import eventually, state
from launch.support import Tool


@pytest.mark.parametrize("ranks", [2, 3])
def test_a_checkpoint_outlives_every_first_rank_and_reaches_the_disk(mpi, folder, ranks):
    options = ["--spare-machines", str(ranks)]
    settings = folder.settings(options=options, ranks=ranks, machines=2 * ranks)
    mpi.start("disk/heirs", **settings).wait()
    assert folder.steps() == {"state": ranks}


def test_copies_move_from_draining_machines_to_those_that_join(mpi, folder):
    job = folder.session(ranks=3, machines=3)
    assert job.ask("save:1:a") == ["ok"]
    job.tell("wait")
    job.answer()
    tool = Tool(mpi)
    tool("drain", 0)
    tool("drain", 1)
    job.strike("kill", 0, 1)
    tool("add")
    tool("add")
    eventually(lambda: all(state(engine) == "Z" for engine in job.groups[:2]))
    (listed,) = tool.json("status", "--interval", 0)["checkpoints"]
    assert (listed["step"], listed["copies"]) == (1, 2)
    assert "one copy" not in job.output
