"""tidelock report, of an ensemble's folder."""

import os
import signal

import pytest

from harness.process import eventually
from members.machines import engine_of, signal_machine
from launch.support import Tool

NAMES = ["<script>a & b", "blows up", "late"]


@pytest.fixture
def report(mpi, ensemble):
    return lambda: Tool(mpi).json("report", ensemble.state)


def stories(found):
    return [
        (member["state"], [attempt["cause"] for attempt in member["attempts"]])
        for member in found["members"]
    ]


def test_members_and_losses_are_reported_during_a_run_and_after_it(mpi, ensemble, report):
    (ensemble.home / "names").write_text("\n".join(NAMES))
    ensemble.hold.touch()
    check = '[ "$TIDELOCK_MEMBER" != "blows up" ]'
    options = "--members-from names -n 2 --machines 5 --slots 1 --events events"
    job = ensemble.start(options, "--check", check)
    victim, _ = ensemble.await_running(f"{NAMES[0]}/1", f"{NAMES[1]}/1")
    eventually(lambda: stories(report()) == [("running", [None])] * 2 + [("waiting", [])])
    assert report()["core_hours_lost"] == 0 < report()["core_hours"]
    signal_machine(engine_of(victim), signal.SIGKILL)
    ensemble.await_running(f"{NAMES[0]}/2")
    ensemble.hold.unlink()
    ensemble.end(job, 1)

    found = report()
    assert [member["name"] for member in found["members"]] == NAMES
    assert stories(found) == [
        ("done", ["machine", None]),
        ("failed", ["check"] * 2),
        ("done", [None]),
    ]
    (hit, _), failed = (member["attempts"] for member in found["members"][:2])
    assert [loss["host"] for loss in found["losses"]] == hit["hosts"][:1]
    seconds = sum(attempt["end"] - attempt["start"] for attempt in (hit, *failed))
    assert found["core_hours_lost"] == pytest.approx(2 * seconds / 3600) and seconds > 0
    assert [each["status"] for each in found["jobs"]] == [1]
    assert "2 done, 1 failed; failed: blows up" in Tool(mpi)("report", ensemble.state).stdout
    assert f"the report of {ensemble.state}" in Tool(mpi)("report", ensemble.home / "events").stdout
    page = Tool(mpi)("report", "--html", ensemble.state).stdout
    assert "&lt;script&gt;a &amp; b, attempt 2" in page and "<script" not in page


def test_nothing_runs_in_a_run_that_was_killed(ensemble, report):
    ensemble.hold.touch()
    job = ensemble.start("--members 1 -n 2")
    os.kill(*ensemble.await_running("0/1"), signal.SIGKILL)
    eventually(lambda: stories(report()) == [("running", ["killed", None])])
    assert [loss["event"] for loss in report()["losses"]] == ["attempt_killed"]
    job.kill()
    eventually(lambda: stories(report()) == [("waiting", ["killed", "stopped"])])
    assert report() == report()
    ensemble.hold.unlink()
    ensemble.run("--members 1 -n 2")
    assert stories(report()) == [("done", ["killed", "stopped", None])]
    assert len(report()["jobs"]) == 2
