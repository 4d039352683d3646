"""A machine whose link is full of checkpoints' copies is not slow."""

import contextlib

import pytest

from harness.cases import passed
from health import faults
from health.test_slow_machines import records


# A save has 1 MB, so 16 of them outlast the 10 s within which a slow machine is named.
@pytest.mark.parametrize("offers", [0, 1])
def test_copies_on_thin_links_get_no_machine_named(mpi, network, tmp_path, offers):
    net, stop = network(6), tmp_path / "stop"
    with contextlib.ExitStack() as stack:
        for host in net.hosts:
            stack.enter_context(faults.thin_link(net, host, "8mbit", "200ms"))
        words = ["one_rank_saves", f"stop={stop}", f"offers={offers}"]
        jobs = net.start(mpi, "health/saving", *words, ranks=6, options=["--checkpoint-every", 0])
        jobs[0].wait_for("step 16\n", timeout=120)
        stop.touch()
        assert [passed(job.wait()) for job in jobs] == [[host] for host in net.hosts]
    named = [each for job in jobs for each in records(job, "machine_slow")]
    assert not [each for each in named if each["cause"] in ("bandwidth", "delay", "loss")]
    assert not [each for job in jobs for each in records(job, "machine_unreachable")]
