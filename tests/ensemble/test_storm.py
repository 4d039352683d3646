"""The benchmark's storm: its plan of strikes, and its verdict."""

import json
import re
import subprocess
from argparse import Namespace
from pathlib import Path

import pytest

STORM = Path(__file__).parents[2] / "bench/storm"


@pytest.mark.parametrize("seed", range(3))
def test_the_plan_strikes_only_hosts_that_are_up(monkeypatch, seed):
    monkeypatch.syspath_prepend(STORM)
    from storm_plan import plan_strikes

    sizes = {"machines": 32, "spare_machines": 4, "rack": 8}
    strikes = plan_strikes(Namespace(seed=seed, interval=60, losses=100, slow_at=6, **sizes))
    assert [strike.kind for strike in strikes[:11]] == ["kill", "silence", *["kill"] * 8, "silence"]
    assert [strike.at for strike in strikes if strike.kind == "slow"] == [360]
    assert sorted(strike.host for strike in strikes[:32]) == list(range(32))
    back_at = {}
    for strike in strikes:
        assert strike.at > back_at.get(strike.host, 0)
        back_at[strike.host] = strike.back_at


def test_the_verdict_notices_a_healthy_rank_that_was_lost(mpi, tmp_path):
    def storm(*options):
        command = [STORM / "storm.py", mpi.build, "--results", tmp_path, "--losses", "0", *options]
        command += ["--machines", "3", "--spare-machines", "1", "--slots", "2"]
        command += ["--save-every", "10", "--model", "--group 3 --steps 30 --tile 16 --members 4"]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    done = storm()
    assert done.returncode == 0 and "The answers are the same" in done.stdout, done
    with (tmp_path / "storm/hosts/all/events").open("a") as events:
        print(json.dumps({"event": "rank_failed", "rank": 1, "host": "unstruck"}), file=events)
    done = storm("--stages", "compare")
    assert done.returncode == 1 and "Healthy ranks lost: 1." in done.stdout, done


def test_hosts_that_share_no_folder_print_the_whole_table(mpi, network, tmp_path):
    net, folder = network(16), tmp_path / "own"
    folder.mkdir()
    command = [STORM / "storm.py", mpi.build, "--results", folder / "results", "--losses", 0]
    command += ["--machines", 16, "--spare-machines", 0, "--slots", 1, "--save-every", 10]
    command += ["--model", "--group 16 --steps 30 --tile 16 --members 2", "--seed", 1]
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
    assert (
        rows["Saving"][0] == "0.0" and rows["A typical save: its pause, and until it is safe, s"][1]
    )


def test_a_run_that_does_not_end_meets_the_time_limit(mpi, tmp_path):
    command = [STORM / "storm.py", mpi.build, "--results", tmp_path, "--losses", 0]
    command += ["--machines", 2, "--spare-machines", 0, "--slots", 1, "--time-limit", 1]
    command += ["--model", "--group 2 --steps 100000000 --tile 16"]
    result = mpi.spawn(*command).wait(120, check=False)
    assert result.returncode == 1 and "reached --time-limit" in result.stderr
