"""Teams of very different paces are told to save, to leave a machine, and to stop."""

import os
import random
import signal
import time
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

from churn import keeper_rules, keepers, takers
from churn.sites import Hosts, StandIns
from churn.verdict import Verdict, grouped
from harness.launcher import Launcher
from harness.network import Network
from harness.process import Result
from launch.support import Tool

MODES = ("paced", "fixed", "rare", "explicit")  # only in a rare job is every save an ordered one
INTERVAL = 3
SLACK = 0.25  # for the command to start, and to reach the machines


class NarrowHosts(Hosts):
    """Three ranks share two cores, and are bound as they would be by default."""

    def start_share(self, host: str, *words: object) -> None:
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, self.random.sample(cores, 2))
        super().start_share(host, *(each for each in words if each not in ("--bind-to", "none")))
        os.sched_setaffinity(0, cores)

    def tool(self, *arguments: object, check: bool = True) -> Result:
        host = self.net.addresses.index(next(iter(self.members().values())))
        prefix = self.net.prefix(host)
        return Tool(self.launcher)(*arguments, prefix=prefix, env=self.env, check=check)


class Orders(keepers.Squall):
    PROGRESS = "begin_offer"

    def save(self) -> None:
        start = time.time()
        result = self.job.tool("save", check=False)
        self.job.note("order", start, status=result.returncode, output=result.output)

    def move(self, host: str) -> None:
        if not isinstance(self.job, Hosts):
            return self.strike_machines([host], "drain")
        self.job.signal_process(self.job.shares[host].pid, signal.SIGTERM)
        self.note("drain", None, [host], seconds=0)
        self.await_record(["machine_retired"], 40)
        return None

    def strike_round(self) -> None:
        self.round += 1
        self.await_record((), self.random.uniform(8, 11))
        record = self.await_record(["begin_offer"], 5)
        self.job.note("cores", count=len(os.sched_getaffinity(record.pid)))
        if self.round % 2 == 0:
            return self.move(record.host)
        self.save()
        return self.strike_machines([record.host], "crash")


def run_jobs(
    launcher: Launcher, folder: Path, seed: int, make_job: Callable[..., StandIns]
) -> None:
    chance = random.Random(seed)
    shape = takers.draw_shape(chance, alone=False, spans=True)
    slower = chance.uniform(1, 2.3) / (takers.RANKS // shape.size - 1)
    for number, mode in enumerate(chance.sample(MODES, len(MODES)), 1):
        job = make_job(folder / str(number), chance)
        command = [*shape.options, "--spare-machines", 2, "--checkpoint-dir", folder / "disk"]
        command += ["--checkpoint-every", INTERVAL] * (mode == "fixed")
        command += ["--checkpoint-every", 600] * (mode == "rare")
        command += [launcher.program("churn/keeper"), f"records={job.folder}", "words=20000"]
        command += ["claims=0", "pace=0.02", f"slower={slower}"]
        command += ["only_offers=1"] * (mode != "explicit")
        text = " ".join(map(str, command))
        job.note("shape", alone=False, keep=1, before=None, command=text, mode=mode)
        job.launch(command)
        storm = Orders(job, shape)
        try:
            storm.blow(rounds=2)
            storm.settle()
            storm.await_record((), chance.uniform(1, 4))
            takers.end(storm, "sigterm")
        finally:
            (job.folder / "output").write_text("\n".join(each.output for each in job.processes))
        keepers.list_folder(job, folder / "disk")


def run_narrow_teams(launcher: Launcher, folder: Path, seed: int) -> None:
    with Network(Hosts.MACHINES, mtu=9000) as net:
        takers.run(launcher, folder, seed, lambda *at: NarrowHosts(launcher, *at, net, False))


def run(launcher: Launcher, folder: Path, seed: int) -> None:
    run_jobs(launcher, folder, seed, lambda *where: StandIns(launcher, *where))


def run_on_hosts(launcher: Launcher, folder: Path, seed: int) -> None:
    with Network(Hosts.MACHINES, mtu=9000) as net:
        run_jobs(launcher, folder, seed, lambda *where: NarrowHosts(launcher, *where, net, False))


class TeamRules:
    """For a team that only offers, so that its steps only rise."""

    def __init__(self, verdict: Verdict, by: dict, team: int) -> None:
        self.verdict, self.by, self.team = verdict, by, team
        self.offers = [e for e in by["begin_offer"] if (e.team, e.rank) == (team, 0)]
        self.restores = [e for e in by["restore"] if (e.team, e.rank) == (team, 0)]
        gaps = sorted(other.end - one.end for one, other in pairwise(self.offers))
        self.pace = gaps[len(gaps) * 3 // 4]
        saves = [e for e in by["save_event"] if e.name == f"own/{team}"]
        # The offer of each save, and when that was safe.
        self.saves = [
            ([e for e in self.offers if e.step == save.step and e.end < save.end][-1], save.end)
            for save in saves
        ]

    def check(self, *arguments: object) -> None:
        self.verdict.check("orders", *arguments, self.team, self.pace)

    def step_at(self, moment: float) -> int:
        return ([-1] + [each.step for each in self.offers if each.end < moment])[-1]

    def check_order(self, order: SimpleNamespace) -> None:
        step = self.step_at(order.start)
        found = [offer for offer, safe in self.saves if offer.step >= step and safe > order.start]
        delay = found[0].end - order.start if found else 99
        self.check(
            "a save begins within 2 s and two offers", delay < 2 + 2 * self.pace + SLACK, delay
        )
        for each in [e for e in self.restores if 0 < e.start - order.end < 5][:1]:
            self.check("an ordered save outlives a crash at once", each.step >= step, each, step)

    def check_interval(self) -> None:
        for (one, _), (other, _) in pairwise(self.saves):
            upsets = self.by["order"] + self.by["fault"] + self.by["end"]
            if all(other.end < each.start or each.end + 6 < one.end for each in upsets):
                gap = other.end - one.end
                held = abs(gap - INTERVAL) < max(0.5, self.pace) + 0.5
                self.check("saves keep a fixed interval, within a step and a meeting", held, gap)

    def check_moves(self) -> None:
        for end in self.by["team_ended"]:
            drains = [e for e in self.by["fault"] if e.kind == "drain" and e.start < end.end]
            later = [each for each in self.restores if each.start > end.end]
            if (end.team, end.cause) == (self.team, "drained") and later:
                step = self.step_at(drains[-1].start)
                self.check("a team saves before it moves", later[0].step >= step, later[0], step)

    def check_stop(self) -> None:
        step = self.step_at(self.by["end"][0].start)
        steps = keeper_rules.listed(self.by["listing"][0], self.team)
        self.check("SIGTERM writes a fresh save", max(steps, default=-1) >= step, steps, step)


def judge(records: list[SimpleNamespace]) -> Verdict:
    verdict = keeper_rules.judge(records)
    for same in grouped(records, "job").values():
        by = grouped(same, "what")
        mode, end = by["shape"][0].mode, by["end"][0]
        for order in by["order"]:
            verdict.check("orders", "tidelock save succeeds", order.status == 0, order)
        is_clean = end.end - end.start < 15 and not by["checkpoint_unwritten"]
        verdict.check("orders", "a stop takes under 15 s, and writes all", is_clean, end, mode)
        for each in by["cores"]:
            verdict.count(f"ranks seen with {each.count} cores")
        for team in {each.team for each in by["begin"]} if mode != "explicit" else ():
            rules = TeamRules(verdict, by, team)
            for order in by["order"]:
                rules.check_order(order)
            if mode == "fixed":
                rules.check_interval()
            rules.check_moves()
            rules.check_stop()
    return verdict
