"""A planted cause of waiting is named within 15 s, and an even job names nobody."""

import json
import os
import re
import time

import pytest

from harness.process import eventually
from health import faults

PLANTED = "accounts/planted"
BOUND = 15


def start(mpi, *arguments, ranks=6, machines=3, **settings):
    job = mpi.start(PLANTED, *arguments, ranks=ranks, machines=machines, **settings)
    found = [job.wait_for(rf"^rank {rank} is .* group (\d+) on (\S+)$") for rank in range(ranks)]
    job.groups, job.hosts = [int(each[1]) for each in found], [each[2] for each in found]
    return job


def named(answer):
    return [(each["cause"], each["host"], each["rank"]) for each in answer["held_up_by"]]


def await_naming(ask, *cause):
    """Returns the status that first names the cause, and no other."""
    seen = []

    def look():
        seen.append(ask("status", "--interval", 0))
        time.sleep(0.2)
        return named(seen[-1]) == [cause]

    eventually(look, BOUND, lambda: json.dumps(seen[-1]))
    return seen[-1]


def finish(job, tool, go):
    go.touch()
    job.wait()
    return tool.json("report", job.events)


def test_a_slow_rank(mpi, tool, go):
    job = start(mpi, "steps", "slow=3", "work=0.2")
    cause = "rank", job.hosts[3], 3
    status = await_naming(tool.json, *cause)
    assert status["progress"]["state"] == "yes"
    assert status["rank_states"][3]["shares"]["waiting"] < 0.3
    lines = tool("status").stdout.splitlines()
    assert lines[1] == "Progress: yes"
    assert lines[2].startswith(f"Held up by: rank 3 on {job.hosts[3]}: it computes ")
    assert re.fullmatch(r"Work not saved: .* s \(no save\) in memory, .* on disk", lines[3])
    metrics = tool("status", "--prometheus").stdout
    assert f'cause="rank",host="{job.hosts[3]}",rank="3"}} 0.' in metrics
    assert f'host="{job.hosts[0]}",kind="waiting"}} ' in metrics
    assert named(finish(job, tool, go)) == [cause]


def test_a_machine_at_half_speed(mpi, tool, go):
    job = start(mpi, "ring", "slow=2", "last_slow=3", "times=2", "work=0.5")
    await_naming(tool.json, "machine", job.hosts[2], None)
    finish(job, tool, go)


@pytest.mark.whole_cores
def test_a_rank_that_shares_its_core_waits_for_that_and_not_for_others(mpi, tool, go):
    job = start(mpi, "steps", "spins=1", "work=0.2", ranks=3)
    taken, *others = os.sched_getaffinity(0)
    for rank, group in enumerate(job.groups):
        faults.bind(group, [taken] if rank == 1 else others)

    def is_named():
        status = tool.json("status")
        first, second, _ = (each["shares"] for each in status["rank_states"])
        hosts = {each["host"] for each in status["held_up_by"]}
        return hosts == {job.hosts[1]} and min(second["waiting_for_core"], first["waiting"]) > 0.4

    with faults.other_work(mpi, taken, processes=7):
        eventually(is_named, BOUND, lambda: tool("status").stdout)
    finish(job, tool, go)


@pytest.mark.parametrize("machines", [1, 3])
def test_a_hot_lock(mpi, tool, go, machines):
    job = start(mpi, "locks", "target=4", "work=0.1", machines=machines)
    await_naming(tool.json, "window", None, 4)
    finish(job, tool, go)


@pytest.mark.parametrize("mbit", [5, 40])
def test_a_thin_link(mpi, tool, go, network, mbit):
    """Only the first is thin enough to make its machine count as slow."""
    net = network(4)
    jobs = net.start(mpi, PLANTED, "ring", f"bytes={mbit * 20_000}", "work=0.001", ranks=4)
    jobs[0].wait_for("^ready")

    def ask(*words):
        where = "--host", net.addresses[0], "--key-file", net.key_file
        return tool.json(*words, *where, prefix=net.prefix(0))

    with faults.thin_link(net, 2, f"{mbit}mbit"):
        status = await_naming(ask, "machine", net.addresses[2], None)
    assert "its link" in status["held_up_by"][0]["text"]
    go.touch()
    for job in jobs:
        job.wait()


def test_saves_that_are_too_frequent(mpi, tool, go):
    job = start(mpi, "saves", "work=0", ranks=4, machines=2)
    await_naming(tool.json, "saves", None, None)
    assert named(finish(job, tool, go)) == [("saves", None, None)]


def test_a_slow_rank_is_not_mistaken_for_the_saves_that_wait_for_it(mpi, tool, go):
    job = start(mpi, "saves", "slow=3", "work=0.3", "times=5", "bytes=8")
    await_naming(tool.json, "rank", job.hosts[3], 3)
    finish(job, tool, go)


def test_a_stopped_rank_and_a_silent_machine(mpi, tool, go):
    job = start(mpi, "hangs", options=["--expel-after", 120])
    tool("fault", "pause", "--rank", 0, "--for", 0)
    eventually(lambda: "it is stopped by a signal" in tool("status").stdout.splitlines()[2])
    tool("fault", "silence", "--machine", 2)
    both = [("rank", job.hosts[0], 0), ("machine", job.hosts[4], None)]
    eventually(lambda: named(tool.json("status"))[:2] == both)


@pytest.mark.parametrize("case", ["steps", "ring", "locks"])
def test_an_even_job_names_nobody(mpi, tool, go, case):
    job = start(mpi, case, "work=0.7" if case == "locks" else "work=1")
    while (status := tool.json("status"))["recent"]["computing"] < 6 * 6:
        assert job.running()
    assert named(status) == [] and "Held up by: nobody\n" in tool("status").stdout
    assert named(finish(job, tool, go)) == []


@pytest.mark.parametrize(
    "arguments",
    [
        "steps",
        pytest.param("steps polls=1", marks=pytest.mark.unsanitized),
        "locks target=1",
        "saves bytes=5e7",
    ],
    ids=str.strip,
)
def test_shares_agree_with_the_programs_own_timers(mpi, tool, go, arguments):
    work = "work=0.1" if "locks" in arguments else "work=0.5"
    job = start(mpi, *arguments.split(), "slow=0", work, ranks=3)
    eventually(lambda: tool.json("status", "--interval", 2)["seconds"] > 8)
    spent = {each["host"]: each["spent"] for each in finish(job, tool, go)["machines"]}
    for rank, host in enumerate(job.hosts):
        timers = job.wait_for(rf"rank {rank} timed (\S+) s in MPI and (\S+) s in saves")
        in_mpi, in_saves = map(float, timers.groups())
        own = spent[host]
        kinds = "computing", "waiting", "waiting_for_core", "saving", "recovering"
        margin = 0.05 * sum(own[kind] for kind in kinds)
        assert own["waiting"] - margin <= in_mpi, (rank, own)
        assert own["waiting"] + own["waiting_for_core"] + margin >= in_mpi, (rank, own)
        assert own["saving"] == pytest.approx(in_saves, abs=margin)
