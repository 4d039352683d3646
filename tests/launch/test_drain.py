"""`tidelock drain`, and how ranks and people hear of it."""

import json

from harness.process import eventually
from launch.support import SUBJECT, only_message, ready


def await_stage(job, stage, healths):
    for rank in range(6):
        job.wait_for(f"stage {stage} at rank {rank}: {healths}\n", timeout=10 if stage else 60)


def test_a_drain_wakes_every_rank_shows_everywhere_and_can_be_undone(mpi, tool):
    job = mpi.start("launch/await_health", ranks=6, machines=3)
    await_stage(job, 0, "0 0 0 0 0 0")
    names = [machine["name"] for machine in tool.json("status", "--interval", 0)["machines"]]
    for _ in range(2):  # the second changes nothing
        assert tool("drain", names[2]).stdout == f"machine {names[2]} is draining\n"
    await_stage(job, 1, "0 0 0 0 2 2")
    for name in names:
        machines = tool.json("status", "--interval", 0, "--host", name)["machines"]
        assert [machine["health"] for machine in machines] == ["good", "good", "draining"]
    assert f"  {names[2]} is draining\n" in tool("status", "--interval", 0).stdout
    metrics = tool("status", "--interval", 0, "--prometheus").stdout
    assert f'host="{names[2]}",health="draining"}} 1\n' in metrics

    tool("drain", 2, "--undo", "--host", names[1])
    await_stage(job, 2, "0 0 0 0 0 0")
    assert job.wait().stderr.count(f"machine {names[2]} is draining") == 1
    records = map(json.loads, job.events.read_text().splitlines())
    assert [(each["event"], each["host"]) for each in records if "drain" in each["event"]] == [
        ("machine_draining", names[2]),
        ("machine_undrained", names[2]),
    ]


def test_only_a_machine_of_the_job_can_be_drained(mpi, tool, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=3, machines=3)
    ready(job, 3)
    assert "has no machine nowhere" in only_message(tool("drain", "nowhere", check=False))
    tool("fault", "kill", "--machine", 2)
    eventually(lambda: tool.json("status", "--interval", 0)["lost_windows"])
    assert "no longer in the job" in only_message(tool("drain", 2, check=False))
    go.touch()
    job.wait()
