"""Jobs of up to the lab's 4,096 ranks, 16 to a stand-in machine, through deaths and silences."""

import re
import shutil
import signal
import tempfile
import time
from pathlib import Path

from audit import record
from audit.job import Job
from audit.judge import judge
from audit.trials import Trial
from scenarios import absences, deaths
from scenarios.common import figures_of, start
from scenarios.strain import Strain

RANKS_EACH = 16
FAULTS = "pause_holders kill_holders kill+kill+kill crash freeze oversleep+oversleep+crash+kill"
MUST_BE_MET = ["epoch PROC_FAILED", "epoch UNREACHABLE", "reports failed", "reports with ranges"]


class RestingJob(Job):
    """A resting rank is seldom in an epoch, so these faults first detain their victims in one."""

    def _strike_holders(self, number):
        """Freezes four machines for a harmless second, and signals their ranks' far origins."""
        ranks, machines = len(self.pids), {self._a_machine() for _ in range(4)}
        far = ranks // 2 + 1
        victims = {r for r in self.living if self.machine_of[(r + far) % ranks] in machines}
        groups = [-self.groups[machine] for machine in machines]
        self.signal(signal.SIGSTOP, groups)
        time.sleep(1)
        self.signal(number, [self.pids[rank] for rank in victims])
        self.signal(signal.SIGCONT, groups)
        return victims

    def kill_holders(self):
        self.living -= self._strike_holders(signal.SIGKILL)

    def pause_holders(self):
        victims = self._strike_holders(signal.SIGSTOP)
        time.sleep(5)
        self.signal(signal.SIGCONT, [self.pids[rank] for rank in victims])


def cargo(launcher, ranks, seed=1):
    """The audit's cargo workload and checker, whose costs grow only in step with the job. Each rank
    rests for 0.2 s on average between epochs. The records of a run that fails are kept."""
    trial = Trial(ranks, ranks // RANKS_EACH, 45, FAULTS, expel_after=8, rest=200_000, slot=16)
    folder = Path(tempfile.mkdtemp(prefix=f"large-{ranks}-{seed}-"))
    print(f"records in {folder}", flush=True)
    with Strain() as strain:
        job = RestingJob(launcher, None, trial, seed, folder)
        for faults in trial.faults.split():
            time.sleep(0.6)
            job.strike(faults.split("+"))
        job.wait(trial.seconds + 40)
    passed, text = judge("cargo_workload", folder, trial.limits)
    print(text)
    assert passed, strain.figures
    for event in MUST_BE_MET:
        assert event in text, f"the faults caused no {event}"
    # The checker has no log of the faults, so it cannot know who should have survived.
    headers = [record.read_header(path)[0] for path in folder.glob("*.audit")]
    survivors = {header.rank for header in headers if header.ending == record.AGREED}
    assert survivors == job.living, f"wrongly lost or kept: {sorted(survivors ^ job.living)}"
    shutil.rmtree(folder)
    wait = float(re.search(r"longest wait (\S+) s", text)[1])
    return {"lost_ranks": ranks - len(survivors), "longest_wait_s": wait, **strain.figures}


def queue(launcher, ranks, kind):
    """All queue for one lock. An eighth of the machines are struck, or one rank on each of them,
    and the holder is among the victims."""
    machines = ranks // RANKS_EACH
    with Strain() as strain:
        shape = {"origins": ranks - 1, "machines": machines, "dead": machines // 8}
        figures = deaths.queue(launcher, kind, **shape)
    return {**figures, **strain.figures}


def sleeper(launcher, ranks, kind):
    """A holder is away for 2 s and keeps its lock, and then for 6 s and wakes without it."""
    job = start(launcher, "sleeper", ranks=ranks, machines=ranks // RANKS_EACH)
    absences.put_the_holder_to_sleep(job, kind, lead=0.3, seconds=2)
    time.sleep(2.5)  # or the two would count as one fault
    absences.put_the_holder_to_sleep(job, kind, lead=0, seconds=6)  # finds rank 1 still queued
    return figures_of(job.wait(timeout=120), "sleeper")


def windows(launcher, ranks, every=64):
    """Every rank has the lab's window of 256 MiB, and one in `every` is killed holding a lock."""
    with Strain() as strain:
        machines = ranks // RANKS_EACH
        job = start(launcher, "wide_windows", ranks=ranks, machines=machines, every=every)
        victims = job.ranks[every - 1 :: every]
        job.strike("kill", *victims)
        figures = figures_of(job.wait(timeout=120), "wide_windows")
    assert figures["lost"] == figures["reports"] == len(victims), figures
    return {**figures, **strain.figures}
