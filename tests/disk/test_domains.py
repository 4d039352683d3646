"""Failure domains that a hostfile or a real Slurm names."""

import pytest

from harness.process import eventually
from launch.sites import SlurmSite

# Without these names, each node's second copies would go to the other node of its switch.
TOPOLOGY = """
SwitchName=odd Nodes=host[1,3]
SwitchName=even Nodes=host[2,4]
SwitchName=top Switches=odd,even
"""
HOSTFILE = "host1 domain=odd\nhost2 domain=even\nhost3 Domain = Odd\nhost4 domain=even\n"


@pytest.mark.parametrize("source", ["hostfile", "topology"])
def test_a_checkpoint_outlives_a_named_domain(mpi, network, tmp_path, source):
    events = tmp_path / "events"
    (tmp_path / "hosts.txt").write_text(HOSTFILE)
    options = ["--hostfile", tmp_path / "hosts.txt"] if source == "hostfile" else []
    with SlurmSite(mpi, network(5), tmp_path) as site:
        site.start(topology=TOPOLOGY if source == "topology" else None)
        command = [*options, "--events", events, mpi.program("disk/saver"), "save:1:a", "wait"]
        job = mpi.spawn(*site.on(0), "salloc", "--no-kill", "-N4", mpi.mpiexec, *command)
        job.wait_for("wait ->")
        victims = site.tidelock_pids([2, 4])
        for name in ("STOP", "KILL"):
            mpi.spawn("sh", "-c", f'kill -{name} "$@"', "sh", *victims).wait(check=False)
        outcomes = ("checkpoint_safe", "checkpoint_lost")
        eventually(lambda: any(outcome in events.read_text() for outcome in outcomes))
        assert "checkpoint_lost" not in events.read_text()
