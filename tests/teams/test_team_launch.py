"""How a job with teams starts, and in what it is like any other job."""

import json
import re
import signal

import pytest

from harness.faults import deliver


@pytest.mark.parametrize(("size", "count"), [(1, 4), (2, 2), (4, 1)])
def test_each_team_has_a_world_of_its_own(teams, size, count):
    teams.start(f"-n 4 --team-size {size} --machines 2")
    begun = re.findall(r"team (\d+) attempt 1 rank (\d+) of (\d+) in (\d+)", teams.finish().stdout)
    wanted = [(team, rank, size, count) for team in range(count) for rank in range(size)]
    assert sorted(tuple(map(int, each)) for each in begun) == wanted


def test_a_job_without_teams_is_the_first_attempt_of_one(teams):
    teams.start("-n 2")
    assert "team 0 attempt 1 rank 1 of 2 in 1 " in teams.finish().stdout


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ("-n 6 --team-size 4", "--team-size 4 must divide the number of ranks, which is 6"),
        ("-n 2 --team-size 4", "must divide"),
        ("-n 2 --team-size 0", "--team-size"),
        ("-n 2 --team-size x", "--team-size"),
        ("-n 4 --team-size 2 --team-span 3", "--team-span 3 is more machines than a team has"),
        ("-n 4 --team-size 2 --team-span 0", "--team-span"),
        ("-n 4 --team-span 2", "--team-span is for teams, and needs --team-size"),
        ("-n 4 --max-restarts 2", "--max-restarts is for teams, and needs --team-size"),
        ("-n 4 --team-size 2 --max-restarts -1", "--max-restarts"),
    ],
)
def test_bad_options_start_nothing(teams, options, complaint):
    teams.start(options, "touch", "started")
    assert complaint in teams.end(2).stderr
    assert not (teams.home / "started").exists()


def test_a_missing_program_is_named_as_in_any_job(teams):
    teams.start("-n 2 --team-size 1", "./absent")
    assert "cannot run ./absent: no such program" in teams.end(127).stderr


def test_a_program_that_cannot_be_run_ends_the_job(teams):
    (teams.home / "script").write_text("#!/absent\n")
    (teams.home / "script").chmod(0o755)
    teams.start("-n 2 --team-size 1", "./script")
    assert "its interpreter or loader does not exist" in teams.end(126).stderr


@pytest.mark.parametrize(
    ("options", "wanted"),
    [
        ("-n 8 --team-size 2 --machines 2", ["00", "00", "11", "11"]),
        ("-n 4 --team-size 2 --machines 2 --map-by node", ["00", "11"]),
        ("-n 6 --team-size 2 --machines 2", ["00", "11", "01"]),
        ("-n 8 --team-size 4 --machines 5 --spare-machines 1", ["0011", "2233"]),
        ("-n 8 --team-size 2 --machines 4 --team-span 2", ["01", "01", "23", "23"]),
        ("-n 6 --team-size 3 --machines 2 --team-span 2", ["001", "011"]),
        ("-n 6 --team-size 2 --machines 3 --team-span 2", ["01", "01", "01"]),
        ("-n 8 --team-size 4 --machines 3 --spare-machines 1 --team-span 4", ["0011", "0011"]),
    ],
)
def test_where_teams_start(teams, options, wanted):
    teams.start(options)
    assert ["".join(map(str, teams.machines(team))) for team in range(len(wanted))] == wanted
    teams.finish()


def test_teams_leave_slots_of_a_hostfile_empty_to_stay_whole(teams, network):
    net = network(2)
    net.hostfile.write_text("".join(f"{address} slots=3\n" for address in net.addresses))
    for host in net.hosts:
        teams.start_share(net, host, "-n 4 --team-size 2")
    for team in net.hosts:
        assert {place.host for place in teams.places(team)} == {net.addresses[team]}
    teams.finish()
    teams.processes[1].wait()


def test_every_attempt_has_the_jobs_directory_environment_and_output(teams):
    script = 'echo "$PWD $ONE $TWO"; echo complaint >&2; exec "$0"'
    teams.start(
        "-n 2 --team-size 2 -l -x TWO=2", "sh", "-c", script, teams.program, env={"ONE": "1"}
    )
    teams.kill(0)
    teams.places(0, 2)
    result = teams.finish()
    for rank in range(4):
        assert f"[{rank}] {teams.home} 1 2\n" in result.stdout
        assert f"[{rank}] complaint\n" in result.stderr


def test_each_rank_runs_its_own_program_again(teams):
    script = 'echo "$1"; exec "$0"'
    first, second = (["sh", "-c", script, teams.program, name] for name in ("ocean", "ice"))
    teams.start("--team-size 2 -l -n 3", *first, ":", "-n", "1", *second)
    teams.kill(1)
    teams.places(1, 2)
    found = sorted(re.findall(r"\[(\d)\] (ocean|ice)\n", teams.finish().stdout))
    assert [name for _, name in found] == ["ocean"] * 3 + ["ice", "ocean", "ice"]


def test_the_input_goes_to_the_jobs_first_rank(teams):
    teams.start("-n 4 --team-size 2", stdin="tides")
    for team in (0, 1):
        teams.order("read", team)
        teams.cue("finish", team)
    assert re.findall(r"(team . attempt 1 rank .) read 'tides'", teams.end(0).stdout) == [
        "team 0 attempt 1 rank 0"
    ]


def test_status_and_events_name_teams_and_attempts(teams):
    teams.start("-n 4 --team-size 2 --machines 2")
    teams.places(1)
    teams.tool("fail", "3")
    host = teams.places(1, 2)[0].host
    assert f"team 1, attempt 2: 2 ranks (4-5) on {host}" in teams.tool("status")
    states = json.loads(teams.tool("status", "--json"))["rank_states"]
    assert [(each["team"], each["attempt"]) for each in states] == [(0, 1), (0, 1), (1, 2), (1, 2)]
    result = teams.finish()
    assert f"team 1 was ended because its rank 1 on {host} was killed by signal 9" in result.stderr
    assert f"team 1 started again on {host}" in result.stderr
    starts = sorted((each["team"], each["attempt"]) for each in teams.events("team_started"))
    assert starts == [(0, 1), (1, 1), (1, 2)]
    ends = sorted(
        (each["team"], each["attempt"], each["cause"]) for each in teams.events("team_ended")
    )
    assert ends == [(0, 1, "done"), (1, 1, "killed"), (1, 2, "done")]


@pytest.mark.parametrize("on_sigterm", ["die", "exit"])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_signal_to_mpiexec_ends_the_job_and_starts_no_team(teams, number, on_sigterm):
    job = teams.start(
        "-n 4 --team-size 2 --machines 3 --spare-machines 1",
        teams.program,
        f"on_sigterm={on_sigterm}",
    )
    teams.places(0), teams.places(1)
    deliver(number, [job.pid])
    assert teams.end(128 + number).seconds < 20, "it waited for the time that ranks have to save"
    assert len(teams.events("team_started")) == 2


def test_the_time_limit_ends_the_job(teams):
    teams.start("-n 2 --team-size 1 --timeout 1")
    teams.end(124)


def test_tidelock_stop_ends_the_job(teams):
    teams.start("-n 2 --team-size 1 --machines 2")
    teams.places(0), teams.places(1)
    teams.tool("stop")
    teams.end(143)
