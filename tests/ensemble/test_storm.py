"""The benchmark's storm: its plan of strikes, and its verdict."""

import json
import re
import shutil
import subprocess
from argparse import Namespace
from pathlib import Path
from types import SimpleNamespace

import pytest

STORM = Path(__file__).parents[2] / "bench/storm"


@pytest.fixture
def plan(monkeypatch):
    monkeypatch.syspath_prepend(STORM)
    from storm_plan import plan_strikes

    usual = {"machines": 32, "spare_machines": 10, "rack": 8, "slow_at": 6, "losses": 200}
    usual |= {"interval": 60, "away": 60, "time_limit": 1e6, "random": False, "only": None}
    usual |= {"stop_at": 0, "twice_at": 0, "twice_after": 10, "first_at": None}
    return lambda **settings: plan_strikes(Namespace(**usual | settings))


def check_that_hosts_are_up(strikes):
    back_at = {}
    for strike in strikes:
        assert strike.at > back_at.get(strike.host, 0)
        back_at[strike.host] = strike.back_at


@pytest.mark.parametrize("seed", range(3))
def test_the_plan_strikes_only_hosts_that_are_up(plan, seed):
    strikes = plan(seed=seed)
    assert [strike.kind for strike in strikes[:11]] == ["kill", "silence", *["kill"] * 8, "silence"]
    assert [strike.at for strike in strikes if strike.kind == "slow"] == [360]
    assert sorted(strike.host for strike in strikes[:32]) == list(range(32))
    check_that_hosts_are_up(strikes)


def test_a_random_plan_has_the_same_rate_and_spares_some_hosts(plan):
    strikes = plan(seed=1, random=True, interval=8, rack=0, slow_at=0, losses=1000)
    assert strikes[-1].at / len(strikes) == pytest.approx(8, rel=0.1)
    assert sum(strike.kind == "kill" for strike in strikes) == pytest.approx(500, rel=0.15)
    check_that_hosts_are_up(strikes)
    assert len(plan(seed=1, random=True, interval=0.1)) < 42  # all before the first is back


def test_a_second_loss_strikes_the_replacement_and_keeps_the_beat(plan):
    strikes = plan(seed=1, rack=0, slow_at=0, stop_at=1, twice_at=3, losses=5)
    assert [(strike.kind, strike.at) for strike in strikes] == [
        ("kill", 60),
        ("stop", 75),
        ("silence", 120),
        ("kill", 130),
        ("kill", 180),
        ("silence", 240),
    ]
    assert strikes[3].host == 33  # the second spare
    check_that_hosts_are_up(strikes)


def test_a_restart_is_charged_to_the_loss_that_caused_it(monkeypatch):
    monkeypatch.syspath_prepend(STORM)
    from storm_losses import losses_of

    struck = [
        {"loss": loss, "host": host, "kind": "kill", "time": 10 * loss}
        for loss, host in enumerate("aba", 1)
    ]
    events = []
    for attempt, each in enumerate(struck, 1):
        time, team = each["time"], {"team": 0, "attempt": attempt, "hosts": ["a", "b"]}
        events += [
            {"event": "team_started", "time": time - 8, **team},
            {**each, "event": "machine_crashed", "machine": attempt, "time": time + 0.5},
            {"event": "team_ended", "time": time + 1, **team},
            {"event": "restarted", "time": time + 2 + attempt, **team, "attempt": attempt + 1},
        ]
    assert [loss.until_all_compute() for loss in losses_of(struck, events)] == [3, 4, 5]


@pytest.mark.parametrize("design", [[], ["--mending", "10"]], ids=["teams", "mending"])
def test_the_verdict_notices_a_healthy_rank_that_was_lost(mpi, tmp_path, design):
    def storm(*options):
        command = [STORM / "storm.py", mpi.build, "--results", tmp_path, "--losses", "0", *options]
        command += ["--machines", "3", "--spare-machines", "1", "--slots", "2", *design]
        command += ["--team-size", "3", "--model", "--steps 30 --tile 16 --members 4"]
        command += ["--bound", "--warm-up 0 --seconds 0.1"]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    done = storm()
    assert done.returncode == 0 and "The answers are the same" in done.stdout, done
    with (tmp_path / "storm/hosts/all/events").open("a") as events:
        failure = {"event": "rank_failed", "time": 0, "rank": 1, "host": "unstruck"}
        print(json.dumps(failure), file=events)
    done = storm("--stages", "compare")
    assert done.returncode == 1 and "Healthy ranks lost: 1." in done.stdout, done


def test_a_shorter_calm_run_vouches_only_for_its_own_members(mpi, tmp_path):
    def storm(stage, model):
        command = [STORM / "storm.py", mpi.build, "--results", tmp_path, "--losses", "0"]
        command += ["--machines", "2", "--spare-machines", "0", "--slots", "1", "--team-size", "2"]
        command += ["--model", f"--tile 16 {model}", "--stages", stage, "compare"]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    storm("calm", "--steps 20 --members 3")
    done = storm("storm", "--steps 30 --members 3")
    assert done.returncode == 1 and "NOT COMPARABLE" in done.stdout, done
    done = storm("calm-again", "--steps 30 --members 2")
    assert done.returncode == 0 and "the same for the first 2 of 3 members" in done.stdout, done
    shutil.rmtree(tmp_path / "calm-again")
    done = storm("calm-again", "--steps 30 --members 2 --seed 7")
    assert done.returncode == 1 and "DIFFERENT" in done.stdout, done


def test_hosts_that_share_no_folder_print_the_whole_table(mpi, network, tmp_path):
    net, folder = network(16), tmp_path / "own"
    folder.mkdir()
    command = [STORM / "storm.py", mpi.build, "--results", folder / "results", "--losses", 0]
    command += [
        "--machines",
        16,
        "--spare-machines",
        0,
        "--slots",
        1,
        "--mpiexec=--checkpoint-every 0",
    ]
    command += ["--model", "--steps 30 --tile 16 --members 2", "--seed", 1]
    command += ["--bound", "--warm-up 0.1 --seconds 1"]
    command += ["--key-file", net.key_file, "--hosts", *net.addresses]
    apart = "unshare", "--mount", "sh", "-c", 'mount -t tmpfs own "$0" && exec "$@"', folder
    hosts = [
        mpi.spawn(*net.prefix(host), *apart, *command, "--self", address)
        for host, address in enumerate(net.addresses)
    ]
    first, *others = (host.wait(120).stdout for host in hosts)
    assert "The answers are the same" in first and not any("|" in each for each in others)
    rows = {
        title: cells for title, *cells in re.findall(r"^\| (.*?) \| (.*?) \| (.*?) \|", first, re.M)
    }
    assert all(len(cell.split(", ")) == 3 for cell in rows["Ranks have ended"])
    assert all(float(cell) > 0 for cell in rows["Run over limit"])
    titles = list(rows)
    shares = titles[titles.index("Computing") : titles.index("Recovering") + 1]
    for run in 0, 1:
        assert sum(float(rows[title][run]) for title in shares) == pytest.approx(100, abs=1)
    assert rows["A typical save: its pause, and until it is safe, s"][1]


def test_hosts_strike_themselves_and_the_answer_stays(mpi, network, tmp_path):
    """Its steps sleep, so the job outlasts both faults."""
    net = network(6)
    command = [STORM / "storm.py", mpi.build, "--results", tmp_path / "results", "--seed", 1]
    command += ["--machines", 4, "--spare-machines", 2, "--slots", 1, "--team-size", 2]
    command += ["--model", "--steps 100 --tile 16 --members 2 --sleep 100"]
    command += ["--losses", 2, "--interval", 1, "--away", 6, "--time-limit", 100]
    command += ["--stages", "calm", "storm", "gather", "compare"]
    command += ["--key-file", net.key_file, "--hosts", *net.addresses]
    hosts = [
        mpi.spawn(*net.prefix(host), *command, "--self", address)
        for host, address in enumerate(net.addresses)
    ]
    first, *_ = (host.wait(300).stdout for host in hosts)
    assert "The answers are the same" in first and "Machines struck: 2." in first
    assert "\n| kill | 1 | 1 |" in first and "\n| silence | 1 |" in first


def test_a_run_that_does_not_end_meets_the_time_limit(mpi, tmp_path):
    command = [STORM / "storm.py", mpi.build, "--results", tmp_path, "--losses", 0]
    command += ["--machines", 2, "--spare-machines", 0, "--slots", 1, "--time-limit", 1]
    command += ["--team-size", 2, "--model", "--steps 100000000 --tile 16"]
    result = mpi.spawn(*command).wait(120, check=False)
    assert result.returncode == 1 and "reached --time-limit" in result.stderr


@pytest.mark.parametrize(
    ("answers", "tries"),
    [(["it does not answer", "machine b joined the job"], 2), (["Connection refused"] * 9, 3)],
    ids=["cut", "ended"],
)
def test_a_host_tries_to_join_until_it_has_or_the_job_is_gone(
    monkeypatch, tmp_path, answers, tries
):
    monkeypatch.syspath_prepend(STORM)
    from storm_job import Job

    job, launches = Job(SimpleNamespace(results=tmp_path, self="b", slots=1), "storm"), []
    job.part.mkdir(parents=True)
    job.note(start=0)
    (job.part / "log").write_text("machine b joined the job\n")  # after an earlier loss

    def launch(words):
        with (job.part / "log").open("a") as log:
            print(answers[len(launches)], file=log)
        launches.append(words)

    monkeypatch.setattr(job, "launch", launch)
    job.join(["a"])
    assert len(launches) == tries
