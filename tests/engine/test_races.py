"""Jobs in which all the engine's threads have work. CI also runs them under ThreadSanitizer."""

import json
import subprocess

import pytest

from harness.faults import Job
from harness.process import eventually

pytestmark = pytest.mark.whole_cores

RANKS = 15
VICTIM = RANKS - 1
# This binding deals a machine's ranks out to different processors, and each gets a worker.
SEVERAL_WORKERS = ["--bind-to", "hwthread"]


def count_workers(engine):
    names = subprocess.check_output(["ps", "-L", "-o", "comm=", "-p", str(engine)], text=True)
    return names.split().count("tidelock-worker")


class BusyJob(Job):
    """Its faulty round has begun. Every wait keeps asking for its status."""

    def __init__(self, mpi, folder, net=None, options=()):
        self._tool = mpi.build / "bin/tidelock"
        self._events, self._end = folder / "events", folder / "end"
        options = [*SEVERAL_WORKERS, "--events", self._events, *options]
        shape = {"ranks": RANKS, "machines": 3, "options": options, "net": net}
        super().__init__(mpi, "engine/races", "through_a_fault", f"until={self._end}", **shape)
        self.watch_until(lambda: all(count_workers(engine) > 1 for engine in self.groups))
        self.await_ranks(RANKS, "is in the faulty round")
        assert "live" in self._ask_status()

    def _ask_status(self):
        command = [self._tool, "status"]
        if net := self.net:
            command = [*net.prefix(0), *command, "--host", net.addresses[0]]
            command += ["--key-file", net.key_file]
        return subprocess.run(command, capture_output=True, text=True, timeout=60).stdout

    def watch_until(self, probe):
        def happened():
            self._ask_status()
            running = self.processes[0].running()
            found = probe()
            assert found or running, f"it ended too soon: {self.output}"
            return found

        eventually(happened, story=lambda: self.output)

    def await_ranks(self, count, saying):
        self.watch_until(lambda: self.output.count(saying) == count)

    def await_event(self, **wanted):
        def is_recorded():
            records = map(json.loads, self._events.read_text().split("\n")[:-1])
            return any(wanted.items() <= record.items() for record in records)

        self.watch_until(is_recorded)

    def finish(self, survivors):
        self.await_ranks(survivors, "is done")
        self._end.touch()
        self.watch_until(lambda: not self.processes[0].running())
        self.wait(60)


@pytest.fixture
def busy_job(mpi, tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    return lambda **settings: BusyJob(mpi, tmp_path, **settings)


@pytest.mark.parametrize("kind", ["kill", "crash"])
def test_a_death(busy_job, kind):
    job = busy_job()
    job.strike(kind, VICTIM)
    job.await_event(event="lock_reclaimed", rank=VICTIM, target=0, cause="failed")
    job.finish(RANKS - len(job.ranks_struck(kind, VICTIM)))


@pytest.mark.parametrize("kind, cause", [("pause", "paused"), ("freeze", "unreachable")])
def test_an_absence(busy_job, kind, cause):
    job = busy_job()
    job.strike(kind, VICTIM)
    job.await_event(event="lock_reclaimed", rank=VICTIM, target=0, cause=cause)
    job.wake(kind, VICTIM)
    job.finish(RANKS)


def test_an_expulsion(busy_job):
    job = busy_job(options=["--expel-after", 5])
    job.strike("freeze", VICTIM)
    job.await_event(event="machine_expelled")
    job.wake("freeze", VICTIM)
    expelled = len(job.ranks_struck("freeze", VICTIM))
    job.await_ranks(expelled, "is expelled")
    job.finish(RANKS - expelled)


def test_a_crash_while_checkpoints_are_written(busy_job, tmp_path):
    job = busy_job(options=["--checkpoint-dir", tmp_path / "saves"])
    job.watch_until(lambda: any((tmp_path / "saves").glob("pack-*")))
    job.strike("crash", VICTIM)
    job.finish(RANKS - len(job.ranks_struck("crash", VICTIM)))


def test_lost_connections(busy_job, network):
    net = network(3)
    job = busy_job(net=net)
    before = net.tcp_counter(0, "EstabResets")
    net.reset_connections(0, one_in=20)
    job.watch_until(lambda: net.tcp_counter(0, "EstabResets") >= before + 20)
    net.isolate(job.machine_of[VICTIM])
    job.await_event(event="lock_reclaimed", rank=VICTIM, target=0, cause="unreachable")
    net.heal()
    job.finish(RANKS)


@pytest.mark.cores(8)
def test_a_crowd_that_uses_relays(mpi):
    mpi.run("engine/races", "crowd", ranks=88, machines=44, options=SEVERAL_WORKERS)
