"""Machines are silent in overlapping turns, so that they never all answer, until the job ends."""

import random
import subprocess
import time
from collections.abc import Callable
from itertools import cycle, pairwise
from pathlib import Path
from types import SimpleNamespace

from churn import taker_rules, takers
from churn.sites import Hosts, StandIns
from churn.verdict import Verdict, grouped
from harness.launcher import Launcher
from harness.network import Network

# The seconds of a turn, and of its overlap with the next. The longest turns get machines expelled.
TURNS = ((1.6, 0.4), (2.8, 0.4), (5, 2))
TURNS_WITH_KILLS = 14
LONGEST_JOB = 600
PATIENCE = 15


class Turns(takers.Storm):
    def silence(self, host: str, seconds: float) -> None:
        if not isinstance(self.job, Hosts):
            return self.strike_machines([host], "freeze", seconds)
        net, start = self.job.net, time.time()
        port = [*net.bridge_prefix(), "ip", "link", "set", f"port{net.addresses.index(host)}"]
        subprocess.check_call([*port, "nomaster"])
        self.later(seconds, lambda: subprocess.check_call([*port, "master", "switch"]))
        return self.note("cut", start, [host], seconds=seconds)

    def kill_a_rank(self) -> None:
        record = self.job.seen("begin_offer")[-1]
        self.job.signal_process(record.pid, 9)
        self.note("kill", None, [record.host], seconds=0, victim=record.pid)

    def blow(self, seconds: float, overlap: float) -> None:
        self.settle()
        hosts, began = sorted(self.job.groups), time.time()
        self.random.shuffle(hosts)
        victim = hosts[-1]
        for turn, host in enumerate(cycle(hosts)):
            if not self.job.running():
                break
            assert time.time() < began + LONGEST_JOB, f"the job does not end: {self.job.story()}"
            if host == victim and turn >= len(hosts):
                continue
            self.silence(host, seconds)
            if turn == len(hosts) + 1:
                self.strike_machines([victim], "crash")
            elif turn == len(hosts) + 3:
                self.replace(victim, hosts[-2])
            elif turn > TURNS_WITH_KILLS:
                (self.job.folder / "hurry").touch()
            elif turn % 2 == 1 and not self.is_ending():
                self.kill_a_rank()
            self.await_record((), seconds - overlap)

    def replace(self, host: str, member: str) -> None:
        job = self.job
        job.note("add", host=host)
        if isinstance(job, Hosts):
            job.shares[host].kill()
            job.start_share(host, "--join", member, "--events", job.folder / "events.record")
        else:
            job.launcher.spawn(job.launcher.build / "bin/tidelock", "add", env=job.env)


def run_job(launcher: Launcher, folder: Path, seed: int, make_job: Callable[..., StandIns]) -> None:
    chance = random.Random(seed)
    shape = takers.draw_shape(chance, alone=False, spans=True)
    shape.tasks = takers.RANKS // shape.size * (4 if seed % 3 else 5)
    shape.words = ["alone=0", f"tasks={shape.tasks}", "steps=16"]
    takers.run_calmly(launcher, folder, chance, shape)
    job = make_job(folder / "1", chance)
    options = ["--spare-machines", 2, "--checkpoint-every", 0.1]
    takers.launch(job, shape, [*options, "--checkpoint-dir", folder / "disk"], ["pace=0.03"])
    storm = Turns(job, shape)
    try:
        storm.blow(*TURNS[seed % 3])
    finally:
        (job.folder / "output").write_text("\n".join(each.output for each in job.processes))
    takers.end(storm, "finalize")


def run(launcher: Launcher, folder: Path, seed: int) -> None:
    run_job(launcher, folder, seed, lambda *where: StandIns(launcher, *where))


def run_on_hosts(launcher: Launcher, folder: Path, seed: int) -> None:
    with Network(Hosts.MACHINES, mtu=9000) as net:
        run_job(launcher, folder, seed, lambda *where: Hosts(launcher, *where, net, False))


def judge(records: list[SimpleNamespace]) -> Verdict:
    """No time is promised for calls that meet one silence after another, so those are counted."""
    verdict = taker_rules.judge(records, has_bounds=False)
    by = grouped([each for each in records if each.job == 1], "what")

    def check(promise: str, cause: SimpleNamespace, effects: list[SimpleNamespace]) -> None:
        waits = [each.end - cause.end for each in effects if each.end >= cause.end]
        held = min(waits, default=PATIENCE) < PATIENCE
        verdict.check("turns", f"{promise} within {PATIENCE} s", held, cause, waits[:1])

    turns = [each for each in by["fault"] if each.seconds]
    for one, other in pairwise(turns):
        verdict.count("turns that overlapped the last", other.end < one.end + one.seconds)
        verdict.count("turns that did not", other.end >= one.end + one.seconds)
    for call in by["state_save"] + by["restore"]:
        verdict.count("saves and restores that took over 20 s", call.end - call.start > 20)
    for end, *_ in grouped(by["team_ended"], "team", "attempt").values():
        if end.cause != "done":
            later = by["team_started"] + by["team_waiting"]
            check("a team starts again", end, [each for each in later if each.team == end.team])
    verdict.count(
        "tasks done amid turns", len({e.task for e in by["done"] if e.start > turns[0].end})
    )
    for add in by["add"]:
        check("a machine joins", add, by["machine_joined"] + by["job_ended"])
    check("the job ends", by["finalize"][-1], by["end"])
    return verdict
