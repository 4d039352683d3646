"""At a stop or a move, each group saves, and its world then stands still."""

import re
import signal

import pytest

from harness.faults import deliver
from harness.process import eventually, send_signal
from state.test_members import NEVER


def start(teams, options, *words, count=1):
    program = teams.mpi.program("state/last_steps")
    job = teams.start(f"{options} --checkpoint-every 1000", program, *words)
    teams.await_output(lambda output: output.count(" runs\n") == count)
    return job


def stop(teams, options, *words, count=1):
    """Returns the step that was saved last, by name."""
    job = start(teams, f"{options} --checkpoint-dir saves --grace 1000", *words, count=count)
    send_signal([job.pid], signal.SIGTERM)
    assert "not written" not in teams.end(75).stderr
    return {save["name"]: save["step"] for save in teams.events("save")}


def logged(teams, name):
    return [int(line) for line in (teams.home / f"{name}.1.log").read_text().split()]


@pytest.mark.parametrize("server", [0, 1])
def test_no_step_follows_the_last_save_of_a_stop(teams, points, server):
    standing = points.watch("standing_still")
    saved = stop(teams, "-n 4 --machines 2", f"server={server}")
    standing.wait()
    assert logged(teams, "run0.0") == list(range(saved["run0.0"] + 1))


@pytest.mark.parametrize("options", ["", "--team-size 4"])
def test_no_group_keeps_another_from_its_last_save(teams, options):
    saved = stop(teams, f"-n 4 --machines 2 {options}", "groups=4")
    assert len(saved) == 4
    for name, step in saved.items():
        assert step >= 39 and step in logged(teams, name)


@pytest.mark.parametrize("groups", [1, 2])
def test_a_move_saves_the_groups_of_all_machines(teams, groups):
    start(teams, "-n 4 --team-size 4 --machines 3 --spare-machines 1", f"groups={groups}")
    teams.tool("drain", "1")
    found = teams.await_output(
        lambda output: len(steps := re.findall(r"(\S+) found (\d+)\n", output)) == groups and steps
    )
    for name, step in found:
        assert 39 <= int(step) in logged(teams, name)
    if groups == 1:
        assert logged(teams, "run0.0")[-1] == int(found[0][1])


def test_a_member_that_is_stopped_saves_the_groups_of_all_machines(members):
    members.begin(f"--members 1 --machines 2 --slots 1 {NEVER}", "state/last_steps", "groups=2")
    members.await_line("0/1", "runs")
    members.tool("stop", "--member", "0")
    eventually(lambda: len(members.on_disk()) == 2)
    assert min(members.on_disk().values()) >= 39


@pytest.mark.parametrize("ranks", [1, 4])
def test_steps_that_have_become_slow_meet_within_seconds(teams, ranks):
    assert stop(teams, f"-n {ranks} --machines {min(ranks, 2)}", "quick=3000000")["run0.0"] > 3e6


def test_a_stop_waits_for_the_second_offer_of_a_name(teams):
    assert stop(teams, "-n 2", "seldom=6")["seldom"] == 639


def test_no_team_stands_still_with_a_lock_that_another_needs(teams):
    saved = stop(teams, "-n 4 --team-size 1 --machines 3", "lock=1", count=4)
    assert len(saved) == 4


def test_work_that_keeps_being_lost_comes_due(teams):
    options = "-n 1 --team-size 1 --checkpoint-every 3 --max-restarts 1000"
    teams.start(options, teams.mpi.program("state/last_steps"), "dies=1")
    by_later = teams.await_output(lambda _: [e for e in teams.events("save") if e["rank"] > 0])
    assert by_later[0]["step"] > teams.events("save")[0]["step"]


def test_a_saver_that_dies_during_a_stop_is_named_and_not_awaited(teams, points):
    joining = points.hold("joining_save")
    job = start(teams, "-n 2 --team-size 1 --checkpoint-dir saves --grace 1000", count=2)
    send_signal([job.pid], signal.SIGTERM)
    assert not deliver(signal.SIGKILL, [joining.wait()])
    said = teams.end(75).stderr
    [saved] = teams.events("save")
    [missed] = {"run0.0", "run1.0"} - {saved["name"]}
    assert f'"{missed}": not written to disk' in said
