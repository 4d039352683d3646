"""mpiexec inside an allocation of a real Slurm."""

import shlex
import sys
from pathlib import Path

import pytest

from harness.process import eventually
from launch.sites import SlurmSite
from launch.support import SUBJECT, agent_of, hosts_by_rank, ready, reports, stop


@pytest.fixture
def site(mpi, network, tmp_path):
    with SlurmSite(mpi, network(5), tmp_path) as site:
        site.start()
        yield site


def test_the_allocation_gives_hosts_and_counts(mpi, site, tmp_path):
    expected = ["host1", "host1", "host2", "host2", "host3"]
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
    job.wait_for("host4 crashed")
    site.cut_power(2)
    site.run("scontrol", "update", "NodeName=host2", "State=DOWN", "Reason=test")
    job.wait_for("host2 was expelled")
    go.touch()
    result = job.wait()
    assert hosts_by_rank(result.stdout) == ["host1", "host3"]
    eventually(lambda: not site.tidelock_pids(site.net.hosts))


def test_a_node_that_slurm_drains_is_draining_until_it_is_resumed(mpi, site, go):
    job = mpi.spawn(*site.on(0), "salloc", "-N3", mpi.mpiexec, mpi.program(SUBJECT), "wait", go)
    ready(job, 3)
    site.run("scontrol", "update", "NodeName=host2", "State=DRAIN", "Reason=test")
    job.wait_for("machine host2 is draining")
    site.run("scontrol", "update", "NodeName=host2", "State=RESUME")
    job.wait_for("machine host2 is no longer draining")
    go.touch()
    assert job.wait().stderr.count("draining") == 2


def test_a_step_that_slurm_ends_costs_one_node_and_is_explained(mpi, site, go):
    command = [mpi.mpiexec, "--expel-after", 5, mpi.program(SUBJECT), "wait", go]
    job = mpi.spawn(*site.on(0), "salloc", "--no-kill", "-N3", *command)
    # Slurm kills one process after another, and the agent might end by itself in between.
    stop(agent_of(ready(job, 3)[1]))
    steps = site.run("squeue", "-hs", "-o", "%N %i").stdout.splitlines()
    site.run("scancel", "--signal=KILL", dict(line.split() for line in steps)["host2"])
    job.wait_for("Slurm ended the step on host2: srun: .*Killed")
    job.wait_for("host2 crashed")
    go.touch()
    assert hosts_by_rank(job.wait().stdout) == ["host1", "host3"]


def test_a_later_job_gets_the_nodes_that_are_left(mpi, site):
    Path("script").write_text(
        "scontrol update NodeName=host2 State=DOWN Reason=test\n"
        f"{mpi.mpiexec} {mpi.program(SUBJECT)} && ! {mpi.mpiexec} --host host1,host2 true\n"
    )
    result = site.run("salloc", "--no-kill", "-N3", "-n5", "--gpus-per-task=1", "sh", "script")
    assert hosts_by_rank(result.stdout) == ["host1", "host1", "host3"]
    assert "no longer has host2" in result.stderr
    assert "host2 is not in the Slurm allocation, whose nodes are host1, host3" in result.stderr


def test_a_dead_node_is_left_out_and_one_behind_a_firewall_is_not(mpi, site):
    site.net.nft(1, f"add rule ip faults loss ip saddr {site.net.addresses[0]} tcp dport 7460 drop")
    script = f"echo granted; until [ -e go ]; do sleep .1; done; {mpi.mpiexec} hostname"
    job = mpi.spawn(*site.on(0), "salloc", "--no-kill", "-N3", "sh", "-c", script)
    job.wait_for("^granted")
    site.cut_power(2)
    Path("go").touch()
    result = job.wait()
    assert sorted(result.stdout.split()) == ["granted", "host1", "host3"]
    assert "no answer from host2;" in result.stderr


def test_jobs_side_by_side_take_different_slots_and_free_them(mpi, site):
    Path("rank").write_text("echo $SLURMD_NODENAME >> $1; until [ -e go ]; do sleep .1; done\n")
    Path("script").write_text(
        f"""
        {mpi.mpiexec} -n 2 sh rank a & {mpi.mpiexec} -n 2 -ppn 2 sh rank b &
        {mpi.mpiexec} -n 2 sh rank c &
        until [ "$(cat a b c 2>/dev/null | wc -l)" = 6 ]; do sleep .1; done
        {mpi.mpiexec} -n 1 printenv SLURMD_NODENAME > crowded 2>&1
        touch go; wait
        {mpi.mpiexec} -n 3 sh rank later
        """
    )
    result = site.run("salloc", "-Q", "-N3", "-n6", "sh", "script")
    *jobs, later = (sorted(Path(job).read_text().split()) for job in ("a", "b", "c", "later"))
    assert sorted(jobs) == [[f"host{number}"] * 2 for number in (1, 2, 3)]
    assert later == ["host1", "host1", "host2"] and result.stderr == ""
    assert Path("crowded").read_text().endswith("shares their hosts\nhost1\n")


def test_the_limit_on_processes_grows_with_the_sruns(mpi, site):
    shown = f"exec {mpi.mpiexec} sh -c 'cat /proc/$LAUNCHER/limits'"
    limited = ["prlimit", "--nproc=4096:", "sh", "-c", f"export LAUNCHER=$$; {shown}"]
    lines = site.run("salloc", "-N3", *limited).stdout.splitlines()
    assert {line.split()[2] for line in lines if "processes" in line} == {str(4096 + 3 * 6)}


def test_a_job_that_a_rank_starts_stays_on_its_node(mpi, site):
    member = [mpi.mpiexec, "-n", 2, "hostname"]
    result = site.run("salloc", "-N2", "-n2", mpi.mpiexec, "-l", *member)
    assert sorted(result.stdout.splitlines()) == ["[0] host1"] * 2 + ["[1] host2"] * 2


@pytest.fixture
def lab(mpi, network, tmp_path):
    """Two nodes of four CPUs, under names that are in no DNS."""
    with SlurmSite(mpi, network(3), tmp_path) as site:
        site.start(cpus=4, name="n{}")
        yield site


def seen_by_ranks(mpi, site, request, what, setup="true"):
    """What each rank echoes. It must be the same in a batch script as from the login node."""
    Path("script").write_text(f"#!/bin/sh\n{setup}; {mpi.mpiexec} -l sh -c 'echo {what}'\n")
    Path("script").chmod(0o755)
    lines = sorted(site.run("salloc", *request.split(), "./script").stdout.splitlines())
    assert sorted(site.batch(*request.split(), "script").splitlines()) == lines
    return [line.partition(" ")[2] for line in lines]


def test_ranks_get_the_cpus_of_all_their_nodes_tasks(mpi, lab):
    what = "$SLURM_PROCID $SLURM_LOCALID $SLURM_CPUS_ON_NODE $SLURM_CPUS_PER_TASK"
    seen = seen_by_ranks(mpi, lab, "-n4 -c2", what, setup="export SRUN_CPUS_PER_TASK=2")
    assert seen == ["0 0 4 2", "1 1 4 2", "2 0 4 2", "3 1 4 2"]


def test_ranks_see_the_jobs_nodes_and_a_step_that_is_asked_to_outlive_an_oom_kill(mpi, lab):
    what = "$SLURM_NODEID $SLURM_NNODES $SLURM_JOB_NUM_NODES $SLURM_OOM_KILL_STEP $SLURM_PTY_PORT"
    seen = seen_by_ranks(mpi, lab, "-N2 -n2", what, setup="export SLURM_OOM_KILL_STEP=1")
    assert seen == ["0 2 2 0", "1 2 2 0"]


def test_hosts_may_be_listed_by_host_name_or_address(mpi, lab):
    hosts = f"host2,{lab.net.addresses[1]},n2"
    command = [mpi.mpiexec, "-l", "--host", hosts, "printenv", "SLURMD_NODENAME"]
    lines = lab.run("salloc", "-N2", *command).stdout.splitlines()
    assert sorted(lines) == ["[0] n2", "[1] n1", "[2] n2"]


def test_ranks_on_part_of_a_node_are_bound_within_the_jobs_cpus(mpi, lab):
    probe = [sys.executable, "-c", "import os; print(*os.sched_getaffinity(0))"]
    whole = lab.run("salloc", "-N1", "-n1", "-c2", "srun", "-c2", "--cpu-bind=none", *probe).stdout
    allocate = ["env", "SRUN_CPUS_PER_TASK=1", "salloc", "-N1", "-n2", "-c1"]
    shares = lab.run(*allocate, mpi.mpiexec, *probe).stdout
    assert set(shares.split()) == set(whole.split())


def test_ranks_get_the_gpus_that_slurm_would_give_them(mpi, lab):
    def gpus(request):
        return seen_by_ranks(mpi, lab, request, "$CUDA_VISIBLE_DEVICES")

    assert gpus("-N2 -n4 --gpus-per-task=1") == ["0", "1", "0", "1"]
    assert gpus("-N2 -n3 --gpus-per-task=1") == ["0", "1", "0"]
    assert gpus("-N2 --gpus=4 --ntasks-per-gpu=2") == ["0", "0", "1", "1"] * 2
    assert sorted(gpus("-N2 --gpus=3")) == ["0", "0,1"]
    lab.run("salloc", "--no-shell", "-w", "n1", "--gres=gpu:1")
    assert gpus("-N2 --gres=gpu:1") == ["1", "0"]


def test_a_heterogeneous_allocation_is_one_job(mpi, lab):
    request = "-N1 -n3 -w n1 : -N1 -n2 -w n2 --gpus-per-task=1"
    seen = seen_by_ranks(mpi, lab, request, "$SLURMD_NODENAME $CUDA_VISIBLE_DEVICES")
    assert seen == ["n1", "n1", "n1", "n2 0", "n2 1"]
    result = lab.run("salloc", *request.split(), mpi.mpiexec, mpi.program(SUBJECT))
    assert hosts_by_rank(result.stdout) == ["n1"] * 3 + ["n2"] * 2


def test_a_shell_from_srun_can_start_jobs(mpi, lab):
    subject = mpi.program(SUBJECT)
    shell = f"[ -t 0 ] || exit 0; {mpi.mpiexec} --stdin none {subject} >many; {subject} >one"
    srun = shlex.join(["srun", "--wait=0", "-N2", "-n4", "--pty", "sh", "-c", shell])
    lab.run(sys.executable, "-c", "import pty, sys; pty.spawn(['sh', '-c', sys.argv[1]])", srun)
    assert len(hosts_by_rank(Path("many").read_text())) == 4
    assert len(hosts_by_rank(Path("one").read_text())) == 1


def test_a_signal_from_scancel_reaches_every_rank_once(mpi, lab, go):
    rank = 'trap "echo got" USR1; echo set; until [ -e go ]; do sleep .1; done 2>/dev/null'
    command = f"{mpi.mpiexec} sh -c '{rank}'"
    job = lab.run("sbatch", "--parsable", "-N2", "-n4", "-o", "out", "--wrap", command).stdout
    out = Path("out")
    eventually(lambda: out.exists() and out.read_text().count("set") == 4)
    lab.run("scancel", "--signal=USR1", job.strip())
    eventually(lambda: out.read_text().count("got") >= 4)
    go.touch()
    eventually(lambda: not lab.tidelock_pids(lab.net.hosts))
    assert out.read_text().count("got") == 4
