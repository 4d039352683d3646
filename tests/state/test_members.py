"""Each member of an ensemble has checkpoints of its own."""

import json
import re
import shutil
import signal
from pathlib import Path

import pytest

from harness.faults import deliver
from harness.process import eventually, send_signal
from members.conftest import Ensemble

LONG = "2" + "0" * 8 + "-a-name-that-is-longer-than-most"
NEVER = "--checkpoint-every 1000 --grace 1000"


class Members(Ensemble):
    def begin(self, options, program, *words):
        return self.start(f"-n 2 --slots 2 {options}", command=[self.mpi.program(program), *words])

    def await_line(self, attempt, pattern):
        path = self.state / attempt / "stdout"
        return eventually(lambda: path.exists() and re.search(pattern, path.read_text()))

    def release(self, *members):
        for member in members:
            (self.home / f"hold.{member}").touch()

    def on_disk(self):
        """The steps of the checkpoints by name, and None for each window."""
        found = json.loads(self.tool("checkpoints", "--json", self.state))
        listed = found["checkpoints"] + found.get("windows", [])
        return {each["name"]: each.get("step") for each in listed}

    def owners(self):
        return sorted(name.partition("/")[0] for name in self.on_disk())


@pytest.fixture
def members(mpi, tmp_path):
    return Members(mpi, tmp_path)


def test_a_members_saves_outlive_its_machine_and_end_with_it(members):
    run = members.begin("--members 2 --machines 5", "state/member")

    def checkpoints():
        return json.loads(members.tool("status", "--json", "--interval", "0"))["checkpoints"]

    places = [members.await_line(f"{i}/1", r"saved in process (\d+) on (\S+)\n") for i in (0, 1)]
    assert not deliver(signal.SIGKILL, [int(places[0][1])])
    members.await_line("0/2", "restored")
    members.tool("fault", "kill", "--machine", places[1][2])
    members.await_line("1/2", "restored")
    eventually(lambda: members.owners() == ["#0"] * 3 + ["#1"] * 3)
    members.release(0)
    eventually(lambda: [each["name"][:3] for each in checkpoints()] == ["#1/"] * 3)
    eventually(lambda: members.owners() == ["#1"] * 3)
    members.release(1)
    members.end(run, 0)
    assert members.done().keys() == {"0", "1"} and members.on_disk() == {"count": None}


def test_saves_and_windows_last_to_a_run_with_another_list(members):
    def run(names, status, more=""):
        (members.home / "list").write_text("\n".join(names))
        options = f"--members-from list --machines 2 {more}"
        members.end(members.begin(options, "state/member", "fail=1"), status)

    run(["1", LONG, "3"], 1)
    members.release(1, 3, LONG)
    assert len(members.on_disk()) == 9 and members.on_disk()["#3/tide"] == 30
    attempts = members.attempts()
    run(["3", "1"], 0, "--retry-failed")
    assert len(members.on_disk()) == 4
    run([LONG], 0, "--retry-failed")
    members.await_line(f"{LONG}/done", "restored\nends after 2 others")
    assert members.done() == {name: count + 1 for name, count in attempts.items()}
    assert members.on_disk() == {"count": None}


def test_a_window_that_cannot_be_written_fails_the_run(members):
    run = members.begin("--members 1 --machines 2", "state/member", "sync=1")
    pid = members.await_line("0/1", r"saved in process (\d+)")[1]
    assert not deliver(signal.SIGKILL, [int(pid)])
    members.await_line("0/2", "restored")
    folder = members.state / ".tidelock/checkpoints"
    folder.rename(members.home / "moved")  # so the run's own file is no longer beside it
    members.release(0)
    assert 'window "count": not written to disk' in members.end(run, 1).stderr
    assert members.done() == {"0": 2}


def test_a_synced_save_outlives_all_machines(members):
    run = members.begin("--members 1 --machines 2", "state/member", "sync=1")
    members.await_line("0/1", "saved in")
    run.signal_all(signal.SIGSTOP)
    run.kill()
    assert members.on_disk()["#0/tide"] == 0


def test_the_sample_of_members_checkpoints_opens_whole(members):
    """Never make the sample anew: users have folders like it."""
    folder = members.state / ".tidelock/checkpoints"
    shutil.copytree(Path(__file__).parent / "sample-members", folder)
    (members.home / "list").write_text(f"{LONG}\n1\n")
    members.release(1, LONG)
    run = members.begin("--members-from list --machines 2", "state/member", "fail=1", "cells=10")
    members.end(run, 0)
    assert members.done() == {LONG: 1, "1": 1} and members.on_disk() == {"count": None}


def test_a_member_that_is_stopped_saves_first(members):
    run = members.begin(f"--members 2 --machines 2 {NEVER}", "state/stopping", "handler=1")
    members.await_line("0/1", "runs in")
    members.tool("stop", "--member", "0")
    step = eventually(lambda: members.on_disk().get("#0/tide"))
    members.tool("resume", "--member", "0")
    assert int(members.await_line("0/2", r"found (\S+)\n")[1]) >= step >= 9
    assert "got SIGTERM" not in (members.state / "0/1/stdout").read_text()
    assert members.attempts() == {"0": 2, "1": 1} and run.running()


@pytest.mark.parametrize("to_all", [False, True], ids=["command", "every process"])
def test_sigterm_leaves_a_last_save_of_each_member_for_the_next_run(members, to_all):
    options = f"--members 2 --machines 3 {NEVER}"
    run = members.begin(options, "state/stopping")
    for attempt in ("0/1", "1/1"):
        members.await_line(attempt, "runs in")
    run.signal_all(signal.SIGTERM) if to_all else send_signal([run.pid], signal.SIGTERM)
    assert "not written" not in members.end(run, 75).stderr
    steps = members.on_disk()
    assert steps.keys() == {"#0/tide", "#1/tide"} and min(steps.values()) >= 9
    members.begin(options, "state/stopping")
    for member in "01":
        members.await_line(f"{member}/2", f"found {steps[f'#{member}/tide']}\n")


def test_a_later_run_goes_on_with_a_members_queue(members):
    options = f"--members 1 --machines 2 {NEVER}"
    run = members.begin(options, "state/stopping", "queue=1")
    members.await_line("0/1", "storms/3 runs in")
    send_signal([run.pid], signal.SIGTERM)
    members.end(run, 75)
    step = members.on_disk()["storms/3"]
    members.begin(options, "state/stopping", "queue=1")
    assert members.await_line("0/2", r"(\S+) found (\S+)\n").groups() == ("storms/3", str(step))
