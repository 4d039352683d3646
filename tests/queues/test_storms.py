"""The guide's program gives the same bits whatever dies."""

import re
import shlex
import signal
import textwrap
from os import getpgid
from pathlib import Path

import pytest

from harness.faults import deliver
from harness.launcher import ROOT
from harness.process import eventually
from queues.support import events, holders, teams

SOURCES = ROOT / "examples/storms"
README, GUIDE = ((ROOT / page).read_text() for page in ("README.md", "docs/guide.md"))
STORMS, STEPS, SIZE = 5, 30, 4
# Every offer is saved, so a team is halfway through its first storm at this arrival.
HALFWAY = SIZE * STEPS // 2


class Storms:
    def __init__(self, mpi, home, source):
        self.mpi, self.home = mpi, home
        compiler = "mpicc" if source.endswith(".c") else "mpifort"
        flags = ["-O2", "-Wall", "-Werror", "-o", home / "storms"]
        mpi.spawn(mpi.build / "bin" / compiler, SOURCES / source, *flags, cwd=home).wait(120)

    def start(self, *options, ranks=3 * SIZE, machines=7, storms=STORMS):
        layout = {"ranks": ranks, "machines": machines, "options": options, "cwd": self.home}
        return self.mpi.start(self.home / "storms", storms, STEPS, 300, **layout)

    def start_one_team(self, *options):
        saving = teams(SIZE, "--spare-machines", 4, "--checkpoint-every", 0, *options)
        return self.start(*saving, ranks=SIZE, machines=5)

    def answer(self, job):
        job.wait(120)
        text = (self.home / "storms.txt").read_text()
        (self.home / "storms.txt").unlink()
        return text

    def calm(self):
        return self.answer(self.start(ranks=SIZE, machines=1))


@pytest.fixture(params=["storms.c", "storms.f90"])
def storms(request, mpi, tmp_path):
    return Storms(mpi, tmp_path, request.param)


@pytest.fixture
def in_c(mpi, tmp_path):
    return Storms(mpi, tmp_path, "storms.c")


def team_of(pid):
    """In its first attempt."""
    settings = Path(f"/proc/{pid}/environ").read_text()
    return int(re.search(r"TIDELOCK_RANK=(\d+)", settings)[1]) // SIZE


def resumed_steps(job):
    return [event.get("step", -1) for event in events(job, "restarted")]


def test_the_guide_shows_the_programs_and_a_command_that_runs(storms, mpi):
    for page, language, source in (README, "c", "storms.c"), (GUIDE, "fortran", "storms.f90"):
        listing = re.search(rf"```{language}\n([^`]*run_storms[^`]*)```", page)[1]
        shown = listing if language == "c" else textwrap.indent(listing, "  ")
        assert shown in (SOURCES / source).read_text()
    command = re.search(r"^mpiexec (.* \./storms 6) \d+$", GUIDE, re.M)
    assert f"build/bin/{command[0]}\n" in README
    words = shlex.split(command[1])
    answer = storms.answer(mpi.spawn(mpi.mpiexec, *words, cwd=storms.home))
    assert len(set(re.findall(r"^storm \d: (\d\.\d{16}E-0\d)$", answer, re.M))) == 6


def test_the_bits_do_not_depend_on_where_ranks_lie(storms):
    calm = storms.calm()
    assert storms.answer(storms.start(*teams(SIZE), machines=2)) == calm
    assert storms.answer(storms.start(*teams(SIZE, "--team-span", 3))) == calm


@pytest.mark.parametrize("fault", ["kill", "crash"])
def test_a_team_goes_on_from_the_middle_of_its_storm(storms, points, fault):
    calm = storms.calm()
    halfway = points.hold("joining_save", skip=HALFWAY)
    job = storms.start_one_team()
    victim = halfway.wait()
    assert not deliver(signal.SIGKILL, [victim if fault == "kill" else -getpgid(victim)], [victim])
    assert storms.answer(job) == calm
    assert resumed_steps(job) in ([STEPS // 2], [STEPS // 2 - 1])


def test_losses_during_recoveries(in_c, points):
    """The second attempt is killed as it restores, and the third loses its machine there."""
    calm = in_c.calm()
    halfway = points.hold("joining_save", skip=HALFWAY)
    restoring = points.hold("joining_restore", skip=SIZE, count=2 * SIZE)
    job = in_c.start_one_team()
    assert not deliver(signal.SIGKILL, [halfway.wait()])
    assert not deliver(signal.SIGKILL, [restoring.wait(SIZE)])
    assert not deliver(signal.SIGKILL, [-getpgid(restoring.wait(2 * SIZE))])
    assert in_c.answer(job) == calm
    assert len(events(job, "team_started")) == 4 and resumed_steps(job)[-1] > 0


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["crash", "silence"])
def test_the_queue_s_host_is_lost_while_every_team_records(in_c, points, number):
    calm = in_c.calm()
    sealed = points.hold("queue_sealed", count=3)
    job = in_c.start(*teams(SIZE, "--checkpoint-every", 0), machines=3)
    sealed.wait(3)
    host = holders(job)[0]
    (group,) = {getpgid(pid) for pid in sealed.arrivals() if team_of(pid) == host}
    assert not deliver(number, [-group])
    sealed.release()
    eventually((in_c.home / "storms.txt").exists, 120, lambda: job.output)
    deliver(signal.SIGCONT, [-group])
    assert in_c.answer(job) == calm


def test_a_later_job_goes_on_after_a_power_cut_and_adds_storms(in_c, points):
    calm = in_c.calm()
    halfway = points.hold("joining_save", skip=2 * SIZE * STEPS + HALFWAY)
    job = in_c.start_one_team("--checkpoint-dir", "saved")
    halfway.wait()
    job.kill()
    later = in_c.answer(in_c.start(*teams(SIZE, "--checkpoint-dir", "saved"), storms=STORMS + 2))
    assert later.startswith(calm) and later.count("\n") == STORMS + 2
