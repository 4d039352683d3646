"""Groups start substitutes for lost ranks and leave sick machines, and the job recruits anew."""

import json
import re
import signal

import pytest

from ensemble.runs import Runs, hold
from harness.process import eventually
from health.faults import LongCable, thin_link

pytestmark = pytest.mark.cores(8)

MODEL = ["--tile", 8, "--layers", "1,3", "--steps", 1000]


@pytest.fixture
def runs(mpi, tmp_path):
    return Runs(mpi, tmp_path, MODEL)


def start(runs, *faults, spare_machines=1, every=30, members=3):
    """One group, with a rank on each of four machines."""
    options = ["--spare-machines", spare_machines, "--expel-after", 5]
    layout = {"ranks": 4, "machines": 4 + spare_machines, "options": options}
    return runs.start("--members", members, "--checkpoint-every", every, faults=faults, **layout)


def resumed_steps(output):
    return [int(step) for step in re.findall(r"s  rank \d+: member \d+ resumes .* (\d+)", output)]


def host_of(runs, rank):
    return json.loads(runs.tool("status", "--json").stdout)["rank_states"][rank]["host"]


@pytest.mark.parametrize(
    "fault, lost, step",
    [
        ("kill:3:step:75", 3, 60),
        ("kill:0:save:2", 0, 30),
        ("crash:0:step:75", 0, 60),
        ("crash:3:halo-lock:150", 3, 60),
        ("silence:1:step:75", 1, 60),
    ],
)
def test_a_substitute_takes_a_lost_rank_s_seat(runs, fault, lost, step):
    summary = runs.finish(start(runs, fault))
    assert (summary["members"], summary["lost_ranks"]) == (3, [lost])
    assert resumed_steps(summary["output"]) == [step]


def test_without_room_the_member_starts_again_on_fewer_ranks(runs):
    summary = runs.finish(start(runs, "crash:2:step:75", spare_machines=0))
    assert (summary["members"], summary["lost_ranks"]) == (3, [2])
    assert resumed_steps(summary["output"]) == []


def test_a_group_shrinks_before_its_substitute_has_taken_a_seat(runs):
    """The second death frees the slot that the first respawn waits for, and leaves none."""
    job = start(runs, "crash:3:step:975", spare_machines=0, members=1)
    job.wait_for("fault: crash")
    eventually(lambda: runs.tool("ranks").stdout.count("waiting") >= 2)
    runs.tool("fail", 1)
    summary = runs.finish(job)
    assert summary["lost_ranks"] == [1, 3] and "started rank 4" in summary["output"]


def test_the_job_outlives_every_rank_that_it_was_launched_with(runs):
    """The first two losses call for recruits, at the latest when the first member is done."""
    faults = [f"kill:{rank}:step:{step}" for rank, step in enumerate([75, 200, 1500, 1800])]
    summary = runs.finish(start(runs, *faults, members=5))
    assert (summary["members"], summary["lost_ranks"]) == (5, [0, 1, 2, 3])
    assert len(resumed_steps(summary["output"])) >= 4


def test_the_job_fails_if_only_substitutes_are_left(runs):
    result = start(runs, "kill:0:step:75", "kill:1-3:step:200").wait(check=False)
    assert "only substitutes left" in result.stderr and "Answer" not in result.stdout, str(result)
    assert result.returncode == 128 + signal.SIGKILL, str(result)


def test_a_job_that_is_cut_in_half_for_good_ends(mpi, network, runs):
    """With so many groups, some save their result on their own side, and wait for a majority."""
    net = network(2)
    model = [*MODEL, "--group", 1, "--checkpoint-every", "600s", "--fault", "pause:0-7:step:9:600"]
    jobs = net.start(mpi, runs.program, *model, ranks=8, options=["--expel-after", 7])
    eventually(lambda: all(job.output.count("fault: pause") == 4 for job in jobs), timeout=30)
    net.isolate(0)
    for job in jobs:
        job.wait_for("unreachable")
        job.signal_all(signal.SIGCONT)
    for result in (job.wait(check=False) for job in jobs):
        assert result.returncode == 1 and "no majority" in result.stderr, str(result)


def test_a_drain_repeats_no_step(runs):
    """Rank 0 would be killed if it began more steps than the member has."""
    job = start(runs, *hold("0"), "kill:0:step:1001", every="600s", members=1)
    job.wait_for("fault: pause")
    runs.tool("drain", host_of(runs, 2))
    eventually(lambda: job.signal_all(signal.SIGCONT) or job.output.count("fault: pause") > 1)
    summary = runs.finish(job)
    assert summary["lost_ranks"] == [2]
    assert [step >= 100 for step in resumed_steps(summary["output"])] == [True]


def test_goodput_leaves_out_the_steps_that_a_fault_undid(runs):
    """The one group's work ends with the run, so all of the answer's steps count, and no others."""
    summary = runs.finish(start(runs, "kill:3:step:990", every=500))
    assert resumed_steps(summary["output"]) == [500]
    assert summary["goodput_steps_per_second"] * summary["busy_seconds"] == pytest.approx(3000)


@pytest.mark.whole_cores
def test_groups_and_their_queue_leave_a_machine_with_a_thin_link(mpi, network, runs):
    """The fourth host has ranks 6 and 7, and the queue."""
    net = network(5)
    model = [*MODEL, "--seconds", 14, "--checkpoint-every", "1s", "--output", runs.folder / "out"]
    jobs = net.start(mpi, runs.program, *model, ranks=8, options=["--spare-machines", 1])
    jobs[0].wait_for("is done")
    with thin_link(net, 3, rate="1mbit"):
        assert runs.finish(jobs[0])["lost_ranks"] == [6, 7]
    assert "expelled" not in jobs[0].output


def test_the_gathering_waits_for_no_save_on_a_late_machine(mpi, network, runs):
    """The spare host has no rank, but would hold the second copy of the result."""
    net = network(2)
    model = [*MODEL, "--members", 1, "--checkpoint-every", 990, "--output", runs.folder / "out"]
    with LongCable(mpi, net, 1, runs.folder).delay(700):
        jobs = net.start(mpi, runs.program, *model, ranks=4, options=["--spare-machines", 1])
        assert runs.finish(jobs[0])["gathering_seconds"] < 1.4


def test_a_result_that_was_never_saved_is_computed_again_if_its_holders_die(runs):
    """Rank 0 is the captain, and ranks 2 and 3 have the queue."""
    summary = runs.finish(start(runs, "kill:0:gather:1", "kill:2-3:gather:1", members=2))
    assert (summary["members"], summary["lost_ranks"]) == (2, [0, 2, 3])
    assert len(resumed_steps(summary["output"])) == 1, summary["output"]
