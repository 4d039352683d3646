"""A team is done only on proof, and a silence that touched it excuses its failure."""

import signal
import time
from pathlib import Path

import pytest

from harness.faults import deliver
from harness.process import eventually, state

WITH_SPARE = "-n 1 --team-size 1 --machines 3 --spare-machines 1"
STEP = '"$0"; (echo "step $PPID"; until [ -e go ]; do sleep .02; done; echo 42 > result) &'


def with_second(teams, options, script, **settings):
    """Team 1 runs the script, whose $0 is the program."""
    second = ["-n", "1", "bash", "-c", script, teams.program]
    return teams.start(options, teams.program, ":", *second, **settings)


@pytest.mark.parametrize("other", ["works", "is done"])
def test_a_step_that_is_lost_with_its_machine_starts_its_team_again(teams, other):
    with_second(teams, WITH_SPARE, STEP)
    place = teams.places(1)[0]
    if other == "is done":
        teams.cue("finish", 0)
        teams.await_event("team_ended", team=0)
    teams.cue("finish", 1)
    teams.await_output(lambda output: "step" in output and state(place.pid) == "Z")
    time.sleep(1)  # in which it would have passed for done
    deliver(signal.SIGKILL, [-place.group])
    teams.places(1, 2)
    (teams.home / "go").touch()
    teams.finish()
    assert (teams.home / "result").read_text() == "42\n"


def test_a_step_has_as_long_as_other_teams_work(teams):
    with_second(teams, f"{WITH_SPARE} --linger 1", STEP)
    teams.cue("finish", 1)
    teams.await_output(lambda output: "step" in output)
    time.sleep(2)
    assert not teams.events("team_ended")
    (teams.home / "go").touch()
    assert teams.await_event("team_ended", team=1)["cause"] == "done"
    teams.finish()


def test_a_step_that_fails_cuts_no_other_team_short(teams):
    with_second(teams, WITH_SPARE, '"$0"; (sleep .3; exit 3) &')
    teams.cue("finish", 1)
    assert teams.await_event("team_ended", team=1)["cause"] == "program"
    teams.cue("finish")
    result = teams.end(1)
    assert "team 0 attempt 1 rank 0 finished" in result.stdout
    assert "team 1 failed: output may be lost" in result.stderr


def test_a_monitor_gives_its_slot_to_a_team_that_waits(teams):
    script = 'mkdir first && sleep 600 & exec "$0"'
    teams.start(
        "-n 1 --team-size 1 --machines 2 --linger 1",
        *("sh", "-c", script, teams.program, ":", "-n", "1", teams.program),
    )
    teams.places(0)
    teams.crash(teams.places(1)[0])
    teams.await_event("team_waiting", team=1)
    teams.cue("finish")
    result = teams.end(1)
    assert "team 1 attempt 2 rank 0 finished" in result.stdout
    assert "left running had to be killed" in result.stderr
    assert [event["cause"] for event in teams.events("leftovers_killed")] == ["sleep"]


def test_the_job_answers_for_a_step_whose_team_gave_way(teams):
    script = '"$0"; (until [ -e go ]; do sleep .02; done; exit 3) &'
    options = "-n 1 --team-size 1 --machines 2 --linger 1"
    teams.start(options, "bash", "-c", script, teams.program, ":", "-n", "1", teams.program)
    teams.places(0)
    teams.crash(teams.places(1)[0])
    teams.await_event("team_waiting", team=1)
    teams.cue("finish", 0)
    teams.places(1, 2)
    (teams.home / "go").touch()
    teams.cue("finish")
    assert "exited with status 3" in teams.end(1).stderr


@pytest.fixture
def late_reader(teams):
    """A prefix that sends mpiexec's output to a reader which begins once `read` exists."""
    reader = "until [ -e read ]; do sleep .02; done; cat > printed"
    return ["bash", "-c", f'set -o pipefail; "$@" | ({reader})', "bash"]


def test_output_that_is_lost_with_its_host_starts_its_team_again(teams, late_reader):
    script = "echo the report; echo $PPID > draft; mv draft engine"
    filler = "seq 100000; sleep .2; : > filled; until [ -e go ]; do sleep .02; done"
    first = ["sh", "-c", filler, ":", "-n", "1", "sh", "-c"]
    wait = "until [ -e filled ]; do sleep .02; done; "
    teams.start(WITH_SPARE, *first, wait + script, prefix=late_reader)
    eventually((teams.home / "engine").exists)
    time.sleep(1)  # in which it would have passed for done
    engine = int((teams.home / "engine").read_text())
    agent = int(Path(f"/proc/{engine}/stat").read_text().split()[3])
    deliver(signal.SIGKILL, [agent, -engine])
    (teams.home / "read").touch()
    teams.await_event("team_started", team=1, attempt=2)
    (teams.home / "go").touch()
    teams.end(0)
    assert "the report\n" in (teams.home / "printed").read_text()


def test_a_reader_that_is_away_costs_a_step_none_of_its_time(teams, late_reader):
    teams.start("--team-size 1 -n 1 --linger 1", "sh", "-c", "seq 2000000 &", prefix=late_reader)
    time.sleep(3)
    (teams.home / "read").touch()
    teams.end(0)
    assert (teams.home / "printed").read_text().endswith("\n2000000\n")


def test_an_attempt_that_never_reaches_mpi_init_fails_the_job(teams):
    script = 'mkdir first && exec "$0"; ./absent | cat'
    teams.start("-n 1 --team-size 1", "sh", "-c", script, teams.program)
    teams.kill(0)
    assert "team 0 ended without calling MPI_Init" in teams.end(1).stderr


def test_a_command_that_is_killed_after_the_program_starts_its_team_again(teams):
    script = """"$0"; sh -c 'mkdir first && kill -9 $$; true'; exit $?"""
    teams.start("-n 1 --team-size 1", "sh", "-c", script, teams.program)
    teams.finish()
    assert teams.attempts() == {0: 2}


def test_the_scripts_of_a_killed_attempt_run_no_further_command(teams):
    script = '"$0"; echo went on with $?'
    teams.start("-n 8 --team-size 8", "sh", "-c", script, teams.program)
    teams.kill(0)
    teams.places(0, 2)
    assert teams.finish().stdout.count("went on with 137") <= 1  # that of the rank that was struck


@pytest.mark.parametrize(("struck", "status"), [(1, 0), (2, 7)])
def test_only_a_silence_that_touched_a_team_explains_its_abort(teams, struck, status):
    teams.start("-n 5 --team-size 1 --machines 5")  # two that are silent are not expelled early
    silent = [teams.places(team)[0] for team in (struck, 4)]
    teams.places(1)
    for place in silent:
        teams.signal_machine(place, signal.SIGSTOP)
    for place in silent:
        teams.await_event("machine_unreachable", host=place.host)
    teams.cue("abort 7", 1)
    for place in silent:
        deliver(signal.SIGCONT, [-place.group])
    if status == 0:
        assert teams.await_event("team_ended", team=1)["cause"] in ("stalled", "machine")
        teams.cue("finish")
    teams.end(status)


def test_a_lock_that_only_its_host_knows_to_be_lost_starts_the_team_again(teams, network):
    net = network(5)
    for host in net.hosts:
        teams.start_share(net, host, "-n 5 --team-size 1")
    teams.order("open", 0)
    holders = teams.await_event("window_placed")["holders"]
    holder, waiter = (team for team in range(5) if team not in holders)
    teams.order("lock", holder)
    net.cut([holder], holders[:1])
    teams.order("lock", waiter)
    teams.cue("finish", waiter)
    net.heal()
    teams.cue("put", holder)
    assert teams.await_event("team_ended", team=holder)["cause"] == "stalled"
    teams.finish()


@pytest.mark.parametrize(("fault", "status"), [(signal.SIGSTOP, 0), (signal.SIGKILL, 7)])
def test_a_failure_beside_an_expelled_forerunner_is_tried_again(teams, fault, status):
    teams.start("-n 1 --team-size 1 --machines 4 --spare-machines 3 --max-restarts 0")
    old = teams.places(0)[0]
    teams.cue("abort 7", 0, 2)
    teams.signal_machine(old, fault)
    if status == 0:
        teams.cue("abort 7", 0, 3)
        lost = teams.await_event("team_ended", attempt=1)
        assert teams.await_event("team_started", attempt=4)["time"] - lost["time"] > 2.5
        deliver(signal.SIGCONT, [-old.group])
        teams.cue("finish")
    teams.end(status)


def test_a_team_that_finishes_during_a_stop_is_not_done_before_its_step(teams):
    script = STEP.replace('"$0"', '"$0" offers=0')
    options = "-n 1 --team-size 1 --checkpoint-dir saves --grace 2"
    job = teams.start(options, "bash", "-c", script, teams.program)
    teams.cue("finish")
    teams.await_output(lambda output: "\nstep " in output)
    deliver(signal.SIGTERM, [job.pid])
    teams.end(75)
    assert "done" not in [each["cause"] for each in teams.events("team_ended")]
