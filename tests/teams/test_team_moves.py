"""Teams that offer saves leave machines that are draining, slow or crowded."""

import os
import signal
import time

import pytest

from harness.faults import deliver
from harness.process import eventually, state
from members.machines import engine_of as parent_of

# No save comes by itself, so one that is restored was made for the move.
NO_SAVES = "--checkpoint-every 600"
SPREAD = f"-n 8 --team-size 2 --team-span 2 --machines 5 --spare-machines 1 {NO_SAVES}"


def start(teams, options, count, offers=1):
    teams.start(options, teams.program, f"offers={offers}")
    for team in range(count):
        teams.order("go on", team)
        (teams.home / f"cues/{team}.1").unlink()


def assert_moved(teams, team, cause, machines):
    assert teams.machines(team, 2) == machines
    assert teams.await_event("team_ended", team=team, attempt=1)["cause"] == cause
    assert teams.restored_step(team, 2) > 0


def test_teams_save_and_leave_a_draining_machine(teams):
    start(teams, f"{SPREAD} --max-restarts 0", 4)
    teams.tool("drain", "3")
    for team in (2, 3):
        assert_moved(teams, team, "drained", [2, 4])
    teams.await_event("machine_retired", machine=3)
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1, 2: 2, 3: 2}


def test_a_team_stays_on_a_draining_machine_until_there_is_room(teams):
    start(teams, f"-n 6 --team-size 2 --machines 3 {NO_SAVES}", 3)
    teams.tool("drain", "1")
    teams.await_event("machine_draining")
    time.sleep(3)  # a save for a move would begin within 2 s
    assert not teams.events("team_ended")
    teams.cue("finish", 2)
    assert_moved(teams, 1, "drained", [2, 2])
    teams.finish()
    assert not teams.events("team_waiting")


def test_two_draining_machines_do_not_count_on_the_same_room(teams):
    start(teams, f"-n 6 --team-size 2 --machines 3 {NO_SAVES}", 3)
    for machine in (1, 2):
        teams.tool("drain", machine)
        teams.await_event("machine_draining", machine=machine)
    teams.cue("finish", 0)
    assert_moved(teams, 1, "drained", [0, 0])
    teams.cue("finish", 1, 2)
    assert_moved(teams, 2, "drained", [0, 0])
    teams.finish()
    assert not teams.events("team_waiting")


def test_a_team_that_makes_no_offers_finishes_where_it_is(teams):
    start(teams, SPREAD, 4, offers=0)
    teams.tool("drain", "3")
    teams.await_event("machine_draining")
    time.sleep(3)  # a save for a move would begin within 2 s
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1, 2: 1, 3: 1}


def test_sigterm_to_one_host_drains_it(teams):
    start(teams, SPREAD, 4)
    engine = teams.places(2)[1].group
    deliver(signal.SIGTERM, [parent_of(engine)])
    for team in (2, 3):
        assert_moved(teams, team, "drained", [2, 4])
    eventually(lambda: state(engine) == "Z")
    teams.finish()


def test_sigterm_to_one_host_has_its_teams_save_even_if_they_must_then_wait(teams):
    start(teams, f"-n 6 --team-size 2 --machines 3 {NO_SAVES}", 3)
    deliver(signal.SIGTERM, [parent_of(teams.places(1)[0].group)])
    teams.await_event("team_waiting", team=1)
    teams.cue("finish", 2)
    assert_moved(teams, 1, "drained", [2, 2])
    teams.finish()


def test_sigterm_to_one_hosts_own_mpiexec_drains_it(teams, network):
    net = network(3)
    options = f"-n 2 --team-size 1 --spare-machines 1 {NO_SAVES}"
    shares = [
        teams.start_share(net, host, options, teams.program, "offers=1") for host in net.hosts
    ]
    teams.order("go on", 1)
    deliver(signal.SIGTERM, [shares[1].pid])
    assert teams.places(1, 2)[0].host == net.addresses[2]
    assert teams.restored_step(1, 2) > 0
    shares[1].wait(check=False)
    teams.finish()
    shares[2].wait()


def test_a_job_ends_with_its_saves_on_disk_once_every_host_has_had_sigterm(teams, network):
    net = network(3)
    options = f"-n 3 --team-size 1 --checkpoint-dir saves {NO_SAVES}"
    shares = [
        teams.start_share(net, host, options, teams.program, "offers=1") for host in net.hosts
    ]
    for team in net.hosts:
        teams.order("go on", team)
    began = time.monotonic()
    deliver(signal.SIGTERM, [share.pid for share in shares])
    for share in shares:
        assert share.wait(check=False).returncode != 0
    assert time.monotonic() - began < 20, "it sat out the time that ranks have to save"
    listed = teams.tool("checkpoints", teams.home / "saves")
    assert all(f"team {team}" in listed for team in net.hosts)


@pytest.mark.cores(2)
@pytest.mark.whole_cores
def test_the_last_teams_spread_over_the_machines_of_those_that_are_done(teams, preload):
    free, crowded = sorted(os.sched_getaffinity(0))
    preload("quiet_host")  # or else other work could fill one machine, or slow the other
    options = f"-n 4 --team-size 1 --machines 2 {NO_SAVES}"
    teams.start(options, teams.program, "offers=1", "works=1", env={"IDLE_CORE": str(free)})
    assert [teams.machines(team) for team in range(4)] == [[0], [0], [1], [1]]
    cores = [os.sched_getaffinity(teams.places(team)[0].pid) for team in range(4)]
    assert cores == [{free}, {free}, {crowded}, {crowded}]
    teams.await_event("time_spent", machine=0)  # by then it knows which core its ranks use
    for team in (0, 1):
        teams.cue("finish", team)
    assert_moved(teams, 3, "slow", [0])
    assert teams.await_event("team_ended", team=3)["reason"].endswith("-m1 is crowded")
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1, 2: 1, 3: 2}


def test_a_team_that_loses_a_rank_does_not_go_back_to_a_slow_machine(teams):
    start(teams, SPREAD, 4, offers=0)
    group = teams.places(2)[1].group
    slow_down(teams, group, 0.7, 0.3)
    teams.kill(2, rank=0)
    assert teams.machines(2, 2) == [2, 4]
    teams.finish()


def slow_down(teams, group, stopped, running, moves=0):
    """Until it is named, and so many teams have started again."""
    deadline = time.monotonic() + 120
    while not teams.events("machine_slow") or moves > sum(
        each["attempt"] > 1 for each in teams.events("team_started")
    ):
        assert time.monotonic() < deadline, "it was never found slow, or never left"
        os.killpg(group, signal.SIGSTOP)
        time.sleep(stopped)
        os.killpg(group, signal.SIGCONT)
        time.sleep(running)


def test_teams_save_and_leave_a_slow_machine(teams):
    start(teams, SPREAD, 4)
    slow_down(teams, teams.places(2)[1].group, 0.7, 0.3, moves=2)
    for team in (2, 3):
        assert_moved(teams, team, "slow", [2, 4])
    teams.finish()


def test_teams_save_and_leave_a_machine_that_is_not_sick_but_sets_their_pace(teams):
    start(teams, SPREAD, 4)
    slow_down(teams, teams.places(2)[1].group, 0.25, 0.25)
    for team in (2, 3):
        assert_moved(teams, team, "slow", [2, 4])
    teams.finish()
    assert teams.attempts() == {0: 1, 1: 1, 2: 2, 3: 2}
