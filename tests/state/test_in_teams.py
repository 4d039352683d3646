"""Saves outlive the attempts that made them, and belong to all teams."""

import os
import re
import signal

import pytest

from harness.faults import deliver
from harness.process import eventually, state
from teams.conftest import Teams

TWO_TEAMS = "-n 4 --team-size 2 --machines 5 --spare-machines 3 --checkpoint-every 0"


class SavingTeams(Teams):
    def __init__(self, mpi, home):
        super().__init__(mpi, home)
        self.program = mpi.program("state/saving_team")
        self.restores = 0

    def finish(self):
        for own in (self.home / "cues").iterdir():
            own.unlink()
        return super().finish()

    def restore(self, name, team, attempt=1):
        self.restores += 1  # so that the cue differs from the last
        self.order(f"restore {name} {self.restores}", team, attempt)
        return int(re.findall(rf"team {team} attempt {attempt} found (\S+)", self.output)[-1])


@pytest.fixture
def teams(mpi, tmp_path):
    return SavingTeams(mpi, tmp_path)


def test_teams_share_names_and_a_save_outlives_its_machine(teams):
    teams.start(TWO_TEAMS)
    assert teams.restore("tide", team=1) == -1
    teams.order("save tide 4", team=0)
    assert teams.restore("tide", team=1) == 4
    teams.order("offer tide 5", team=0)
    teams.await_event("save", name="tide", step=5)
    teams.crash(teams.places(0)[0])
    assert teams.restore("tide", team=0, attempt=2) == 5
    teams.order("drop tide", team=1)
    assert teams.restore("tide", team=0, attempt=2) == -1
    teams.finish()
    assert teams.attempts() == {0: 2, 1: 1}


@pytest.mark.parametrize("verb", ["save", "offer", "restore"])
def test_an_attempt_that_dies_in_a_call_holds_up_nobody(teams, points, verb):
    is_save = verb != "restore"
    # The first save has two members too.
    point = points.hold("joining_save" if is_save else "joining_restore", skip=3 if is_save else 1)
    teams.start(TWO_TEAMS)
    teams.order("save tide 4", team=0)
    teams.cue(f"{verb} tide 5", team=0)
    held = point.wait()
    assert teams.restore("tide", team=1) == 4
    assert not deliver(signal.SIGKILL, [held])
    assert teams.restore("tide", team=0, attempt=2) == 4
    teams.order("save tide 6", team=0, attempt=2)
    assert teams.restore("tide", team=1) == 6
    teams.finish()


def test_a_registrar_that_dies_at_the_commit_leaves_a_whole_save(teams, points):
    commit = points.hold("committing_save", skip=1)
    teams.start(TWO_TEAMS)
    teams.order("save tide 4", team=0)
    teams.cue("offer tide 5", team=0)
    engine = commit.wait()
    struck = {team for team in (0, 1) if teams.places(team)[0].group == os.getpgid(engine)}
    assert not deliver(signal.SIGKILL, [-os.getpgid(engine)])
    assert teams.restore("tide", team=1, attempt=2 if 1 in struck else 1) in (4, 5)
    teams.finish()


def test_the_save_of_a_frozen_attempt_never_replaces_that_of_the_next(teams, points):
    last = points.hold("joining_save", skip=3)
    teams.start(f"{TWO_TEAMS} --expel-after 5")
    teams.order("save tide 4", team=0)
    teams.cue("offer tide 9", team=0)
    last.wait()
    frozen = teams.places(0)[0]
    teams.signal_machine(frozen, signal.SIGSTOP)
    last.release()
    assert teams.restore("tide", team=0, attempt=2) == 4
    teams.order("save tide 5", team=0, attempt=2)
    teams.signal_machine(frozen, signal.SIGCONT)
    eventually(lambda: state(frozen.pid) == "Z")
    assert teams.restore("tide", team=1) == 5
    teams.finish()


def test_only_a_save_at_a_higher_step_starts_the_count_of_restarts_again(teams):
    teams.start("-n 2 --team-size 2 --max-restarts 1")
    for attempt, step in enumerate([1, 2, 3, 3], start=1):
        teams.order(f"save tide {step}", team=0, attempt=attempt)
        teams.kill(0, attempt)
    assert teams.processes[0].wait(check=False).returncode != 0
    assert teams.attempts() == {0: 4}


def test_a_later_job_has_the_last_saves_of_teams(mpi, tmp_path):
    for home in ("first", "second"):
        (tmp_path / home).mkdir()
    options = f"{TWO_TEAMS} --checkpoint-dir {tmp_path}/saves"
    first = SavingTeams(mpi, tmp_path / "first")
    first.start(options)
    first.order("save ebb 1", team=0)
    first.order("sync ebb", team=0)
    first.order("offer flood 2", team=1)
    first.finish()
    second = SavingTeams(mpi, tmp_path / "second")
    second.start(options)
    assert (second.restore("ebb", team=1), second.restore("flood", team=0)) == (1, 2)
    second.finish()


def refusal(teams, cue, team, attempt=1):
    teams.cue(cue, team, attempt)
    result = teams.processes[0].wait(check=False)
    assert result.returncode != 0, str(result)
    return result.stderr


@pytest.mark.parametrize("second", ["offer", "save"])
@pytest.mark.parametrize("first", ["offer", "save"])
def test_two_running_teams_cannot_use_one_name(teams, first, second):
    teams.start("-n 4 --team-size 2 --machines 2")
    teams.order(f"{first} tide 4", team=0)
    message = refusal(teams, f"{second} tide 1", team=1)
    assert f"team 1 may not {second} 'tide', which team 0" in message


def test_a_team_that_has_restored_the_offers_of_another_cannot_go_on_from_them(teams):
    teams.start(TWO_TEAMS)
    teams.order("offer tide 4", team=0)
    teams.await_event("save", name="tide", step=4)
    teams.kill(1)
    assert teams.restore("tide", team=1, attempt=2) == 4
    assert "which team 0 is offering" in refusal(teams, "offer tide 5", team=1, attempt=2)


def test_a_name_passes_on_by_a_save_a_drop_or_the_end_of_its_team(teams):
    # On one machine, the event shows that the other team can know of the end.
    teams.start("-n 4 --team-size 2 --checkpoint-every 0")
    teams.order("offer tide 3", team=0)
    teams.order("save tide 4", team=0)
    assert teams.restore("tide", team=1) == 4
    teams.order("offer tide 5", team=1)
    teams.order("drop tide", team=1)
    teams.order("offer tide 6", team=0)
    teams.cue("finish", team=0)
    teams.await_event("team_ended", team=0)
    teams.order("save tide 1", team=1)
    assert teams.restore("tide", team=1) == 1
    teams.finish()


def test_a_name_that_has_passed_on_does_not_pass_back_unread(teams):
    teams.start(TWO_TEAMS)
    teams.order("save tide 4", team=0)
    assert teams.restore("tide", team=1) == 4
    teams.order("save tide 5", team=1)
    assert "which team 1 has saved" in refusal(teams, "save tide 6", team=0)


def test_a_claim_outlives_its_registrar_and_its_attempt(teams, points):
    granted = points.watch("granting_claim")
    teams.start("-n 4 --team-size 2 --machines 5 --spare-machines 3")
    teams.order("offer tide 4", team=0)
    group = os.getpgid(granted.wait())
    attempts = [2 if teams.places(team)[0].group == group else 1 for team in (0, 1)]
    assert not deliver(signal.SIGKILL, [-group])
    if attempts[0] == 1:
        teams.kill(0)
    teams.places(0, attempt=2)
    assert "which team 0 is offering" in refusal(teams, "offer tide 1", 1, attempts[1])
