"""Ranks and engines that halt in ways which the kernel does not report to their parents."""

import os
import re
import signal
import time
from pathlib import Path

import pytest

from harness.process import eventually, state
from launch.holds import Debugger, frozen
from launch.support import SUBJECT, only_message, ready, reports, stop

LINGERING = ["sh", "-c", '"$@"; until [ -e go ]; do sleep .1; done', "wrapper"]


def contend(mpi, go, wrapper=(), prefix=()):
    """Returns a job, and the process of its rank 1, which holds a lock that rank 2 waits for."""
    command = [*wrapper, mpi.program(SUBJECT), "contend", go]
    job = mpi.spawn(*prefix, mpi.mpiexec, "-n", 4, "--machines", 2, *command)
    waiter = int(job.wait_for(r"waiting rank 2 .* pid (\d+) ")[1])
    eventually(lambda: state(waiter) == "S")  # so it has asked
    return job, ready(job, 3)[1]["pid"]


def await_reclaim(job):
    job.wait_for("served rank 2", timeout=5)


def finish(job, go):
    go.touch()
    return job.wait()


@pytest.mark.parametrize("wrapper", [(), LINGERING], ids=["direct", "wrapped"])
def test_a_holder_under_a_debugger_loses_its_lock(mpi, go, wrapper):
    job, holder = contend(mpi, go, wrapper)
    with Debugger(holder):
        await_reclaim(job)
    result = finish(job, go)
    assert 1 in reports(result.stdout, "refused") and "(paused)" in result.stderr


def test_a_holder_that_a_tracer_keeps_stopping_keeps_its_lock(mpi, go):
    job, holder = contend(mpi, go)
    with Debugger(holder) as debugger:
        for _ in range(50):
            time.sleep(0.1)
            debugger.step()
    assert 1 in reports(finish(job, go).stdout, "kept")


def test_a_holder_that_dies_under_an_idle_debugger_has_failed(mpi, go):
    job, holder = contend(mpi, go)
    with Debugger(holder):
        os.kill(holder, signal.SIGKILL)
        await_reclaim(job)
        job.wait_for(r"rank 1 on \S+ was killed")
    finish(job, go)


@pytest.mark.parametrize("kind", ["cgroup", "cgroup2"])
def test_a_frozen_holder_loses_its_lock(mpi, go, kind):
    job, holder = contend(mpi, go)
    with frozen(holder, kind):
        await_reclaim(job)
    assert 1 in reports(finish(job, go).stdout, "refused")


def test_wrapped_ranks_are_watched_on_a_kernel_without_pidfd_open(mpi, go):
    old_kernel = [mpi.program("launch/without_pidfd")]
    job, holder = contend(mpi, go, LINGERING, old_kernel)
    os.kill(holder, signal.SIGKILL)
    await_reclaim(job)
    assert sorted(reports(finish(job, go).stdout, "done")) == [0, 2, 3]

    alone = mpi.spawn(*old_kernel, mpi.program(SUBJECT))
    assert reports(alone.wait().stdout, "done")
    eventually(lambda: not alone.pids())


def strand(mpi, go, machines):
    """Returns a job, and the engine of its last rank, which is about to lock rank 0."""
    job = mpi.start(SUBJECT, "ask", go, ranks=3, machines=machines, options=["--expel-after", 5])
    return job, ready(job, 3)[2]["group"]


@pytest.mark.parametrize("machines", [3, 1])
def test_a_rank_whose_engine_is_stopped_is_served_within_5_s(mpi, go, machines):
    job, engine = strand(mpi, go, machines)
    stop(engine)
    go.touch()
    assert job.wait_for(r"(served|refused) rank 2", timeout=5)[1] == "served"
    finish(job, Path("end"))


def test_a_machine_whose_engine_is_held_by_a_debugger_is_ended(mpi, go):
    job, engine = strand(mpi, go, 3)
    rank = ready(job, 3)[2]["pid"]
    with Debugger(engine):
        go.touch()
        eventually(lambda: state(rank) == "Z", timeout=30)
    assert "its engine was held stopped" in finish(job, Path("end")).stderr


@pytest.mark.parametrize("ranks, machines", [(24, 24), (32, 1), (64, 64)])
def test_too_few_descriptors_get_a_message_with_a_number_that_is_enough(mpi, ranks, machines):
    def run(limit):
        prefix = ["prlimit", f"--nofile={limit}"]
        return mpi.run(SUBJECT, ranks=ranks, machines=machines, prefix=prefix, check=False)

    limit = 40
    while (result := run(limit)).returncode != 0:
        message = only_message(result)
        assert f"the limit is {limit}; raise ulimit -Hn" in message
        limit = int(re.search(r"up to (\d+) open files", message)[1])
    assert limit > 40 and len(reports(result.stdout, "done")) == ranks
