"""The example's answer is the same whichever ranks die or stop, and whichever machines fail."""

import pytest

ONE_TEAM = "-n 4 --machines 4 --team-size 4 --team-span 4 --checkpoint-every 0"
TWO_TEAMS = "-n 8 --machines 5 --spare-machines 1 --team-size 4 --checkpoint-every 0"


def has_resumed_near(summary, step, members):
    """An offer waits for the last one's save, and a rank may be a step ahead of its neighbour."""
    steps = summary["resumed"].values()
    return len(steps) == members and all(step - 4 <= each <= step + 1 for each in steps)


@pytest.mark.parametrize("noise", ["", "--noise"])
@pytest.mark.parametrize(
    "faults, step",
    [
        (["kill:1:step:31"], 30),
        (["kill:0:step:92"], 31),
        (["kill:3:halo-lock:41"], 20),
        (["kill:2:hand-in:2"], 59),
        (["kill:1:step:21", "kill:2@2:step:11"], 29),
    ],
)
def test_a_member_resumes_after_a_death(example, faults, step, noise):
    example.model += f" {noise}"
    summary = example.finish(example.start(ONE_TEAM, "--members 2", *faults), 2)
    assert len(example.events("team_started")) == 1 + len(faults)
    assert has_resumed_near(summary, step, 1), summary["output"]


@pytest.mark.parametrize("fault", ["kill:0:start:1", "kill:3:drawn:2", "kill:0:report:1"])
def test_a_death_between_members(example, fault):
    summary = example.finish(example.start(ONE_TEAM, "--members 2", fault), 2)
    assert len(example.events("team_started")) == 2 and summary["members_computed"] == 2


def test_a_lock_is_taken_from_a_dead_holder(example):
    """On one machine, as in the demo. Elsewhere the target may be killed before it hears."""
    example.finish(example.start("-n 4 --team-size 4", "--members 1", "kill:3:halo-lock:41"), 1)
    assert (3, "failed") in {(e["rank"], e["cause"]) for e in example.events("lock_reclaimed")}


@pytest.mark.parametrize("faults", [[], ["kill:0-3:repair:1"]])
def test_a_lock_is_taken_from_a_paused_holder_and_repaired(example, faults):
    job = example.start_held(
        ONE_TEAM, " --fault ".join(["--members 1", *faults]), [3], "halo-lock:41"
    )
    job.wait_for(r"halo lock from rank 3 \(paused\); erased [1-9]")
    if not faults:
        example.release()
    example.finish(job, 1)
    assert len(example.events("team_started")) == 1 + len(faults)


@pytest.mark.parametrize("span", [2, 4])
@pytest.mark.parametrize("action", ["kill", "silence"])
def test_a_machine_is_lost(example, action, span):
    job = example.start_held(f"{TWO_TEAMS} --team-span {span}", "--members 3", [0, 4], "step:31")
    example.tool(f"fault {action} --machine 1")
    example.await_event("machine_crashed" if action == "kill" else "machine_expelled")
    example.release()
    summary = example.finish(job, 3)
    assert has_resumed_near(summary, 30, 2 if span == 4 else 1), summary["output"]


def test_a_team_waits_for_a_silent_machine_that_nobody_can_expel(example):
    options = "-n 4 --machines 2 --team-size 4 --team-span 2"
    job = example.start_held(options, "--members 2", [0], "step:31")
    example.tool("fault silence --machine 1 --for 7")
    example.await_event("machine_unreachable")
    example.release()
    example.finish(job, 2)
    assert len(example.events("team_started")) == 1


def test_without_teams_a_death_ends_the_job(example):
    result = example.start("-n 4", "--members 1", "kill:3:step:9").wait(check=False)
    assert result.returncode != 0 and "Answer" not in result.stdout, str(result)
