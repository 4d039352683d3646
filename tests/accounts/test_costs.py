"""What a loss would cost, and what one has cost."""

import json
import os
import re
import signal
import time

import pytest

from harness.process import eventually
from launch.test_report import Page, line, start

PLANTED = "accounts/planted"
NO_OFFER_IS_SAVED = ["--checkpoint-every", 600]


def records(job, event):
    found = map(json.loads, job.events.read_text().split("\n")[:-1])
    return [record for record in found if record["event"] == event]


@pytest.mark.parametrize("has_folder", [False, True])
def test_both_commands_say_what_is_not_saved(mpi, tool, go, has_folder):
    options = NO_OFFER_IS_SAVED + ["--checkpoint-dir", "saves"] * has_folder
    arguments = "stops_after_a_save", f"syncs={int(has_folder)}"
    job = mpi.start(PLANTED, *arguments, ranks=4, machines=2, options=options)
    job.wait_for("stops on")

    def is_told(cost):
        memory, disk = cost["in_memory"], cost["on_disk"]
        return (memory["steps"], disk["steps"]) == (20, 20 if has_folder else None) and cost

    cost = eventually(lambda: is_told(tool.json("status")["loss_cost"]))
    assert cost["on_disk"]["seconds"] >= cost["in_memory"]["seconds"] >= 20 * 0.05
    assert cost["on_disk"]["saved"] == has_folder
    on_disk = "20 steps" if has_folder else "no save"
    words = rf"Work not saved.*: \S+ s \(20 steps\) in memory, \S+ s \({on_disk}\) on disk\n"
    assert re.search(words, tool("status").stdout)
    metrics = tool("status", "--prometheus").stdout
    assert re.search(r'tidelock_unsaved_steps\{.*where="in_memory"\} 20\n', metrics)
    assert ('name="field 0"} 10\n' in metrics.partition("checkpoint_disk_step{")[2]) == has_folder
    eventually(lambda: re.search(words, tool("report", job.events).stdout))
    go.touch()
    job.wait()
    report = tool.json("report", job.events)
    assert report["loss_cost"] is None
    assert [(each["name"], each["step"]) for each in report["saves"]] == [("field 0", 10)]


@pytest.mark.parametrize("victim", ["rank", "machine"])
def test_a_restart_is_an_event_with_its_cost(mpi, tool, go, victim):
    """If the team's only machine is lost, nobody knows how far it had come."""
    options = ["--team-size", 2, "--spare-machines", 1, *NO_OFFER_IS_SAVED]
    job = mpi.start(
        PLANTED, "stops_after_a_save", "work=0.15", ranks=4, machines=3, options=options
    )
    host = job.wait_for(r"team 1 attempt 1 stops on (\S+)")[1]
    eventually(
        lambda: [each["name"] for each in tool.json("status")["groups"]] == ["team 0", "team 1"]
    )
    tool("fault", "kill", *(["--rank", 3] if victim == "rank" else ["--machine", host]))
    job.wait_for("team 1 attempt 2 stops")
    go.touch()
    job.wait()
    (event,) = records(job, "restarted")
    assert (event["team"], event["attempt"], event["step"]) == (1, 2, 10)
    assert event["cause"] == ("killed" if victim == "rank" else "machine")
    (save,) = (each for each in records(job, "save") if each["name"] == "field 1")
    (end,) = (each for each in records(job, "team_ended") if each["cause"] != "done")
    assert event["seconds_lost"] == pytest.approx(
        end["time"] - save["time"], abs=save["seconds"] + 1
    )
    if victim == "rank":
        assert event["steps_lost"] == 20 and "estimated" not in event
    else:
        assert event["estimated"] and 0 < event["steps_lost"] <= event["seconds_lost"] / 0.15 + 1

    report = tool.json("report", job.events)
    assert [(each["group"], each["steps_lost"]) for each in report["restarts"]] == [
        ("team 1", event["steps_lost"])
    ]
    assert 0 < report["useful_share"] < report["shares"]["computing"]
    assert report["groups"][1]["spent"]["recovering"] > 0
    page = Page(tool("report", job.events, "--html").stdout)
    assert "path" in page.tags and "team 1, attempt 2: stood still for" in page.text


def test_a_queue_shows_its_progress_and_a_finished_task_is_never_lost(mpi, tool):
    options = ["--team-size", 2, *NO_OFFER_IS_SAVED]
    job = mpi.start(PLANTED, "stops_between_tasks", "work=0.1", ranks=2, options=options)
    took = float(job.wait_for(r"stops at (\S+)")[1])
    (queue,) = eventually(lambda: tool.json("status")["mirrored_windows"])
    assert (queue["tasks"], queue["done"], queue["begun"]) == (70, 2, 1)
    assert '\n  queue "storms": 2 of 70 tasks done, and 1 begun\nHeld up' in tool("status").stdout
    metrics = tool("status", "--prometheus").stdout
    assert re.search(r'tidelock_queue_tasks_done\{.*name="storms"\} 2\n', metrics)
    tool("fault", "kill", "--rank", 1)
    job.wait()
    (event,) = records(job, "restarted")
    assert event["steps_lost"] == 0 and "silent_for" not in event
    assert event["seconds_lost"] <= event["time"] - event["seconds"] - took + 0.5


def test_a_silence_is_a_standstill_and_its_errors_are_no_causes(mpi, tool, go):
    options = ["--team-size", 2, "--team-span", 2, "--spare-machines", 1, *NO_OFFER_IS_SAVED]
    job = mpi.start(PLANTED, "offers", ranks=2, machines=3, options=options)
    job.wait_for("^ready")
    tool("fault", "silence", "--machine", 1)
    eventually(lambda: records(job, "restarted"), 60)
    go.touch()
    job.wait()
    (event,) = records(job, "restarted")
    (end,) = (each for each in records(job, "team_ended") if each["attempt"] == 1)
    began = records(job, "job_started")[0]["time"]
    assert event["seconds"] >= event["silent_for"] >= 3
    assert event["seconds_lost"] + event["silent_for"] <= end["time"] - began + 1
    report = tool.json("report", job.events)
    assert report["restarts"][0]["silent_for"] == event["silent_for"] and not report["aborts"]
    assert " s in a silence)" in tool("report", job.events).stdout


def test_only_the_aborts_of_teams_that_were_not_struck_are_listed(tool, tmp_path):
    lines = [start(0)]
    for team, cause in enumerate(["machine", "program", "stalled"]):
        attempt = {"team": team, "attempt": 1, "first_rank": 2 * team}
        lines.append(line(1, "team_started", "a", **attempt))
        lines.append(line(5 + team, "rank_aborted", "abc"[team], rank=2 * team + 1, cause="failed"))
        for rank, how in enumerate(["was killed", "exited with status 101"], 2 * team):
            lines.append(line(8, "rank_failed", "abc"[team], rank=rank, cause=how))
        lines.append(line(9, "team_ended", "a", cause=cause, **attempt))
    (tmp_path / "events").write_text("".join(lines))
    report = tool.json("report", "events")
    assert [each["ranks"] for each in report["aborts"]] == [[3]]
    assert report["other_events"] == {"rank_aborted": 2, "rank_failed": 2}
    assert sorted(each["ranks"] for each in report["losses"]) == [[0], [2], [3], [4]]


def test_a_team_saves_sooner_once_a_rank_has_been_killed(mpi, tool, go):
    """With this state, a first save is due after 38 s in a calm job, and after 5 s in this one."""
    job = mpi.start(PLANTED, "offers", "bytes=1e8", ranks=1, options=["--team-size", 1])
    job.wait_for("^ready")
    tool("fault", "kill", "--rank", 0)
    save = eventually(lambda: records(job, "save"))[0]
    assert save["step"] * 0.05 < 15
    go.touch()
    job.wait()


def test_a_job_that_hangs_makes_no_progress(mpi, tool, go):
    job = mpi.start(PLANTED, "hangs", ranks=4, machines=2)
    job.wait_for("^ready")
    eventually(lambda: tool.json("status")["progress"]["state"] == "no")
    lines = tool("status").stdout.splitlines()
    assert re.fullmatch(r"Progress: no; a wait among 4 ranks has lasted \d+ s", lines[1])
    assert lines[2].startswith("Held up by: rank 0 on ")
    go.touch()
    job.wait()


def crew(team, rank, computing, **more):
    spent = {"computing": computing, "waiting": 100 - computing}
    fields = {"group": f"team {team}", "world": team + 1, "ranks": 1, "spent": spent, "steps": 0}
    return (
        fields | {"busiest": rank, "of_busiest": spent, "awaited": 0, "awaited_seconds": 0} | more
    )


def report_of(tool, tmp_path, *crews_by_machine):
    lines = [start(0)]
    for number, crews in enumerate(crews_by_machine):
        spent = {
            kind: sum(each["spent"][kind] for each in crews) for kind in ("computing", "waiting")
        }
        figures = {"machine": number, "seconds": 100, "spent": spent, "crews": crews}
        lines.append(line(100, "time_spent", "abc"[number], **figures))
    (tmp_path / "events").write_text("".join(lines))
    return tool.json("report", "events")


@pytest.mark.parametrize("slow_teams", [1, 3])
def test_a_machine_is_named_if_most_teams_wait_for_their_rank_there(tool, tmp_path, slow_teams):
    def computing(team, machine):
        return 95 if machine == 1 or team >= slow_teams else 40

    machines = [[crew(t, 3 * t + m, computing(t, m)) for t in range(4)] for m in range(3)]
    (holdup,) = report_of(tool, tmp_path, *machines)["held_up_by"]
    assert (holdup["host"], holdup["share"]) == ("b", 0.55)
    assert (holdup["cause"], holdup["rank"]) == (
        ("rank", 1) if slow_teams == 1 else ("machine", None)
    )
    assert holdup["groups"] == [f"team {team}" for team in range(slow_teams)]


def test_damaged_figures_are_left_out(tool, tmp_path):
    good = line(5, "time_spent", "a", machine=0, seconds=5, spent={"computing": 5}, unsaved=[1])
    bad = [{"spent": "much"}, {"crews": [{}]}, {"spent": {"waiting": []}}, {"member": 3}]
    lines = [line(6, "time_spent", "a", machine=0, **fields) for fields in bad]
    (tmp_path / "events").write_text("".join([start(0), good, *lines]))
    report = tool.json("report", "events")
    assert (report["damaged_lines"], report["shares"]["computing"]) == (len(bad), 1)
    assert "100% computing" in tool("report", "events", "--html").stdout


def test_machines_record_their_time_without_their_mpiexec(mpi, tool, go):
    job = mpi.start(PLANTED, "hangs", ranks=2, machines=2)
    job.wait_for("^ready")
    os.kill(job.pid, signal.SIGKILL)
    killed = time.time()
    later = {0, 1}.issubset
    eventually(
        lambda: later(r["machine"] for r in records(job, "time_spent") if r["time"] > killed)
    )
    go.touch()
    eventually(lambda: not job.pids())


def test_work_that_left_no_save_and_no_witness_gets_only_a_bound(mpi, tool, go):
    options = ["--team-size", 2, "--spare-machines", 1, *NO_OFFER_IS_SAVED]
    arguments = "stops_after_a_save", "saves=0", "work=0"
    job = mpi.start(PLANTED, *arguments, ranks=4, machines=3, options=options)
    tool("fault", "kill", "--machine", job.wait_for(r"team 1 attempt 1 stops on (\S+)")[1])
    job.wait_for("team 1 attempt 2 stops")
    go.touch()
    job.wait()
    (event,) = records(job, "restarted")
    assert event["at_most"] and event["step"] == -1 and "steps_lost" not in event
    report = tool.json("report", job.events)
    assert report["useful_share"] == report["shares"]["computing"]
    assert "up to" in tool("report", job.events).stdout


@pytest.mark.parametrize("has_folder", [False, True])
def test_earlier_tasks_are_unsaved_only_without_a_folder(mpi, tool, go, has_folder):
    job = mpi.start(PLANTED, "tasks", ranks=1, options=["--checkpoint-dir", "saves"] * has_folder)
    eventually(lambda: job.events.exists() and len(records(job, "time_spent")) >= 3)
    status = tool.json("status")
    share = status["loss_cost"]["on_disk"]["seconds"] / status["seconds"]
    assert share < 0.8 if has_folder else share >= 1
    go.touch()
    job.wait()


def test_the_report_counts_crews_that_were_told_between_totals(tool, tmp_path):
    first, second, third = (crew(0, 0, 2, world=world) for world in (1, 2, 3))
    lines = [
        start(0),
        line(3, "crews_ended", "a", machine=0, crews=[first, second]),
        line(4, "crews_ended", "b", machine=1, crews=[first]),
        line(6, "time_spent", "a", machine=0, seconds=6, spent={"computing": 6}, crews=[third]),
    ]
    (tmp_path / "events").write_text("".join(lines))
    (group,) = tool.json("report", tmp_path / "events")["groups"]
    assert group["spent"]["computing"] == 8
