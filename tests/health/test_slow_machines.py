"""Real machines that are slow are named in time, stay so while idle, and recover."""

import contextlib
import json
import os
import time

import pytest

from harness.process import eventually
from health import faults
from launch.support import Tool

WORK = "health/work"
pytestmark = pytest.mark.whole_cores


@pytest.fixture(autouse=True)
def run_dir(tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))


def records(job, event):
    found = map(json.loads, job.events.read_text().splitlines())
    return [record for record in found if record["event"] == event]


def group_of(job, rank):
    return int(job.wait_for(rf"rank {rank} works in process group (\d+)\n")[1])


def check_named_and_withdrawn(job, causes, contexts, meanwhile):
    """`job` is the launcher that tells of machines, and `causes` is by host name."""

    def await_all(event):
        eventually(lambda: len(records(job, event)) >= len(causes), 30, lambda: job.output)

    with contextlib.ExitStack() as stack:
        for context in contexts:
            stack.enter_context(context)
        struck = time.time()
        await_all("machine_slow")
        assert all(each["time"] < struck + 10 for each in records(job, "machine_slow")), job.output
        idle_until = time.time() + 6  # longer than a withdrawal takes
        meanwhile()
        time.sleep(max(0, idle_until - time.time()))
        assert not records(job, "machine_recovered"), job.output
    await_all("machine_recovered")
    named = [(each["host"], each["cause"]) for each in records(job, "machine_slow")]
    assert sorted(named) == sorted(causes.items()), job.output
    assert not records(job, "machine_unreachable")
    for host in causes:
        assert job.output.count(f"machine {host} is slow: ") == 1


def test_thin_late_and_lossy_links(mpi, network, tmp_path):
    net, stop = network(9), tmp_path / "stop"
    cable = faults.LongCable(mpi, net, 4, tmp_path)
    jobs = net.start(mpi, WORK, stop, 16384, 1000, "ring", ranks=9)
    for rank, job in enumerate(jobs):
        group_of(job, rank)
    causes = {net.addresses[1]: "bandwidth", net.addresses[4]: "delay", net.addresses[7]: "loss"}

    def status(*options):
        where = ["--host", net.addresses[0], "--key-file", net.key_file, "--interval", 0]
        return Tool(mpi)("status", *where, *options, prefix=net.prefix(0)).stdout

    def look():
        for host in 0, 1, 3, 4, 6, 7:
            jobs[host].wait_for("rests")
        machines = json.loads(status("--json"))["machines"]
        assert {m["name"]: m["slow"]["cause"] for m in machines if m["health"] != "good"} == causes
        assert f"{net.addresses[4]} is slow: a round trip takes" in status()
        assert f'host="{net.addresses[7]}",cause="loss"}} 1' in status("--prometheus")

    contexts = [faults.thin_link(net, 1), cable.delay(100), faults.lossy_link(net, 7)]
    check_named_and_withdrawn(jobs[0], causes, contexts, look)
    stop.touch()
    for job in jobs:
        job.wait()


def test_epochs_at_a_lossy_machine_stop_waiting_for_tcp(mpi, network, tmp_path):
    """TCP alone gives about 50 epochs a second here, however fast the host."""
    net, stop = network(4), tmp_path / "stop"
    jobs = net.start(mpi, WORK, stop, 8, 0, "hot", 12, ranks=4)
    group_of(jobs[0], 0)
    with faults.lossy_link(net, 0):
        time.sleep(13)  # the last second counts
        stop.touch()
        counts = [int(job.wait_for(r"did (\d+) epochs")[1]) for job in jobs]
    assert sum(counts) > 300, jobs[0].output
    for job in jobs:
        job.wait()


def test_other_work_a_quota_and_stops(mpi, tmp_path):
    stop = tmp_path / "stop"
    job = mpi.start(WORK, stop, 8, 5000, "ring", ranks=6, machines=6)
    groups = [group_of(job, rank) for rank in range(6)]
    names = [each["name"] for each in Tool(mpi).json("status", "--interval", 0)["machines"]]
    taken, *others = os.sched_getaffinity(0)
    for machine, group in enumerate(groups):
        faults.bind(group, [taken] if machine == 1 else others)
    causes = {names[1]: "other_work", names[3]: "quota", names[5]: "stops"}
    contexts = [faults.other_work(mpi, taken), faults.quota(groups[3]), faults.stops(groups[5])]
    check_named_and_withdrawn(job, causes, contexts, lambda: job.wait_for("rank 1 rests"))
    stop.touch()
    job.wait()


def test_a_hot_target_and_uneven_crowds_on_shared_cores_are_not_slow(mpi, network, tmp_path):
    net, stop = network(4), tmp_path / "stop"
    slots = zip(net.addresses, [1, 1, 2, 20])
    net.hostfile.write_text("".join(f"{address} slots={count}\n" for address, count in slots))
    with contextlib.ExitStack() as stack:
        for host in net.hosts:
            stack.enter_context(faults.thin_link(net, host, rate="100mbit"))
        jobs = net.start(mpi, WORK, stop, 65536, 8000, "hot", ranks=24)
        group_of(jobs[0], 0)
        time.sleep(10)
        stop.touch()
        for job in jobs:
            job.wait()
    assert not records(jobs[0], "machine_slow"), jobs[0].output
