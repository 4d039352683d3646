"""What the user is told of a job that has stalled, and can do about it."""

import json
import os
import re
import signal
from pathlib import Path

import pytest

from harness.process import eventually
from launch.holds import Debugger, frozen
from launch.support import SUBJECT, only_message, ready, reports


def await_stall(tool, ranks, held_up_by):
    def found():
        stalls = tool.json("status", "--interval", 0)["stalls"]
        return [s for s in stalls if (s["ranks"], s["held_up_by"]) == (ranks, held_up_by)]

    return eventually(found)[0]


@pytest.mark.parametrize("machines", [1, 4])
def test_waits_are_followed_to_the_rank_that_holds_them_up(mpi, tool, go, machines):
    job = mpi.start(SUBJECT, "stall", go, ranks=12, machines=machines)
    ready(job, 1)
    stall = await_stall(tool, list(range(11)), [11])
    assert stall["activities"] == ["collective", "receive"] and stall["seconds"] >= 1
    assert "held up by rank 11: running" in tool("status").stdout
    assert re.search(r"^ +0 .* waiting in a receive for rank 11", tool("ranks").stdout, re.M)
    go.touch()
    assert await_stall(tool, [0, *range(2, 12)], [1])["activities"] == ["collective"]
    Path("end").touch()
    assert job.wait().stderr == ""


def test_a_stopped_rank_is_named_and_is_an_event(mpi, tool, go):
    job = mpi.start(SUBJECT, "stall", go, ranks=4, machines=2, options=["--events", "events"])
    last = ready(job, 1)[3]
    with Debugger(last["pid"]):
        job.wait_for(rf"rank 3 on {last['host']} has been stopped by a debugger for \d+ s")
        text = tool("status").stdout
        assert f"rank 3 on {last['host']}, process {last['pid']}: stopped by a debugger" in text
        assert "held up by rank 3: stopped by a debugger" in text
        assert re.search(
            r"^tidelock_stopped_ranks.* 1$", tool("status", "--prometheus").stdout, re.M
        )
    job.wait_for("rank 3 on .* resumed")
    assert "Stopped ranks: none" in tool("status").stdout
    go.touch()
    Path("end").touch()
    job.wait()
    records = map(json.loads, Path("events").read_text().splitlines())
    start, *events, end = (each for each in records if each["event"] != "time_spent")
    assert (start["event"], end["event"]) == ("job_started", "job_ended")
    assert [(event["event"], event["rank"], event.get("cause")) for event in events] == [
        ("rank_stopped", 3, "debugger"),
        ("rank_resumed", 3, None),
    ]


def test_a_deadlock_is_called_one_and_failing_a_rank_ends_it(mpi, tool, go):
    job = mpi.start(SUBJECT, "cycle", go, ranks=4, machines=2)
    ready(job, 4)
    await_stall(tool, [0, 1, 2, 3], [])
    assert "held up by each other" in tool("status").stdout
    assert "ranks are 0 to 3" in only_message(tool("fail", 4, check=False))
    tool("fail", 1)
    await_stall(tool, [2, 3], [0])
    assert "rank 0: finalized" in tool("status").stdout
    tool("stop")
    assert list(reports(job.wait(check=False).stdout, "done")) == [0]


def test_a_wait_for_a_lock_leads_to_its_holder(mpi, tool, go):
    job = mpi.start(SUBJECT, "contend", go, ranks=4, machines=2)
    ready(job, 3)
    assert await_stall(tool, [2], [1])["activities"] == ["lock"]
    os.kill(ready(job, 3)[1]["pid"], signal.SIGKILL)
    eventually(lambda: tool.json("status")["rank_states"][1]["state"] == "failed")


def test_a_rank_that_cannot_be_killed_can_be_failed_and_the_job_still_ends(mpi, tool, go):
    job = mpi.start(SUBJECT, "stall", go, ranks=4, machines=2)
    Path("end").touch()
    with frozen(ready(job, 1)[3]["pid"], "cgroup"):  # this version holds back even SIGKILL
        tool("fail", 3)
        result = job.wait()
    assert sorted(reports(result.stdout, "done")) == [0, 1, 2] and "lost rank 3" in result.stderr
