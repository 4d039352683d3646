"""Faults while a rank's long epoch waits for its link's window."""

import time

import pytest

from harness.cases import everyone, passed
from harness.faults import Job


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_nothing_is_lost_or_left_waiting(mpi, points, tmp_path, fault):
    held = points.watch("bulk_held_back")
    words = ["both_add_up", f"fault={fault}"]
    job = Job(mpi, "engine/beside_bulk", *words, ranks=4, machines=2, cwd=tmp_path)
    held.wait(20)
    if fault == "kill":
        job.strike("kill", 3)
    else:
        job.strike("freeze", 0)
        time.sleep(1)  # for longer than a lease
        job.wake("freeze", 0)
        held.wait(len(held.arrivals()) + 20)
    (tmp_path / "end").touch()
    assert passed(job.processes[0].wait()) == everyone(4, but=[3] if fault == "kill" else [])
