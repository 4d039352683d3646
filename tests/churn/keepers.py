"""Runs `keeper` in jobs on one folder, through silences, scarce memory, drains and joins."""

import contextlib
import json
import os
import random
import re
import resource
import time
from pathlib import Path

from churn import ensemble
from churn.sites import StandIns
from churn.takers import RANKS, Storm, draw_shape, end
from harness.process import eventually

AIMS = ("begin_state_save", "begin_state_save", "begin_restore", "begin_offer", "begin_drop")
OLD_AGE = 5000  # ranks, after which engines have forgotten the first attempts


class Squall(Storm):
    """For a job with no mirrored window, whose machines are all worth striking."""

    FIRST_AIMS = AIMS
    PLANS = ("silence", "silence", "drain", "sequel", "sequel", "scarce", "any")

    def holders(self, name):
        return self.random.sample(sorted(self.job.members().values()), 3)

    def starve(self, hosts, seconds, until=()):
        """Leaves their engines less than the 32 MiB that copies never take.

        It goes on early at a record of the kinds `until`, and returns that.
        """

        def limit(pid, spare):
            with contextlib.suppress(OSError, TypeError):  # it has been struck
                size = re.search(r"VmData:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]
                most = (int(size) << 10) + (spare << 20) if spare else resource.RLIM_INFINITY
                if os.getsid(pid) == self.job.process.pid:
                    resource.prlimit(pid, resource.RLIMIT_DATA, (most, resource.RLIM_INFINITY))

        start, pids = time.time(), [self.job.groups[host] for host in hosts]
        for _ in range(10):  # since an engine that is short gives back the blocks that it had kept
            for pid in pids:
                limit(pid, 20)
            if found := self.await_record(until, 0.4):
                break
        for pid in pids:
            self.later(seconds, lambda pid=pid: limit(pid, 0))
        self.job.note("scarcity", start, hosts=hosts, seconds=seconds)
        return found

    def strike_round(self):
        self.round += 1
        hosts = self.random.sample(sorted(self.job.groups), 5)
        plan = self.random.choice(self.PLANS)
        if plan == "scarce":
            self.starve(hosts[: self.random.choice([1, 2, 3, 5])], 4)
            self.await_record((), 1)
        if not (record := self.await_record([self.random.choice(self.FIRST_AIMS)], 3)):
            return
        if plan in ("silence", "drain", "sequel"):
            kind = self.random.choice(["freeze", "silence"])
            self.strike_machines(hosts[:1], kind, self.random.choice([4.6, 6.5, 7.5, 9.5]))
            if plan == "drain" and not self.shape.alone:
                self.await_record((), self.random.choice([0, 1, 3.5]))
                self.strike_machines(hosts[1:2], "drain")
            elif plan == "sequel":  # while the first is set aside, or just after its return
                self.await_record((), self.random.choice([3.6, 3.8, 4.7, 6.6, 7.6]))
                self.strike_machines(hosts[1:2], self.random.choice(["crash", "freeze"]))
            return
        self.strike(record)
        if plan == "any":
            self.await_record((), self.random.choice([0, 0.3, 3.5, 4.3, 6]))
            self.strike(self.await_record(self.FIRST_AIMS, 1) or record)

    def blow(self, rounds):
        for _ in range(rounds):
            self.settle()
            if self.is_ending() or self.ranks_left < 2 * self.shape.per_machine:
                return
            self.strike_round()
            self.ranks_left = self.ranks_left if self.shape.alone else RANKS


class Famine(Squall):
    PLANS = ("scarce",)


def list_folder(job, folder):
    """Records what `tidelock checkpoints` finds once the job has ended."""
    result = job.tool("checkpoints", folder, "--json", check=False)
    saves = json.loads(result.stdout)["checkpoints"]
    job.note("listing", saves=saves, status=result.returncode)
    return saves


def age(job):
    (job.folder / "restless").touch()
    eventually(lambda: job.seen("team_started")[-1].first_rank > OLD_AGE or not job.running(), 400)
    (job.folder / "restless").unlink()
    job.note("aged")


def run(launcher, folder, seed, alone=False, is_old=False, is_large=False):
    chance = random.Random(seed)
    shape = draw_shape(chance, alone, spans=True)
    keep, saves = chance.choice([1, 3, 5]), []
    options = [*shape.options, "--spare-machines", 2, "--checkpoint-every", 0.1]
    options += ["--checkpoint-dir", folder / "disk", "--checkpoint-keep", keep] * (not is_large)
    size = 1000 if is_old else 1_100_000 if is_large else chance.choice([20_000, 150_000])
    endings = [] if is_old or is_large else chance.sample(["sigterm", "kill"], 2)
    for number, how in enumerate([*endings, "finalize"], 1):
        job = StandIns(launcher, folder / str(number), chance)
        before = chance.choice(saves)["step"] if saves and chance.randrange(3) else None
        command = options + ["--restore-before", before] * (before is not None)
        command += [launcher.program("churn/keeper"), f"records={job.folder}", f"alone={alone:d}"]
        command += [f"words={size}", f"pace={0.4 if is_large else 0.1}", f"disk={not is_large:d}"]
        text = " ".join(map(str, command))
        job.note("shape", alone=alone, keep=keep, before=before, command=text)
        job.launch(command)
        storm = (Famine if is_large else Squall)(job, shape)
        try:
            if is_old:
                age(job)
            storm.blow(rounds=4 if endings else 8)
            if how == "finalize":
                storm.settle()
                (job.folder / "stop").touch()
            storm.await_record((), chance.choice([0, 1, 5]))
            end(storm, how)
        finally:
            (job.folder / "output").write_text(job.process.output)
        saves = [] if is_large else list_folder(job, folder / "disk")


def run_alone(launcher, folder, seed):
    run(launcher, folder, seed, alone=True)


def run_old(launcher, folder, seed):
    run(launcher, folder, seed, is_old=True)


def run_large(launcher, folder, seed):
    run(launcher, folder, seed, is_large=True)


class Members(ensemble.Ensemble):
    def command(self, members):
        words = ["ensemble", "--state", self.state, "--members", members, "-n", 3, *self.options]
        words += ["--machines", ensemble.MACHINES, "--slots", 2, "--max-restarts", 100]
        words += ["--checkpoint-every", 0.1, "--", self.launcher.program("churn/keeper")]
        words += ["steps=60", "pace=0.1", "disk=1", "words=20000"]
        return [*words, f"records={self.folder.parent / 'current'}"]

    def begin(self, members):
        self.note("shape", alone=False, keep=1, before=None, command="ensemble --checkpoint-dir")
        super().begin(members)

    def a_rank(self):
        return self.await_record(lambda each: each.what in AIMS and each.host in self.healthy)

    def death(self):
        self.signal_process(self.a_rank().pid, 9)

    def end(self, how):
        super().end(how)
        done = [int(link.parent.name) for link in self.state.glob("*/done")]
        self.note("members", done=done)
        list_folder(self, self.state)


def run_members(launcher, folder, seed):
    chance = random.Random(seed)
    faults = [Members.death, Members.crash_of_any, Members.crash_of_the_first]
    faults += [Members.drain_of_any, Members.join_in_an_expulsion]
    for number, how in enumerate(chance.sample(["kill", "sigterm"], 2), 1):
        job = Members(launcher, folder / str(number), chance)
        job.begin(members=1000)
        job.find_machines()
        for fault in chance.sample(faults, len(faults)):
            job.note("blow", kind=fault.__name__)
            fault(job)
            while len(job.healthy) < ensemble.MACHINES:
                job.add()
            time.sleep(2)  # for the repair of copies
        job.end(how)
    members = 2 + max(int(path.name) for path in job.state.glob("[0-9]*"))
    job = Members(launcher, folder / "3", chance)
    job.begin(members)
    eventually(lambda: not job.process.running(), 120, job.story)
    job.end("finalize")
