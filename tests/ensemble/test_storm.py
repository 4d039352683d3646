"""The benchmark's storm: its plan of strikes, and its verdict."""

import json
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
