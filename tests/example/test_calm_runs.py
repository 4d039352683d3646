"""Without faults, the example gives the old design's answer in every layout, and on MPICH."""

import csv
import os
import re
from pathlib import Path

import pytest

from harness.launcher import ROOT


@pytest.mark.parametrize(
    "options, arguments, crossing",
    [
        ("-n 8 --machines 4 --team-size 4 --team-span 4", "", 1),
        ("-n 8 --machines 2 --team-size 4", "--window 8 --strips-per-epoch 1", 0),
        ("-n 8 --machines 4", "", 1),
        ("-n 7 --machines 7", "--outside-news", 1),
        ("-n 8 --machines 2", "--block", 0),
        ("-n 8 --machines 2 --team-size 8", "--group 4 --block", 0),
    ],
)
def test_a_layout(example, options, arguments, crossing):
    summary = example.finish(example.start(options, f"--members 6 {arguments}"), 6)
    assert summary["members_computed"] == 6 and summary["resumes"] == 0
    assert summary["operations_per_epoch"] == (1 if "--strips-per-epoch" in arguments else 5)
    assert summary["crossing_share"] == crossing


def test_the_answer_is_the_released_one(example):
    example.model = "--tile 12 --layers 1,3 --steps 100"
    summary = example.finish(example.start("-n 4 --team-size 4", "--members 12"))
    assert summary["answer"] == "097368bddd5beb2f"


@pytest.mark.parametrize("ranks", [6, 12])
def test_a_team_is_a_group(example, ranks):
    job = example.start(f"-n {ranks} --team-size 6", "--members 2")
    example.model += " --group 6"
    example.finish(job, 2)


def test_the_timeline_counts_each_step_and_strip_once(example):
    summary = example.finish(example.start("-n 8 --team-size 4", "--members 5 --tick 0.01"), 5)
    rows = list(csv.DictReader((example.home / "out/timeline.csv").open()))
    steps = sum(float(row["steps_per_second"]) for row in rows) / 100
    assert steps == pytest.approx(5 * 60, rel=0.01)
    assert summary["operations_per_second"] * summary["seconds"] == pytest.approx(5 * 60 * 8 * 5)
    assert (summary["smallest_bytes"], summary["largest_bytes"]) == (16 + 8 * 12, 16 + 8 * 12 * 3)


def test_a_time_budget_leaves_no_gap_in_the_members(example):
    job = example.start("-n 8 --team-size 4", "--members 50 --seconds 0.3 --sleep 1")
    assert 0 < example.finish(job)["members"] <= 12


@pytest.mark.cores(8)
@pytest.mark.unsanitized
def test_a_team_of_256_ranks(example):
    """The old design's groups have up to 32."""
    example.model = "--tile 8 --layers 1 --steps 6 --noise"
    calm = example.start("-n 1", "--members 2 --group 256").wait().stdout
    options = "-n 256 --machines 4 --team-size 256 --checkpoint-every 0"
    job = example.start(options, "--members 2", "kill:255:step:5")
    summary = example.finish(job, 2, re.search(r"Answer +(\w+)", calm)[1])
    assert summary["resumed"].keys() == {0}


@pytest.mark.parametrize(
    "arguments, complaint",
    [
        ("--group 257", "--group"),
        ("--fault kill:8:step:1", "there is no rank 8"),
        ("--fault crash:0:step:1", "ACTION is one of kill, pause"),
        ("--checkpoint-every 20s", "--checkpoint-every"),
    ],
)
def test_a_bad_command_line_is_refused_once(example, arguments, complaint):
    result = example.start("-n 8 --team-size 4", arguments).wait(check=False)
    assert result.returncode == 2 and result.stderr.count(complaint) == 1, str(result)


def test_no_code_shrinks_noise_below_60_percent(mpi):
    def least_share(*words):
        return float(mpi.spawn(mpi.program("example/shrinking"), *words).wait(180).stdout)

    assert least_share("noise") > 0.6 and least_share() < 0.3


@pytest.mark.computing
@pytest.mark.unsanitized
def test_it_runs_on_mpich(mpi, network, example):
    if "MPICH_PREFIX" not in os.environ:
        pytest.skip("needs MPICH_PREFIX")
    prefix = Path(os.environ["MPICH_PREFIX"])
    build = ["cmake", "-S", ROOT / "bench/peer", "-B", "peer", "-GNinja", f"-DMPI_PREFIX={prefix}"]
    mpi.spawn(*build, "-DCMAKE_CXX_FLAGS_RELEASE=", cwd=example.home).wait()
    mpi.spawn("ninja", "-C", "peer", "-j4", "ensemble", cwd=example.home).wait(600)
    example.model += " --group 2"
    command = [*network(1).prefix(0), prefix / "bin/mpiexec", "-hosts", "127.0.0.1", "-n", 4]
    command += ["peer/examples/ensemble/ensemble", *example.model.split(), "--members", 5]
    settings = {"MPIR_CVAR_CH4_PROGRESS_THROTTLE": "1"}
    for more, counts in ([], [5]), (["--seconds", 0.01, "--sleep", 1], [1, 2]):
        result = mpi.spawn(*command, *more, cwd=example.home, env=settings).wait(180)
        answer, members = re.search(r"Answer +(\w+), from (\d+)", result.stdout).groups()
        assert int(members) in counts and answer == example.old_answer(members)
