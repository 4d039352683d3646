"""Which faults start a team again, where it then lies, and which end the job."""

import ctypes
import json
import re
import signal
import time

import pytest

from harness.faults import deliver
from harness.process import eventually, state

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
TWO_TEAMS = "-n 4 --team-size 2 --machines 2"
SPREAD = "-n 8 --team-size 2 --team-span 2 --machines 5 --spare-machines 1"


@pytest.mark.parametrize("errors", ["fatal", "return"])
def test_a_killed_rank_restarts_only_its_team(teams, errors):
    teams.start(TWO_TEAMS, teams.program, f"errors={errors}")
    old = teams.places(1)
    teams.kill(1)
    assert teams.machines(1, 2) == [1, 1]
    assert [state(place.pid) for place in old] == ["Z", "Z"]
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 2}


def test_an_evicted_rank_restarts_its_team(teams):
    teams.start(TWO_TEAMS)
    teams.cue("evict 1", 0)
    teams.places(0, 2)
    teams.finish()
    assert teams.attempts() == {0: 2, 1: 1}


@pytest.mark.parametrize("machine", [0, 3])
def test_only_the_ranks_of_a_crashed_machine_move(teams, machine):
    teams.start(SPREAD)
    before = [teams.machines(team) for team in range(4)]
    struck = [team for team in range(4) if machine in before[team]]
    teams.crash(teams.places(struck[0])[machine % 2])
    for team in struck:
        assert teams.machines(team, 2) == [4 if each == machine else each for each in before[team]]
    teams.finish()
    assert teams.attempts() == {team: 2 if team in struck else 1 for team in range(4)}


def test_a_team_that_lost_all_its_ranks_starts_again(teams):
    teams.start("-n 4 --team-size 2 --machines 3 --spare-machines 1")
    teams.crash(teams.places(0)[0])
    assert teams.machines(0, 2) == [2, 2]
    teams.finish()
    assert teams.await_event("team_ended", team=0, attempt=1)["cause"] == "machine"


def test_no_attempt_starts_until_a_silent_machine_of_the_last_is_expelled(teams):
    teams.start(f"{SPREAD} --expel-after 5")
    silent = teams.places(2)[1]
    teams.signal_machine(silent, signal.SIGSTOP)
    teams.kill(2, rank=0)
    teams.kill(0)
    assert teams.machines(0, 2) == [0, 1]
    assert teams.machines(2, 2) == [2, 4]
    expelled = teams.await_event("machine_expelled", host=silent.host)
    assert expelled["time"] - 0.5 <= teams.await_event("team_started", team=2, attempt=2)["time"]
    teams.places(3, 2)
    teams.signal_machine(silent, signal.SIGCONT)
    eventually(lambda: state(silent.pid) == "Z")
    teams.finish()
    assert teams.attempts() == {0: 2, 1: 1, 2: 2, 3: 2}


def test_a_rank_that_stays_paused_counts_as_lost(teams):
    teams.start(f"{TWO_TEAMS} --expel-after 5")
    paused, began = teams.places(0)[1], time.monotonic()
    assert not deliver(signal.SIGSTOP, [paused.pid])
    teams.places(0, 2)
    assert time.monotonic() - began >= 5
    assert "was paused for 5 s (--expel-after)" in teams.finish().stderr
    assert teams.attempts() == {0: 2, 1: 1}


def test_a_rank_that_a_debugger_holds_is_not_lost(teams):
    teams.start(f"{TWO_TEAMS} --expel-after 5")
    held, ptrace = teams.places(0)[1].pid, ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, held, 0, 0) == ptrace(PTRACE_INTERRUPT, held, 0, 0) == 0
    assert teams.await_event("rank_stopped", rank=1)["cause"] == "debugger"
    time.sleep(2)  # that event comes after 5 s
    assert ptrace(PTRACE_DETACH, held, 0, 0) == 0
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1}


def test_a_suspended_job_loses_no_team(teams):
    job = teams.start(f"{TWO_TEAMS} --expel-after 5")
    pids = [place.pid for team in (0, 1) for place in teams.places(team)]
    deliver(signal.SIGTSTP, [job.pid])
    eventually(lambda: all(state(pid) == "T" for pid in [job.pid, *pids]))
    time.sleep(6)
    assert not deliver(signal.SIGCONT, [job.pid])
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1}


@pytest.mark.parametrize(
    ("cue", "status"),
    [("abort 7", 7), ("abort 0", 1), ("exit 3", 3), ("finish 4", 4), ("raise 6", 134), ("err", 6)],
)
def test_a_failure_of_the_program_ends_the_job(teams, cue, status):
    teams.start(TWO_TEAMS)
    teams.places(0), teams.places(1)
    teams.cue(cue, 1)
    assert "team 1 failed: " in teams.end(status).stderr
    assert len(teams.events("team_started")) == 2


def test_an_abort_after_a_pause_ends_only_that_attempt(teams):
    teams.start(TWO_TEAMS)
    paused = teams.places(1)[0]
    assert not deliver(signal.SIGSTOP, [paused.pid])
    teams.await_event("rank_stopped", rank=2)
    teams.cue("abort 7", 1)
    assert not deliver(signal.SIGCONT, [paused.pid])
    teams.places(1, 2)
    teams.cue("abort 8", 1, 2)
    teams.end(8)


def test_an_abort_after_a_silence_ends_only_that_attempt(teams):
    teams.start("-n 2 --team-size 2 --machines 2 --expel-after 60")  # so nobody has a majority
    silent = teams.places(0)[1]
    teams.signal_machine(silent, signal.SIGSTOP)
    teams.await_event("machine_unreachable", host=silent.host)
    teams.cue("abort 7", 0)
    teams.signal_machine(silent, signal.SIGCONT)
    teams.places(0, 2)
    teams.finish()


@pytest.mark.parametrize(
    ("option", "limit"), [("", 5), ("--max-restarts 0", 0), ("--max-restarts 2", 2)]
)
def test_a_team_that_is_killed_too_often_fails_the_job(teams, option, limit):
    teams.start(f"{TWO_TEAMS} {option}")
    teams.cue("finish", 0)
    for attempt in range(1, limit + 2):
        teams.kill(1, attempt)
    assert f"team 1 was killed more than {limit} times in a row" in teams.end(137).stderr
    assert teams.attempts()[1] == limit + 1


def test_only_the_loss_of_its_own_machine_starts_a_teams_count_again(teams):
    teams.start("-n 2 --team-size 1 --machines 4 --spare-machines 2 --max-restarts 1")
    teams.kill(0, 1)
    teams.crash(teams.places(0, 2)[0])
    teams.kill(0, 3)
    teams.crash(teams.places(1)[0])
    teams.places(1, 2)
    teams.kill(0, 4)
    assert "team 0 was killed more than 1 time in a row" in teams.end(137).stderr


def test_only_its_own_save_at_a_higher_step_starts_a_teams_count_again(teams):
    teams.start(f"{TWO_TEAMS} --max-restarts 1", teams.program, "offers=0")
    for attempt, step in enumerate([5, 6, 7], 1):
        teams.order(f"save {step}", 1, attempt)
        teams.await_event("save", name="team 1", step=step)
        teams.kill(1, attempt)
        assert teams.restored_step(1, attempt + 1) == step
    teams.order("save 9", 0)
    teams.order("save 7", 1, 4)
    teams.kill(1, 4)
    assert "team 1 was killed more than 1 time in a row" in teams.end(137).stderr


def test_a_team_that_waits_keeps_its_save(teams):
    teams.start("-n 6 --team-size 2 --machines 3", teams.program, "offers=0")
    teams.order("save 3", 1)
    teams.crash(teams.places(1)[0])
    teams.await_event("team_waiting", team=1)
    teams.cue("finish", 0)
    assert teams.restored_step(1, 2) == 3
    teams.finish()


def test_the_folder_has_the_last_saves_of_a_job_whose_teams_were_all_struck(teams):
    options = f"{TWO_TEAMS} --checkpoint-dir saves"
    teams.start(options, teams.program, "offers=0")
    teams.kill(0), teams.kill(1)
    for team in (0, 1):
        teams.order(f"save {team + 4}", team, 2)
        teams.cue("finish", team, 2)
    teams.end(0)
    listed = json.loads(teams.tool("checkpoints", teams.home / "saves", "--json"))["checkpoints"]
    assert sorted((each["name"], each["step"]) for each in listed) == [("team 0", 4), ("team 1", 5)]


def test_a_team_waits_for_the_slots_of_one_that_finishes(teams):
    teams.start("-n 6 --team-size 2 --machines 3")
    teams.crash(teams.places(1)[0])
    teams.await_event("team_waiting", team=1)
    teams.cue("finish", 2)
    assert teams.machines(1, 2) == [2, 2]
    assert "team 1 waits for free slots" in teams.finish().stderr


def test_two_halves_of_teams_make_one(teams):
    teams.start("-n 4 --team-size 2 --team-span 2 --machines 2")
    teams.places(1)
    teams.crash(teams.places(0)[1])
    teams.await_event("team_waiting")
    teams.finish()
    assert teams.machines(0, 2) == teams.machines(1, 2) == [0, 0]


def test_a_team_waits_for_a_machine_that_is_added(teams):
    teams.start("-n 2 --team-size 2 --machines 2")
    teams.crash(teams.places(0)[0])
    teams.await_event("team_waiting", team=0)
    teams.tool("add")
    assert teams.machines(0, 2) == [2, 1]
    teams.finish()


def test_a_killed_attempt_takes_its_scripts_and_their_children_along(teams):
    script = 'sleep 600 & echo "monitor $!"; "$0"; status=$?; kill $!; exit $status'
    teams.start("-n 2 --team-size 2", "sh", "-c", script, teams.program)
    teams.places(0)
    monitors = [int(pid) for pid in re.findall(r"monitor (\d+)", teams.output)]
    teams.tool("fail", "0")
    teams.places(0, 2)
    eventually(lambda: [state(pid) for pid in monitors] == ["Z", "Z"])
    teams.finish()


@pytest.mark.parametrize("on_sigterm", ["die", "exit"])
def test_sigterm_to_all_processes_of_a_host_moves_its_teams(teams, on_sigterm):
    teams.start(SPREAD, teams.program, f"on_sigterm={on_sigterm}")
    teams.places(3)
    deliver(signal.SIGTERM, [-teams.places(2)[1].group])
    assert teams.machines(2, 2) == teams.machines(3, 2) == [2, 4]
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1, 2: 2, 3: 2}


def test_a_team_that_waits_starts_on_a_host_that_joins(teams, network):
    net = network(3)
    net.hostfile.write_text("".join(f"{address}\n" for address in net.addresses[:2]))
    for host in (0, 1):
        teams.start_share(net, host, "-n 2 --team-size 1")
    teams.places(0)
    teams.crash(teams.places(1)[0])
    teams.await_event("team_waiting", team=1)
    first, _, new = net.addresses
    joiner = teams.start(
        f"--join {first} --self {new} --key-file {net.key_file}", prefix=net.prefix(2)
    )
    assert teams.places(1, 2)[0].host == new
    teams.finish()
    joiner.wait()
