"""The tidelock module. $MPI4PY_PYTHON names an interpreter whose mpi4py uses the standard ABI."""

import gzip
import os
import re
from pathlib import Path

import pytest

from harness.launcher import ROOT
from harness.process import eventually
from launch.support import Tool


@pytest.fixture
def start(mpi):
    if "MPI4PY_PYTHON" not in os.environ:
        pytest.skip("needs MPI4PY_PYTHON")
    settings = {"PYTHONPATH": str(ROOT / "python"), "LD_LIBRARY_PATH": str(mpi.build / "lib")}

    def start_script(name, *arguments, flags=("-Bm", "mpi4py"), **layout):
        python, script = os.environ["MPI4PY_PYTHON"], Path(__file__).with_name(name)
        return mpi.start(python, *flags, script, *arguments, **layout, env=settings)

    return start_script


@pytest.mark.unsanitized
@pytest.mark.parametrize("machines", [1, 3])
def test_next_holder_reads_and_repairs_a_report(start, machines):
    assert start("recover.py", ranks=3, machines=machines).wait().stdout == "repaired\n"


@pytest.mark.unsanitized
@pytest.mark.parametrize("machines", [1, 3])
def test_messages_outlive_the_buffers_that_an_exception_frees(start, machines):
    assert start("dropped.py", ranks=3, machines=machines).wait().stdout == "intact\n"


@pytest.mark.unsanitized
def test_nobody_waits_for_a_rank_that_left_an_error_uncaught(start):
    result = start("uncaught.py", flags=["-B"], ranks=3, machines=2).wait(check=False)
    assert (result.stdout, result.returncode) == ("True\n", 1)


@pytest.mark.unsanitized
def test_a_rank_knows_its_team_and_attempt(start):
    result = start("team.py", ranks=3, options=["--team-size", 1]).wait()
    assert sorted(result.stdout.splitlines()) == ["0 3 1", "1 3 2", "2 3 1"]


@pytest.mark.unsanitized
def test_errors_cost_little_and_a_freed_receive_is_filled(start):
    assert start("freed.py", ranks=2).wait().stdout == "hello\n"


@pytest.mark.unsanitized
@pytest.mark.parametrize("machines", [1, 3])
def test_no_call_uses_the_buffers_of_a_dropped_request(start, machines, tmp_path):
    assert start("sheltered.py", tmp_path, ranks=3, machines=machines).wait().stdout == "right\n"


@pytest.mark.unsanitized
@pytest.mark.parametrize(
    "how, seen, status",
    [
        ("raise", "failed", 1),
        ("exit", "gave up", 5),
        ("exit blocking", "gave up", 5),
        ("return", "intact", 0),
    ],
)
def test_a_script_ends_with_messages_pending(start, how, seen, status):
    result = start("ends.py", *how.split(), flags=["-B"], ranks=2).wait(check=False)
    assert (result.stdout, result.returncode) == (f"{seen}\n", status)


@pytest.mark.unsanitized
@pytest.mark.parametrize("machines", [1, 2])
def test_dropped_objects_keep_their_buffers_while_mpi_uses_them(start, machines):
    assert start("kept.py", ranks=2, machines=machines).wait().stdout == "kept\n" * 2


@pytest.mark.unsanitized
@pytest.mark.parametrize("where", ["atexit", "finally"])
def test_nobody_waits_for_a_script_that_finalizes_on_its_way_out(start, where):
    result = start("finalizes.py", where, flags=["-B"], ranks=2).wait(check=False)
    assert (result.stdout, result.returncode) == ("True\n", 5)


@pytest.mark.unsanitized
@pytest.mark.parametrize("how", ["first", "later", "across", "finalize"])
def test_reductions_of_objects_fail_like_collectives(start, how, monkeypatch):
    monkeypatch.setenv("MPI4PY_RC_FAST_REDUCE", "1")
    assert start("reduces.py", how, ranks=8, machines=2).wait().stdout == "True\n" * 7


@pytest.mark.unsanitized
def test_sums_have_the_same_bits_on_any_machines(start):
    runs = [start("sums.py", ranks=7, machines=machines).wait().stdout for machines in (1, 2, 3)]
    assert runs[0].count("array") == 14 and len(set(runs)) == 1


@pytest.mark.unsanitized
def test_nobody_polls_for_a_script_that_has_exited_with_a_failure(start):
    result = start("polls.py", flags=["-B"], ranks=4).wait(check=False)
    assert (result.stdout, result.returncode) == ("True\n" * 3, 5)


@pytest.mark.unsanitized
@pytest.mark.parametrize(
    ("init", "serializer"),
    [("on_import", "pickle"), ("later", "pickle"), ("on_import", "marshal"), ("later", "json")],
)
def test_an_operations_exception_is_raised_where_its_result_was_due(start, init, serializer):
    result = start("raising_op.py", init, serializer, ranks=6, machines=2).wait()
    assert result.stdout == "right\n" * 6


@pytest.mark.unsanitized
@pytest.mark.parametrize("where", ["thread", "no_collector"])
def test_kept_buffers_hinder_no_script(start, where):
    assert start("unnoticed.py", where, ranks=2, machines=2).wait().stdout == "fine\n" * 2


@pytest.mark.unsanitized
def test_a_worker_that_has_done_its_part_may_exit_with_any_status(start):
    result = start("exits_early.py", flags=["-B"], ranks=3).wait(check=False)
    assert (result.stdout, result.returncode) == ("[1, 2]\n", 1)


@pytest.mark.unsanitized
def test_rget_returns_while_its_target_is_paused(start):
    assert start("prefetch.py", ranks=2, machines=2).wait().stdout == "False 7\n"


@pytest.mark.unsanitized
@pytest.mark.parametrize("how", ["abort", "fatal"])
def test_buffered_files_survive_the_end_of_the_job(start, how, tmp_path):
    result = start("aborts.py", how, flags=["-B"], ranks=1, cwd=tmp_path).wait(check=False)
    assert result.returncode != 0
    assert result.stdout == (tmp_path / "run.log").read_text() == "the reason\n"


def test_constants_are_those_of_the_headers(mpi):
    headers = "".join((mpi.build / "include" / name).read_text() for name in ("mpi.h", "mpi-ext.h"))
    expected = re.findall(r"#define MPIX_(?:ERR|RECLAIM|RANGE|RANK|HEALTH)_(\w+) (\d+)", headers)
    module = (ROOT / "python/tidelock.py").read_text()
    assert re.findall(r"^(?:ERR_| +)([A-Z_]+) = (\d+)$", module, re.MULTILINE) == expected


@pytest.mark.unsanitized
def test_other_ranks_resume_from_a_checkpoint(start):
    assert start("resume.py", ranks=4, machines=2).wait().stdout == "resumed\n"


@pytest.mark.unsanitized
def test_a_spare_stands_in(mpi, start, tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    job = start("stand_in.py", ranks=4, machines=2, cwd=tmp_path)
    tool = Tool(mpi)
    eventually(lambda: "Spares: 2 ranks (2-3)" in tool("status", check=False).stdout)
    (tmp_path / "spares_have_called").touch()
    assert job.wait().stdout == "rank 2 is number 1 of the pair\n"


@pytest.mark.unsanitized
def test_a_wait_for_origins_ends_at_their_writes_or_a_death(start):
    assert start("origins.py", ranks=3, machines=2).wait().stdout == "[0, 7, 7] True\n"


@pytest.mark.unsanitized
def test_independent_epochs_overlap(start):
    assert start("independent.py", ranks=3, machines=3).wait().stdout == "[7, 0, 7]\n"


@pytest.mark.unsanitized
def test_an_evicted_rank_is_respawned(start):
    assert start("respawn.py", ranks=2, machines=2).wait().stdout == "rank 0 of 1 is number 1\n"


@pytest.mark.unsanitized
def test_a_pool_of_futures_runs_on_the_free_slots(start):
    job = start("pool.py", ranks=1, machines=3, options=["--spare-machines", 2])
    assert job.wait().stdout == "5050\n5050\n"


@pytest.mark.unsanitized
def test_a_script_sees_a_machine_drain(mpi, start, tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    job = start("draining.py", ranks=3, machines=3)
    job.wait_for("GOOD GOOD GOOD\n")
    Tool(mpi)("drain", 2)
    assert job.wait().stdout == "GOOD GOOD GOOD\nGOOD GOOD DRAINING\n"


@pytest.mark.unsanitized
def test_arrays_are_saved_in_place(start):
    job = start("in_place.py", ranks=3, machines=2, options=["--checkpoint-every", 0])
    assert job.wait().stdout == "restored\n"


@pytest.mark.unsanitized
@pytest.mark.parametrize("flags", [["-B"], ["-Bm", "mpi4py"]], ids=["plain", "module"])
@pytest.mark.parametrize("keeper", ["memory", "thread", "many", "request"])
def test_files_are_closed_at_the_exit_whatever_the_library_keeps(
    start, tmp_path, monkeypatch, keeper, flags
):
    monkeypatch.chdir(tmp_path)
    assert start("unclosed.py", keeper, flags=flags, ranks=1).wait().output == ""
    assert [Path(name).read_text() for name in ("plain", "of_class", "report")] == ["42"] * 3
    assert gzip.decompress(Path("packed").read_bytes()) == b"42"
