"""A job whose team has started again so often that its first attempts are erased."""

import re
from pathlib import Path

import pytest

from harness.process import eventually

SIZE = 32
LAST = 4096 // SIZE + 8


@pytest.mark.unsanitized
def test_a_new_machine_takes_over_a_team_and_a_report_outlives_its_origin(teams, mpi):
    """Team 0 is never struck, so its ranks stay among those that are erased."""
    options = f"-n {2 * SIZE} --team-size {SIZE} --machines 2"
    job = teams.start(options, mpi.program("teams/old_age"), f"last={LAST}")
    for attempt in range(8, LAST, 8):
        teams.await_event("team_started", team=1, attempt=attempt)
    old = teams.places(1, LAST)
    teams.places(0)
    for _ in range(2):
        teams.tool("add")
    eventually(lambda: len(teams.events("machine_joined")) == 2)
    teams.tool("drain", str(old[0].machine))
    eventually(lambda: re.search(r"draining", teams.tool("status")))
    teams.kill(1, LAST)
    assert set(teams.machines(1, LAST + 1)) <= {2, 3}
    teams.await_event("machine_retired", machine=old[0].machine)
    (teams.home / "go").touch()
    job.wait()
    assert teams.attempts() == {0: 1, 1: LAST + 1}


def shared_kib(rank):
    """Of its machine."""
    engine = re.search(r"PPid:\s*(\d+)", Path(f"/proc/{rank.pid}/status").read_text())[1]
    arenas = (
        each for each in Path(f"/proc/{engine}/fd").iterdir() if "memfd" in str(each.resolve())
    )
    return next(arenas).stat().st_blocks // 2


def test_a_killed_attempt_leaves_no_buffer_of_its_collectives(teams, mpi):
    """Each would leave 670 KiB."""
    options = "-n 8 --team-size 4 --machines 2"
    job = teams.start(options, mpi.program("teams/old_age"), "last=16", "sums=50")
    calm, struck = teams.places(0)[0], teams.places(1, 16)[0]
    eventually(lambda: shared_kib(struck) < shared_kib(calm) + 4096)
    (teams.home / "go").touch()
    job.wait()
