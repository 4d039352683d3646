"""Runs `taker` through a queue in one to three jobs, and strikes where their records say."""

import random
import signal
import time
from types import SimpleNamespace

from churn.sites import Hosts, StandIns
from harness.network import Network
from harness.process import eventually

RANKS = 12
ROUNDS = 10  # in each job, before those that are aimed at its end
SECONDS = (1.5, 3.7, 4.2, 4.6, 6.5, 9.5)
WINDOWS = ("ledger", "tickets", "tasks")
AIMS = ("begin_state_save", "begin_state_save", "begin_restore", "begin_take", "begin_done")
AIMS += ("linger", "linger", "begin_flush", "begin_unlock", "begin_offer", "begin_late_save")
AFTERMATH = ("window_placed", "team_started", "begin", "begin_restore", "begin_take", "restore")
AFTERMATH += ("machine_expelled", "begin_repaired", "begin_open")
ENDGAME = ("begin_gather", "gather", "begin_finalize", "finalize")


class Storm:
    PROGRESS = "state_save"

    def __init__(self, job, shape):
        self.job, self.random, self.shape = job, job.random, shape
        self.round = 0
        self.undo = []  # when, and what
        self.struck, self.drained = set(), set()
        self.ranks_left = RANKS

    def await_record(self, kinds, timeout, wanted=lambda _: True):
        """The next such record, if one comes in time. Faults end meanwhile."""
        deadline = time.time() + timeout
        self.job.records.fresh()
        while time.time() < deadline and self.job.running():
            for due in [each for each in self.undo if each[0] < time.time()]:
                self.undo.remove(due)
                due[1]()
            fresh = [each for each in self.job.records.fresh() if each.what in kinds]
            if found := list(filter(wanted, fresh)):
                return found[-1]
            time.sleep(0.001 if kinds else 0.05)
        return None

    def holders(self, name):
        placements = [each for each in self.job.seen("window_placed") if each.name == name]
        latest = max(placements, key=lambda each: each.step, default=None)
        members = self.job.members()
        return [members.get(number) for number in latest.holders] if latest else [None]

    def is_whole(self):
        self.job.replace_lost()
        hosts = set(self.job.members().values())
        copies = min(len(hosts.intersection(self.holders(name))) for name in WINDOWS)
        self.drained &= hosts
        if len(hosts) < self.job.MACHINES or copies < 3 or self.drained:
            return False
        self.job.find_engines()
        return hosts <= self.job.groups.keys()

    def is_ending(self):
        return not self.job.running() or self.job.seen("begin_finalize")

    def settle(self):
        """Until the faults are over, machines are replaced, and windows have three copies."""
        while self.undo and self.job.running():
            self.await_record((), 0.05)
        for _, undo in self.undo:
            undo()
        self.undo, self.struck = [], set()
        self.await_record((), 0.7)
        eventually(lambda: self.is_ending() or self.is_whole(), story=self.job.story)
        signs = (self.PROGRESS, "begin_finalize")
        found = self.await_record(signs, 0 if self.is_ending() else 60)
        assert found or self.is_ending(), f"no progress: {self.job.story()}"
        self.await_record((), 0.5)

    def note(self, kind, start, hosts, **fields):
        self.job.note("fault", start, kind=kind, hosts=hosts, round=self.round, **fields)

    def later(self, seconds, action):
        def undo():
            action()
            self.job.note("undo", round=self.round)

        self.undo.append((time.time() + seconds, undo))

    def strike_rank(self, record):
        seconds = self.random.choice([0, 0, 0, 1.5, 4.5, 10])
        start, pid = time.time(), record.pid
        self.job.signal_process(pid, signal.SIGSTOP if seconds else signal.SIGKILL)
        self.note("pause" if seconds else "kill", start, [record.host], seconds=seconds, victim=pid)
        self.ranks_left -= 1
        if seconds:
            self.later(seconds, lambda: self.job.signal_process(pid, signal.SIGCONT))

    def strike_machines(self, hosts, kind=None, seconds=None):
        job, start = self.job, time.time()
        kind = kind or self.random.choice(job.FAULTS)
        if (kind == "drain" and self.shape.alone) or (kind == "pair" and self.struck):
            kind = "crash"
        if kind == "pair":
            peers = [each for each in self.holders("ledger") if each and each != hosts[0]]
            hosts = [hosts[0], self.random.choice(peers)]
        seconds = 0 if kind in ("crash", "drain") else seconds or self.random.choice(SECONDS)
        groups = [-job.groups[host] for host in hosts]

        def send(number):
            for group in groups:
                job.signal_process(group, number)

        if kind == "crash":
            send(signal.SIGKILL)
        elif kind == "freeze":
            send(signal.SIGSTOP)
            self.later(seconds, lambda: send(signal.SIGCONT))
        elif kind == "drain":
            job.tool("drain", hosts[0], check=False)
            self.drained.add(hosts[0])
        elif kind == "silence":
            job.tool("fault", "silence", "--machine", hosts[0], "--for", seconds, check=False)
            self.later(seconds, lambda: None)
        else:
            job.cut(kind, hosts)
            self.later(seconds, job.net.heal)
        self.note(kind, start, hosts, seconds=seconds)
        self.struck.update(hosts)
        self.ranks_left -= self.shape.per_machine

    def strike(self, record):
        """The process that wrote the record, its machine, or one with a copy of a window."""
        if self.shape.alone and self.ranks_left < 2 + self.shape.per_machine:
            return
        choice = self.random.randrange(6)
        if choice < 2 and hasattr(record, "pid"):
            return self.strike_rank(record)
        holders = self.holders(self.random.choice(WINDOWS))
        hosts = [record.host] if choice < 3 else holders if choice < 5 else holders[1:]
        hosts = [host for host in hosts if host in self.job.groups and host not in self.struck]
        if hosts and len(self.struck) < 2:
            whole = not self.struck and self.random.randrange(2)
            self.strike_machines(self.job.domain(hosts[0]) if whole else hosts[:1])

    def strike_round(self):
        self.round += 1
        is_late = self.round > ROUNDS or self.share_taken() > 0.9
        if is_late:
            (self.job.folder / "hurry").touch()
        aim = self.random.choice(ENDGAME if is_late else AIMS)
        if not (record := self.await_record([aim], 100 if is_late else 2)):
            return
        self.strike(record)
        for _ in range(self.random.choice([0, 1, 1, 2])):
            timeout = self.random.choice([0, 0.01, 0.3, 3.5, 6])
            self.strike(self.await_record([self.random.choice(AFTERMATH)], timeout) or record)

    def share_taken(self):
        return max((each.task for each in self.job.seen("take")), default=0) / self.shape.tasks

    def rage(self, until):
        """Until that share of the tasks has been handed out."""
        self.settle()
        while not self.is_ending():
            self.strike_round()
            if self.share_taken() > until or (until < 1 and self.round == ROUNDS):
                return self.await_record((), self.random.choice([0, 0.05, 1, 5]))
            self.settle()


def end(storm, how):
    job = storm.job
    if how == "sigterm" and isinstance(job, Hosts):
        storm.settle()
    start = time.time()
    if storm.is_ending():
        how = "finalize"
    if how == "sigterm":
        job.terminate()
    elif how == "kill":
        job.kill_all()
    storm.await_record((), 0 if how == "kill" else 100)
    for _, undo in storm.undo:
        undo()
    (job.folder / "output").write_text("\n".join(each.output for each in job.processes))
    assert not job.running(), f"the job does not end: {job.story()}"
    job.note("end", start, how=how, statuses=job.statuses(), due=job.STATUSES.get(how))


def draw_shape(chance, alone, spans):
    size = 1 if alone else chance.choice([1, 2, 3, 4])
    shape = SimpleNamespace(alone=alone, size=size, tasks=RANKS // size * 70, per_machine=3)
    shape.options = ["-n", RANKS] + ["--team-size", size, "--max-restarts", 20] * (not alone)
    if spans and size % 2 == 0 and chance.randrange(2):
        shape.options += ["--team-span", 2]
    shape.words = [f"alone={alone:d}", f"tasks={shape.tasks}", "steps=16"]
    return shape


def launch(job, shape, options=(), words=()):
    program = job.launcher.program("churn/taker")
    command = [*shape.options, *options, program, f"records={job.folder}", *shape.words, *words]
    job.note("shape", size=shape.size, alone=shape.alone, command=" ".join(map(str, command)))
    job.launch(command)


def run_calmly(launcher, folder, chance, shape):
    calm = StandIns(launcher, folder / "0", chance)
    launch(calm, shape)
    end(Storm(calm, shape), "finalize")


def run(launcher, folder, seed, make_job, alone=False, weather=Storm):
    chance = random.Random(seed)
    shape = draw_shape(chance, alone, spans=True)
    run_calmly(launcher, folder, chance, shape)

    endings = [chance.choice(["sigterm", "kill"]) for _ in range(chance.randrange(3))]
    options = ["--spare-machines", 2, "--checkpoint-every", chance.choice([0, 0.1])]
    options += ["--checkpoint-dir", folder / "disk"] * bool(endings)
    words = [f"words={chance.choice([1000, 20_000, 100_000])}", "pace=0.03"]
    words += [f"cell_words={chance.choice([1, 600, 8000])}", f"disk={len(endings)}"]
    for number, how in enumerate([*endings, "finalize"], 1):
        job = make_job(folder / str(number), chance)
        launch(job, shape, options, words)
        storm = weather(job, shape)
        try:
            storm.rage(until=2 if how == "finalize" else number / (len(endings) + 1.3))
            end(storm, how)
        finally:
            (job.folder / "output").write_text("\n".join(each.output for each in job.processes))


def run_teams(launcher, folder, seed):
    run(launcher, folder, seed, lambda *where: StandIns(launcher, *where))


def run_lone_takers(launcher, folder, seed):
    run(launcher, folder, seed, lambda *where: StandIns(launcher, *where), alone=True)


def run_teams_on_hosts(launcher, folder, seed):
    with Network(Hosts.MACHINES, mtu=9000) as net:
        run(launcher, folder, seed, lambda *where: Hosts(launcher, *where, net, seed % 2 == 0))
