"""Mirrored windows among teams, while their machines are replaced or fail by domains."""

import json
import re
import signal
import time

import pytest

from harness.faults import Job, deliver
from harness.process import eventually, send_signal


class Strangers:
    def __init__(self, mpi, home):
        self.mpi = mpi
        self.home = home
        self.env = {"TIDELOCK_RUN_DIR": str(home / "jobs")}

    def start(self, *words, options=(), **layout):
        options = ["--team-size", 1, *options]
        settings = {"options": options, "cwd": self.home, "env": self.env}
        self.job = self.mpi.start("mirrors/strangers", *words, **layout, **settings)

    def tool(self, *words):
        return self.mpi.spawn(self.mpi.build / "bin/tidelock", *words, env=self.env).wait().stdout

    def until(self, probe):
        def found():
            assert self.job.running(), self.job.output
            return probe()

        return eventually(found, story=lambda: self.job.output)

    def events(self, kind):
        lines = self.job.events.read_text().split("\n")[:-1] if self.job.events.exists() else []
        return [each for each in map(json.loads, lines) if each["event"] == kind]

    def await_holders(self, without=()):
        def latest():
            placed = max(self.events("window_placed"), key=lambda each: each["step"], default={})
            holders = placed.get("holders", [])
            return len(holders) == 3 and set(without).isdisjoint(holders) and holders

        return self.until(latest)

    def await_counting(self, *teams):
        def counts():
            files = [self.home / f"count{team}" for team in teams]
            return [int(file.read_text()) if file.exists() else 0 for file in files]

        before = counts()
        self.until(lambda: all(now > then + 1 for now, then in zip(counts(), before)))

    def finish(self):
        (self.home / "stop").touch()
        return self.job.wait()


@pytest.fixture
def strangers(mpi, tmp_path):
    return Strangers(mpi, tmp_path)


@pytest.mark.parametrize("number, cause", [(signal.SIGKILL, 1), (signal.SIGSTOP, 2)])
def test_a_holder_from_another_team_loses_its_lock(strangers, number, cause):
    strangers.start("a_stranger_loses_its_lock", f"cause={cause}", ranks=2, machines=2)
    job = strangers.job
    holder = int(strangers.until(lambda: re.search(r"process (\d+) holds", job.output))[1])
    (window,) = json.loads(strangers.tool("status", "--json"))["mirrored_windows"]
    assert (window["name"], window["bytes"], sorted(window["machines"])) == ("shared", 4096, [0, 1])
    assert re.search(r'"shared": 4096 bytes on \S+, \S+\n', strangers.tool("status"))
    struck = time.monotonic()
    assert not deliver(number, [holder])
    (strangers.home / "struck").touch()
    if number == signal.SIGSTOP:
        strangers.until((strangers.home / "repaired").exists)
        assert not deliver(signal.SIGCONT, [holder])
    assert float(re.search(r"granted at (\S+)", job.wait().stdout)[1]) - struck < 5
    (event,) = strangers.events("lock_reclaimed")
    assert event.items() >= {"window": "shared", "mirrored": True, "rank": 1, "bytes": 8}.items()
    assert 'reclaimed 1 lock at "shared"' in job.output


def test_a_window_outlives_every_machine_that_the_job_started_with(strangers):
    strangers.start("count_until_told", ranks=3, machines=3)
    strangers.await_counting(0, 1, 2)
    for machine, removal in enumerate([("drain",), ("fault", "kill", "--machine")] * 2):
        strangers.tool("add")
        strangers.tool(*removal, machine)
        strangers.await_holders(without=range(machine + 1))
        strangers.await_counting(0, 1, 2)
    strangers.finish()
    assert len(strangers.events("checkpoint_at_risk")) == 2
    assert not strangers.events("checkpoint_lost")


@pytest.mark.parametrize("lone", [0, 1, 2])
def test_a_window_outlives_a_whole_domain(mpi, strangers, network, lone):
    """Of six hosts, one is in a domain of its own. It would not have had a copy each time."""
    net = network(6)
    lines = (f"{name} domain={'ab'[host == lone]}\n" for host, name in enumerate(net.addresses))
    net.hostfile.write_text("".join(lines))
    shares = net.start(mpi, "mirrors/strangers", "count_until_told", ranks=6, cwd=strangers.home)
    strangers.job = shares.pop(lone)
    strangers.await_counting(*net.hosts)
    victims = [pid for share in shares for pid in share.pids()]
    send_signal(victims, signal.SIGSTOP)
    send_signal(victims, signal.SIGKILL)
    strangers.await_counting(lone)
    strangers.finish()


def test_a_host_that_was_left_out_by_all_is_seen_to_crash(mpi, tmp_path):
    rule, options = "a_host_that_was_left_out_by_all_is_seen_to_crash", ["--expel-after", 600]
    job = Job(mpi, "mirrors/strangers", rule, ranks=3, machines=3, cwd=tmp_path, options=options)
    job.strike("freeze", 2)
    (tmp_path / "frozen").touch()
    job.await_lines("has saved", [0, 1])
    job.strike("crash", 2)
    assert "rank 0 passed" in job.wait(60)


def test_a_copy_that_was_left_behind_is_not_served(mpi, tmp_path):
    rule = "a_copy_that_was_left_behind_is_not_served"
    job = Job(mpi, "mirrors/strangers", rule, ranks=3, machines=3, cwd=tmp_path)
    job.strike("freeze", 2)
    (tmp_path / "frozen").touch()
    job.await_lines("has saved", [0])
    job.strike("freeze", 0, 1)
    job.strike("crash", 0, 1)
    job.wake("freeze", 2)
    (tmp_path / "woken").touch()
    assert "rank 2 passed" in job.wait(60)


def test_a_program_without_mpiexec_has_one(mpi):
    assert "drew 0" in mpi.spawn(mpi.program("mirrors/strangers"), "draw_once").wait().stdout


def test_members_of_an_ensemble_share_one(mpi, tmp_path):
    options = "--state runs --members 4 -n 1 --machines 3 --slots 1 --".split()
    command = [mpi.build / "bin/tidelock", "ensemble", *options, mpi.program("mirrors/strangers")]
    mpi.spawn(*command, "draw_once", cwd=tmp_path).wait()
    printed = "".join(path.read_text() for path in tmp_path.rglob("stdout"))
    assert sorted(re.findall(r"drew (\d+)", printed)) == ["0", "1", "2", "3"]


def test_the_last_image_outlives_a_host_that_crashes_while_it_writes(mpi, strangers, tmp_path):
    gate = tmp_path / "stuck"
    strangers.env |= {
        "LD_PRELOAD": str(mpi.program("preload/libstuck_sync.so")),
        "STUCK_WHILE": str(gate),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
    folder = ["--checkpoint-dir", tmp_path / "folder"]
    strangers.start(
        "count_until_told", ranks=1, machines=4, options=[*folder, "--spare-machines", 3]
    )
    strangers.await_counting(0)
    host = strangers.await_holders()[0]
    gate.touch()
    (tmp_path / "stop").touch()
    strangers.until(lambda: "rank 0 passed" in strangers.job.output and gate.stat().st_size > 0)
    strangers.tool("fault", "kill", "--machine", host)
    strangers.until(lambda: strangers.events("checkpoint_at_risk"))
    gate.unlink()
    strangers.job.wait()
    later = mpi.run("mirrors/strangers", "draw_once", ranks=1, options=folder)
    assert f"drew {(tmp_path / 'count0').read_text()}\n" in later.stdout


def test_a_job_whose_last_image_cannot_be_written_fails(strangers, tmp_path):
    strangers.start("count_until_told", ranks=1, options=["--checkpoint-dir", tmp_path / "folder"])
    strangers.await_counting(0)
    (owner,) = tmp_path.glob("folder/job-*")
    owner.unlink()
    (tmp_path / "stop").touch()
    result = strangers.job.wait(check=False)
    assert result.returncode == 1
    assert 'mirrored window "shared": not written to disk' in result.stderr


def test_a_lifeline_that_is_reset_as_a_host_fences_proves_no_crash(mpi, strangers):
    strangers.env |= {
        "LD_PRELOAD": str(mpi.program("preload/libreset_lifeline.so")),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
    strangers.start("count_until_told", ranks=3, machines=3)
    strangers.await_counting(0, 1, 2)
    strangers.finish()
    assert not strangers.events("machine_crashed")
