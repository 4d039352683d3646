"""The ensemble gives the bits of a one-rank run, whoever dies, stops or is cut off."""

import json
import re

import pytest

from ensemble.pacing import Leash, has_struck
from harness.process import eventually

pytestmark = pytest.mark.cores(8)

MEMBERS = 12
MODEL = ["--tile", 12, "--layers", "1,3", "--steps", 100, "--members", MEMBERS]


@pytest.fixture
def program(mpi):
    return mpi.build / "tests/mending/ensemble"


@pytest.fixture
def ensemble(mpi, program, tmp_path):
    """Runs it and returns its summary, after comparing the answer with a one-rank run's.

    By default the groups are ranks 0 2 4 6 and 1 3 5 7, and the first of each is its captain.
    Their queue starts on rank 7, with rank 5 as its deputy.
    """

    def summary_of(name, job):
        result = job.wait()
        summary = json.loads((tmp_path / name / "summary.json").read_text())
        assert summary["right"], str(result)
        return summary | {"output": result.output}

    def run(*faults, model=MODEL, extra=(), ranks=8, machines=4, expel_after=30):
        scripts = [word for fault in faults for word in ("--fault", fault)]
        layout = {"ranks": ranks, "machines": machines, "options": ["--expel-after", expel_after]}
        early = [fault for fault in faults if not re.search(r":(gather|report):", fault)]
        paced = early and "--seconds" not in extra
        scripts += Leash.option(ranks) if paced else []
        job = mpi.start(program, *model, *extra, *scripts, "--output", tmp_path / "job", **layout)
        if paced:
            Leash([job]).release_when(lambda: all(has_struck(f, job.output) for f in early))
        summary = summary_of("job", job)
        same_members = [*model[:-1], summary["members"], "--output", tmp_path / "serial"]
        serial = summary_of("serial", mpi.start(program, *same_members, ranks=1))
        assert summary["answer"] == serial["answer"]
        assert summary["members"] == model[-1] or "--seconds" in extra
        for fault in faults:
            assert has_struck(fault, summary["output"]), f"no {fault}: {summary['output']}"
        return summary

    return run


def happened(summary, pattern):
    return any(re.search(pattern, event) for event in summary["events"])


@pytest.mark.parametrize(
    "ranks, machines, extra",
    [(8, 4, []), (4, 1, []), (7, 7, ["--strips-per-epoch", 1]), (8, 2, ["--block", "--window", 8])],
)
def test_without_faults(ensemble, ranks, machines, extra):
    summary = ensemble(ranks=ranks, machines=machines, extra=extra)
    assert summary["members_computed"] == MEMBERS
    assert summary["lost_ranks"] == summary["events"] == []
    assert summary["operations_per_epoch"] == (1 if "--strips-per-epoch" in extra else 5)
    assert summary["crossing_share"] == (0 if machines < 4 else 1)


def test_a_storm_raises_a_plausible_surge_and_conserves_volume(ensemble):
    summary = ensemble(model=["--tile", 32, "--layers", 1, "--steps", 400, "--members", 2])
    assert 0.5 < summary["highest_surge_m"] < 8
    assert summary["volume_drift"] < 1e-12


def test_the_seed_changes_the_answer(ensemble):
    assert ensemble()["answer"] != ensemble(model=["--seed", 2, *MODEL])["answer"]


def test_a_time_budget_leaves_no_gap_in_the_members(ensemble):
    summary = ensemble("kill:7:step:20", model=[*MODEL[:-1], 4096], extra=["--seconds", 0.6])
    assert 0 < summary["members"] < 4096


# Each fault's lost ranks, and an event that shows which recovery ran.
DEATHS = {
    "halo lock holder": (["kill:3:halo-lock:50"], [3], r"halo lock from rank 3 .* erased [1-9]"),
    "queue lock holder": (
        ["kill:1:queue-lock:1"],
        [1],
        r"queue lock from rank 1 \(failed.* erased 0 ",
    ),
    "half a hand-in": (["kill:1:hand-in:1"], [1], r"queue lock from rank 1 .* erased 1 "),
    "a task just drawn": (["kill:1:drawn:1"], [1], "rank 1's group goes on"),
    "half an assignment": (["kill:1:assign:2"], [1], "rank 1's group goes on"),
    "rank 0": (["kill:0:step:150"], [0], "rank 0's group goes on"),
    "the queue's host": (["kill:7:step:150"], [7], "queue is now on rank 5"),
    "two hosts in turn": (["kill:7:step:50", "kill:5:step:250"], [5, 7], "now on rank 3"),
    "all copies of a result": (
        [f"kill:{r}:step:150" for r in (0, 5, 6, 7)],
        [0, 5, 6, 7],
        "rank 3$",
    ),
    "the first machine": (["crash:0:step:150"], [0, 1], "rank 1's group goes on"),
    "the queue's machine": (["crash:7:step:150"], [6, 7], "queue is now on rank 5"),
    "all but one": (
        [f"kill:{r}:step:20" for r in range(1, 8)],
        list(range(1, 8)),
        "queue is now on rank 0",
    ),
}


@pytest.mark.parametrize("case", DEATHS)
def test_death(ensemble, case):
    faults, lost, event = DEATHS[case]
    summary = ensemble(*faults)
    assert summary["lost_ranks"] == lost
    assert happened(summary, event), summary["output"]


@pytest.mark.parametrize(
    "first, second",
    [("kill:3:halo-lock:1", "kill:1-5:repair:1"), ("kill:3:step:20", "kill:1-7:regroup:2")],
)
def test_death_during_recovery(ensemble, first, second):
    """Which rank starts the recovery is a race, so each candidate dies if it does."""
    lost = ensemble(first, second)["lost_ranks"]
    assert {3} < set(lost) <= {1, 3, 5, 7}


@pytest.mark.parametrize("fault", ["crash:2:step:50", "crash:0:drawn:1"])
def test_the_member_of_a_dead_group_is_computed_by_another(ensemble, fault):
    summary = ensemble(fault, extra=["--block"], machines=2)
    assert summary["lost_ranks"] == [0, 1, 2, 3]


def test_a_result_marked_done_but_never_written_is_computed_again(ensemble):
    """The second hand-in is to the deputy, whose copy alone is left. Only the repair saves it."""
    summary = ensemble("crash:0:hand-in:2", extra=["--block"], machines=2)
    assert happened(summary, r"queue lock from rank 0 .* erased 1 ")


def test_a_whole_group_dies_with_the_queue(ensemble):
    summary = ensemble("crash:5:step:50", extra=["--block"], machines=2)
    assert summary["lost_ranks"] == [4, 5, 6, 7]


@pytest.mark.parametrize("fault", ["kill:5:gather:1", "kill:0:gather:1", "kill:0:report:1"])
def test_death_in_the_final_gathering(ensemble, fault):
    assert ensemble(fault)["lost_ranks"] == [int(fault.split(":")[1])]


@pytest.mark.parametrize(
    "faults, lost",
    [
        (["kill:0:start:1"], [0]),
        (["kill:7:start:2"], [7]),
        (["crash:2:start:4"], [2, 3]),
        (["kill:7:start:1", "kill:2:start:4", "kill:6:halo-lock:20"], [2, 6, 7]),
    ],
)
def test_death_during_start_up(ensemble, faults, lost):
    """The ranks first find their machines, and then create three windows."""
    assert ensemble(*faults)["lost_ranks"] == lost


def test_a_short_pause_disturbs_nothing(ensemble):
    summary = ensemble("pause:3:halo-lock:50:1.5")
    assert summary["lost_ranks"] == summary["events"] == []


@pytest.mark.parametrize("fault", ["pause:3:halo-lock:50:7", "pause:1:hand-in:1:7"])
def test_a_holder_that_wakes_after_losing_its_lock(ensemble, fault):
    summary = ensemble(fault)
    assert summary["lost_ranks"] == []
    assert happened(summary, r"\(paused\); erased [1-9]")


def test_the_queue_s_machine_goes_silent_and_returns(ensemble):
    summary = ensemble("silence:7:step:150:7")
    assert summary["lost_ranks"] == []
    assert happened(summary, "queue is now on rank 5")


@pytest.mark.parametrize("fault", ["silence:3:halo-lock:50", "silence:3:halo-lock:50:9"])
def test_a_silent_machine_is_expelled(ensemble, fault):
    summary = ensemble(fault, expel_after=5)
    assert summary["lost_ranks"] == [2, 3]
    assert happened(summary, r"from rank 3 \(unreachable\)")
    assert summary["longest_stall_seconds"] < 5


# Two groups, 0 2 4 6 and 1 3 5 7. Ranks 8 and 9 are spares, on a fifth machine.
SAVING = {"ranks": 10, "machines": 5, "extra": ["--checkpoint-every", 30, "--spares", 2]}


@pytest.mark.cores(10)
def test_checkpoints_and_idle_spares_change_nothing(ensemble):
    summary = ensemble(**SAVING)
    assert summary["members_computed"] == MEMBERS
    assert summary["events"] == []


@pytest.mark.parametrize(
    "faults, lost, step",
    [
        (["kill:3:step:75"], [3], 60),
        (["kill:1:step:75"], [1], 60),
        (["kill:3:halo-lock:150"], [3], 60),
        (["kill:3:save:2"], [3], 30),
        (["kill:3:step:75", "kill:1:regroup:1"], [1, 3], 60),
        (["kill:3:step:75", "kill:8:step:5"], [3, 8], 60),
        (["crash:3:step:75"], [2, 3], 60),
        (["silence:3:step:75"], [2, 3], 60),
    ],
)
@pytest.mark.cores(10)
def test_a_member_resumes_with_a_spare(ensemble, faults, lost, step):
    """A spare may take a second to count as waiting, so the group starts that late."""
    summary = ensemble("pause:1:step:1:1", *faults, **SAVING, expel_after=5)
    assert summary["lost_ranks"] == lost
    assert happened(summary, f"resumes from its checkpoint at step {step}$"), summary["output"]


def test_a_member_resumes_in_another_group_if_all_its_ranks_died(ensemble):
    summary = ensemble("crash:0:step:75", machines=2, extra=["--block", "--checkpoint-every", 30])
    assert summary["lost_ranks"] == [0, 1, 2, 3]
    assert happened(summary, "member 0 resumes from its checkpoint at step 60")


def test_a_group_with_no_spare_goes_on_with_fewer_ranks(ensemble):
    summary = ensemble("kill:3:step:75", ranks=4, extra=["--checkpoint-every", 30])
    assert summary["lost_ranks"] == [3]


@pytest.mark.cores(10)
def test_a_group_that_saves_waits_for_a_paused_rank(ensemble):
    summary = ensemble("pause:3:halo-lock:150:5", **SAVING)
    assert summary["lost_ranks"] == summary["dropped_survivors"] == []
    assert summary["members_computed"] == MEMBERS


def test_both_sides_of_a_healed_partition_agree(mpi, program, network):
    model = [*MODEL[:-1], 60]
    serial = mpi.run(program, *model, ranks=1).stdout
    hosts = network(4)
    jobs = hosts.start(mpi, program, *model, *Leash.option(8), ranks=8)
    leash = Leash(jobs)
    eventually(leash.held)
    hosts.isolate(3)

    def both_sides_have_noticed():
        leash.release()
        regrouped = any("goes on without it" in job.output for job in jobs[:3])
        return regrouped and "cut off, and waits for contact" in jobs[3].output

    eventually(both_sides_have_noticed)
    hosts.heal()
    leash.release_when(lambda: True)
    output = "".join(job.wait().stdout for job in jobs)
    assert re.findall("Answer.*", output) == re.findall("Answer.*", serial)
    assert "Lost ranks    none" in output


@pytest.mark.parametrize("placement", ["--spread", "--block"])
def test_a_side_that_is_cut_off_stops(mpi, program, network, placement):
    """It would otherwise go on to the last member, since it has a rank of every kind."""
    model = [*MODEL[:-1], 100000, "--seconds", 8, "--group", 2, placement]
    hosts = network(4)
    jobs = hosts.start(mpi, program, *model, ranks=8, options=["--expel-after", 6])
    jobs[0].wait_for("member . is done")
    hosts.isolate(3)
    cut_off = jobs[3].wait(check=False).output
    assert "stops: its machine is no longer part of the job" in cut_off
    assert "is done" not in cut_off.partition("cut off, and waits for contact")[2]
    assert "waits for contact" in cut_off
    assert "Lost ranks    6 7" in "".join(job.wait().stdout for job in jobs[:3])


def test_a_silent_machine_stalls_only_its_own_pod(ensemble):
    """Ranks 0 to 3 are one pod, and 4 to 7 the other. Rank 7 hosts the second's queue."""
    model = ["--group", 2, *MODEL[:-1], 100000]
    extra = ["--seconds", 5, "--tick", 0.5]
    summary = ensemble("silence:7:step:1s", model=model, extra=extra, expel_after=5)
    assert summary["worst_tick_operations_per_second"] > 0
    assert summary["dropped_survivors"] == []
    assert summary["longest_stall_seconds"] < 5


def test_a_captain_that_waits_for_the_one_queue_is_not_dropped(ensemble):
    model = ["--group", 2, *MODEL[:-1], 200]
    summary = ensemble("silence:7:step:150", model=model, extra=["--one-queue"], expel_after=5)
    assert summary["lost_ranks"] == [6, 7]
    assert summary["dropped_survivors"] == []


@pytest.mark.parametrize(
    "arguments, complaint",
    [
        (["--group", 33], "--group"),
        (["--fault", "kill:9:step:1"], "there is no rank 9"),
        (["--fault", "kill:0:nowhere:1"], "PLACE is one of"),
        (["--fault", "pause:0:step:1"], "needs its SECONDS"),
    ],
)
def test_a_bad_command_line_is_refused(mpi, program, arguments, complaint):
    result = mpi.run(program, *arguments, check=False)
    assert result.returncode != 0
    assert complaint in result.stderr
