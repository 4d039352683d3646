"""Machines join a running job, and drained ones leave it."""

import json
import os
import signal
import socket

import pytest

from harness.process import eventually, state
from launch.sites import Site, SlurmSite, SshSite
from launch.support import SUBJECT, hosts_by_rank, only_message, ready, reports, stop_machine

HEALER = "launch/healer"


def stand_in(number):
    return f"{socket.gethostname()}-m{number}"


def moved(job, rank, host):
    """Waits until a process for that rank is ready on that host, and returns its report."""
    job.wait_for(rf"ready rank {rank} of \d+ on {host} .*\n")
    return reports(job.output, "ready")[rank]


def await_two_copies(tool, **settings):
    def is_safe():
        status = tool.json("status", "--interval", 0, **settings)
        return [each["copies"] for each in status["checkpoints"]] == [2]

    eventually(is_safe)


def machine_events(path):
    records = [json.loads(line) for line in path.read_text().splitlines()]
    return [(each["event"], each["machine"]) for each in records if "machine_" in each["event"]]


def states(tool, **settings):
    machines = tool.json("status", "--interval", 0, **settings)["machines"]
    return [(each["name"], each["state"]) for each in machines]


@pytest.mark.parametrize("folder", [[], ["--checkpoint-dir", "saves"]], ids=["memory", "disk"])
def test_a_job_outlives_the_machines_that_it_started_with(mpi, tool, go, folder):
    turns = int(os.environ.get("TIDELOCK_TEST_TURNS", 4))
    job = mpi.start(HEALER, go, ranks=3, machines=3, options=folder)
    ranks = ready(job, 3)
    for turn in range(turns):
        name = stand_in(3 + turn)
        assert tool("add").stdout == f"added {name} as machine {3 + turn}, with 1 slot\n"
        await_two_copies(tool)
        os.killpg(ranks[turn % 3]["group"], signal.SIGKILL)
        ranks[turn % 3] = moved(job, turn % 3, name)
    assert [each for _, each in states(tool)] == ["crashed"] * turns + ["live"] * 3
    os.kill(job.pid, signal.SIGUSR1)
    eventually(lambda: job.output.count("signalled") == 3)
    go.touch()
    assert set(hosts_by_rank(job.wait().stdout)) == {stand_in(turns + i) for i in range(3)}
    joined = [("machine_joined", 3 + turn) for turn in range(turns)]
    crashed = [("machine_crashed", turn) for turn in range(turns)]
    assert sorted(machine_events(job.events)) == crashed + joined


def test_drained_machines_leave_without_a_loss(mpi, tool, go):
    job = mpi.start(HEALER, go, ranks=3, machines=3)
    ranks = ready(job, 3)
    for number in range(3):
        tool("add")
        tool("drain", number)
        job.wait_for(f"{stand_in(number)} is draining")
        assert states(tool)[number] == (stand_in(number), "live")
        tool("fail", number)
        moved(job, number, stand_in(3 + number))
        job.wait_for(f"{stand_in(number)} was drained, and left the job")
        eventually(lambda: state(ranks[number]["group"]) == "Z")
    assert [each for _, each in states(tool)] == ["retired"] * 3 + ["live"] * 3
    go.touch()
    assert "checkpoint" not in job.wait().stderr
    events = {event for event, _ in machine_events(job.events)}
    assert events == {"machine_joined", "machine_draining", "machine_retired"}


def test_no_order_to_drain_leaves_with_a_machine_that_retires(mpi, tool, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=1, machines=24, options=["--spare-machines", 23])
    ready(job, 1)
    tool("drain", 1)
    for number in range(2, 24):
        if tool("drain", number, "--host", stand_in(number - 1), check=False).returncode != 0:
            tool("drain", number)  # that one had gone already
    eventually(
        lambda: [each for _, each in states(tool)].count("retired") == 23,
        timeout=15,
        story=lambda: tool("status", "--interval", 0).stdout,
    )
    go.touch()
    job.wait()


def test_status_does_not_ask_a_retired_machine_that_waits_for_a_paused_one(mpi, tool, go):
    options = ["--spare-machines", 6, "--expel-after", 600]
    job = mpi.start(SUBJECT, "wait", go, ranks=1, machines=7, options=options)
    ready(job, 1)
    tool("fault", "pause", "--machine", 6, "--for", 600)
    for number in (1, 2):
        tool("drain", number)
        eventually(lambda: states(tool)[number][1] == "retired")


def test_several_machines_join_one_at_once_and_end_with_it(mpi, tool, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=2)
    ready(job, 2)
    for adding in [mpi.spawn(mpi.build / "bin/tidelock", "add") for _ in range(5)]:
        adding.wait()
    assert [each for _, each in states(tool)] == ["live"] * 6
    os.kill(job.pid, signal.SIGINT)
    assert job.wait(check=False).returncode == 130
    eventually(lambda: not job.pids())


def test_a_side_without_a_majority_admits_nobody(mpi, tool, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=3, machines=3)
    ranks = ready(job, 3)
    for rank in 1, 2:
        stop_machine(ranks[rank])
    assert "cannot reach a majority" in only_message(tool("add", check=False))
    for rank in 1, 2:
        os.killpg(ranks[rank]["group"], signal.SIGCONT)
    eventually(lambda: [each for _, each in states(tool)][:3] == ["live"] * 3)
    tool("add")
    assert [each for _, each in states(tool)].count("live") == 4
    go.touch()
    assert "crashed" not in job.wait().stderr


def test_a_host_joins_again_by_ssh_while_its_old_self_is_frozen(mpi, tool, network, tmp_path, go):
    with SshSite(mpi, network(5), tmp_path) as site:
        site.start()
        options = [*site.options, "--expel-after", 600, "--host", "host1,host2,host3"]
        command = [mpi.mpiexec, *options, mpi.program(HEALER), go]
        job = mpi.spawn(*site.on(0), *command, env={"TIDE": "high"})
        ranks = ready(job, 3)
        here = {"prefix": site.on(0)}
        assert "in the job already" in only_message(tool("add", "host1", check=False, **here))
        assert "nowhere" in only_message(tool("add", "nowhere", check=False, **here))
        site.daemons[4].kill()
        assert "refused" in only_message(tool("add", "host4", check=False, **here))

        stop_machine(ranks[0])
        assert tool("add", "host1:2", **here).stdout == "added host1 as machine 3, with 2 slots\n"
        job.wait_for("TIDE is high")
        os.killpg(ranks[0]["group"], signal.SIGCONT)
        assert states(tool, **here)[::3] == [("host1", "expelled"), ("host1", "live")]
        metrics = tool("status", "--prometheus", "--interval", 0, **here).stdout
        assert 'host="host1",state="live"' in metrics and 'state="expelled"' not in metrics
        go.touch()
        assert hosts_by_rank(job.wait().stdout) == ["host1", "host2", "host3"]
        eventually(lambda: not site.tidelock_pids(site.net.hosts))


def test_hosts_are_added_after_the_launchers_host_was_lost(mpi, tool, network, tmp_path, go):
    with SshSite(mpi, network(4), tmp_path) as site:
        site.start()
        command = [mpi.mpiexec, *site.options, "--host", "host0,host1,host2"]
        job = mpi.spawn(*site.on(0), *command, mpi.program(HEALER), go)
        ranks = ready(job, 3)
        mpi.spawn("sh", "-c", 'kill -KILL "$@"', "sh", *site.tidelock_pids([0])).wait(check=False)

        def kept_output():
            return "".join(path.read_text() for path in tmp_path.glob("tidelock-*.out"))

        eventually(lambda: "host0 crashed" in kept_output())
        tool("add", "host0", prefix=site.on(1))
        eventually(lambda: "ready rank 0 of 3 on host0" in kept_output())
        tool("add", prefix=site.on(0))
        await_two_copies(tool, prefix=site.on(0))
        os.killpg(ranks[1]["group"], signal.SIGKILL)
        eventually(lambda: "ready rank 1 of 3 on host0-m4" in kept_output())
        go.touch()
        eventually(lambda: not site.tidelock_pids(site.net.hosts))
        assert hosts_by_rank(kept_output()) == ["host0", "host0-m4", "host2"]


def test_a_host_whose_datagrams_are_blocked_costs_the_job_nothing(mpi, tool, network, tmp_path, go):
    with SshSite(mpi, network(3), tmp_path) as site:
        site.start()
        command = [mpi.mpiexec, *site.options, "--expel-after", 5, "--host", "host1"]
        job = mpi.spawn(*site.on(0), *command, mpi.program(SUBJECT), "wait", go)
        ready(job, 1)
        site.net.nft(2, "add rule ip faults loss meta l4proto udp drop")
        assert "UDP port" in only_message(tool("add", "host2", prefix=site.on(0), check=False))
        go.touch()
        assert job.wait().stderr == ""


def test_a_node_of_the_allocation_joins_under_slurm(mpi, tool, network, tmp_path, go):
    with SlurmSite(mpi, network(5), tmp_path) as site:
        site.start()
        command = [mpi.mpiexec, "--host", "host1,host2", mpi.program(HEALER), go]
        job = mpi.spawn(*site.on(0), "salloc", "--no-kill", "-N3", *command)
        ranks = ready(job, 2)
        refusal = only_message(tool("add", "host4", prefix=site.on(0), check=False))
        assert "not in the job's Slurm allocation" in refusal
        for rank, node in enumerate(["host3", "host1"]):
            tool("add", f"{node}:1", prefix=site.on(0))
            await_two_copies(tool, prefix=site.on(0))
            os.killpg(ranks[rank]["group"], signal.SIGKILL)
            moved(job, rank, node)
        go.touch()
        assert hosts_by_rank(job.wait().stdout) == ["host3", "host1"]
        eventually(lambda: not site.tidelock_pids(site.net.hosts))


def test_hosts_join_a_job_that_has_an_mpiexec_on_each(mpi, tool, network, tmp_path, go, key_file):
    with Site(mpi, network(4), tmp_path) as site:

        def share(host, *arguments, key=key_file, **settings):
            options = ["--self", site.names[host], "--key-file", key]
            return mpi.spawn(*site.on(host), mpi.mpiexec, *options, *arguments, **settings)

        def refusal(*arguments, **settings):
            return only_message(share(3, "--join", *arguments, **settings).wait(check=False))

        job = ["--expel-after", 5, "--host", "host0,host1,host2", mpi.program(HEALER), go]
        first = [share(host, *job, env={"TIDE": "low"}) for host in range(3)]
        groups = [moved(first[host], host, f"host{host}")["group"] for host in range(3)]
        (tmp_path / "other").touch(mode=0o600)
        (tmp_path / "other").write_text("another key")
        assert "key" in refusal("host0", key=tmp_path / "other")
        assert "refused" in refusal("host0:7000")

        def join(host, member):
            joiner = share(host, "--join", member)
            joiner.wait_for(f"host{host} joined the job")
            await_two_copies(tool, prefix=site.on(host))
            return joiner

        later = [join(3, "host0")]
        site.cut_power(0)
        moved(later[0], 0, "host3")
        site.net.heal()
        later.append(join(0, "host3"))
        os.killpg(groups[1], signal.SIGKILL)
        moved(later[1], 1, "host0")
        assert first[1].wait(check=False).returncode == 1
        later.append(join(1, "host0"))
        tool("drain", "host2", prefix=site.on(1))
        eventually(lambda: "host2 is draining" in tool("status", prefix=site.on(3)).stdout)
        tool("fail", 2, prefix=site.on(1))
        moved(later[2], 2, "host1")
        first[2].wait()

        go.touch()
        for rank, joiner in enumerate(later):
            output = joiner.wait().stdout
            assert "TIDE is low" in output and list(reports(output, "done")) == [rank]
        assert "refused" in refusal("host0")
