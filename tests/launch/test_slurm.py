"""mpiexec inside an allocation of a real Slurm."""

import pytest

from launch.sites import SlurmSite
from launch.support import SUBJECT, eventually, hosts_by_rank, ready, reports


@pytest.fixture
def site(mpi, network, tmp_path):
    with SlurmSite(mpi, network(5), tmp_path) as site:
        site.start()
        yield site


def test_the_allocation_gives_hosts_and_counts(mpi, site, tmp_path):
    expected = ["node1", "node1", "node2", "node2", "node3"]
    result = site.run("salloc", "-N3", "-n5", mpi.mpiexec, mpi.program(SUBJECT))
    assert hosts_by_rank(result.stdout) == expected
    command = f"{mpi.mpiexec} {mpi.program(SUBJECT)}"
    site.run("sbatch", "--wait", "-N3", "-n5", "-o", "batch.out", "--wrap", command)
    assert hosts_by_rank((tmp_path / "batch.out").read_text()) == expected


def test_tasks_of_a_plain_srun_fail_with_advice(mpi, site):
    result = site.run("srun", "-n4", "--mpi=none", mpi.program(SUBJECT), check=False)
    assert result.returncode != 0 and not reports(result.stdout, "done")
    assert "mpiexec -n 4 PROGRAM" in result.stderr
    result = site.run("srun", "-n4", "--mpi=none", mpi.mpiexec, "echo", "ran", check=False)
    assert result.stdout == "" and "run mpiexec without srun" in result.stderr


def test_the_job_outlives_a_killed_task_and_a_node_that_slurm_marks_down(mpi, site, go):
    command = [mpi.mpiexec, "--expel-after", 5, mpi.program(SUBJECT), "wait", go]
    job = mpi.spawn(*site.on(0), "salloc", "--no-kill", "-N4", *command)
    ready(job, 4)
    mpi.spawn("sh", "-c", 'kill -KILL "$@"', "sh", *site.tidelock_pids([4])).wait(check=False)
    job.wait_for("node4 crashed")
    site.cut_power(2)
    site.run("scontrol", "update", "NodeName=node2", "State=DOWN", "Reason=test")
    job.wait_for("node2 was expelled")
    go.touch()
    result = job.wait()
    assert hosts_by_rank(result.stdout) == ["node1", "node3"]
    eventually(lambda: not site.tidelock_pids(site.net.hosts))
