"""Short jobs of two to five machines: some pause briefly, and then one or most of them crash."""

import random
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

from churn import taker_rules, takers
from churn.sites import Hosts, StandIns
from churn.verdict import Verdict, grouped
from harness.launcher import Launcher
from harness.network import Network

JOBS = 6
PROC_FAILED = 101
REASONS = {0: "", 1: "lost", 75: "lost contact", PROC_FAILED: "is lost"}


class Massacre(takers.Storm):
    def pause(self, hosts: list[str]) -> None:
        choice = self.random.choice
        seconds = choice([0.4, 0.7, 1.2, 1.7])
        if isinstance(self.job, Hosts) and choice([False, True]):
            return self.strike_machines(hosts, choice(["cut", "deaf", "mute"]), seconds)
        return self.strike_machines(hosts, "freeze", seconds)

    def blow(self) -> None:
        choice, hosts = self.random.choice, sorted(self.job.members().values())
        self.job.find_engines()
        if choice([False, True, True]):  # or else the windows may still be being opened
            self.await_record([self.PROGRESS], 30)
            self.await_record([choice(takers.AIMS)], 1)
        self.random.shuffle(hosts)
        few = choice([1, 2]) if len(hosts) > 4 else 1
        self.pause(hosts[:few])
        if self.await_record(["window_placed"], choice([0.1, 0.6, 1, 1])):
            self.await_record((), choice([0, 0.02, 0.1, 0.3]))
        victims = choice([hosts[few:], hosts[few:], hosts[1:], hosts[:-1], hosts[-1:], hosts[:1]])
        for host in victims:
            self.strike_machines([host], "crash")
        self.await_record((), 2.5)
        (self.job.folder / "hurry").touch()
        self.await_record((), 60)
        for _, undo in self.undo:
            undo()
        assert not self.job.running(), f"the job does not end: {self.job.story()}"
        ends = [each for each in self.job.seen("job_ended") if each.seen_by not in victims]
        statuses = sorted({each.status for each in ends}) or self.job.statuses()
        due = [0] if len(victims) == 1 else None
        causes = sorted({each.cause for each in ends})
        self.job.note("end", how="finalize", statuses=statuses, due=due, causes=causes)


def run_jobs(
    launcher: Launcher, folder: Path, seed: int, make_job: Callable[..., StandIns]
) -> None:
    chance, count = random.Random(seed), machines_for(seed)
    size = chance.choice([1, 3])
    shape = SimpleNamespace(alone=False, size=size, tasks=count * 3 // size * 8, per_machine=3)
    shape.options = ["-n", count * 3, "--team-size", size, "--max-restarts", 20]
    shape.words = ["alone=0", f"tasks={shape.tasks}", "steps=16"]
    takers.run_calmly(launcher, folder, chance, shape)
    for number in range(1, JOBS + 1):
        job = make_job(folder / str(number), chance)
        job.MACHINES = count
        takers.launch(job, shape, ["--checkpoint-every", 0.1], ["pace=0.03", "cell_words=600"])
        try:
            Massacre(job, shape).blow()
        finally:
            (job.folder / "output").write_text("\n".join(each.output for each in job.processes))


def machines_for(seed: int) -> int:
    return (2, 3, 2, 3, 5)[seed % 5]


def run(launcher: Launcher, folder: Path, seed: int) -> None:
    run_jobs(launcher, folder, seed, lambda *where: StandIns(launcher, *where))


def run_on_hosts(launcher: Launcher, folder: Path, seed: int) -> None:
    with Network(machines_for(seed), mtu=9000) as net:
        run_jobs(launcher, folder, seed, lambda *where: Hosts(launcher, *where, net, False))


def check_job(verdict: Verdict, by: dict) -> None:
    end, hosts = by["end"][0], by["job_started"][0].machines
    crashed = {each.hosts[0] for each in by["fault"] if each.kind == "crash"}
    paused = {host for each in by["fault"] if each.kind != "crash" for host in each.hosts}
    crashes = "one crash" if end.due else "several crashes"
    verdict.count(f"{len(hosts)} machines, {crashes}: status {end.statuses}")
    is_told = all(REASONS.get(status, "?") in " ".join(end.causes) for status in end.statuses)
    verdict.check("teams", "a job that fails says what it lost", is_told, end)
    if set(hosts) - crashed - paused:
        silent = by["machine_expelled"] + by["machine_cut_off"]
        promise = "a survivor that never paused takes no crash for silence"
        verdict.check("teams", promise, not silent, silent, by["fault"])
        for lost in by["checkpoint_lost"]:
            if placed := [each for each in by["window_placed"] if each.name == lost.name]:
                holders = {hosts[each] for each in max(placed, key=lambda e: e.step).holders}
                promise = "it loses a window only with all its holders"
                verdict.check("teams", promise, holders <= crashed, lost, placed[-1])


def judge(records: list[SimpleNamespace]) -> Verdict:
    """After several crashes a window may be reported as lost. It may never be old."""
    excused = {each.job for each in records if each.what == "end" and each.due is None}
    for each in records:
        each.may_fail = each.job in excused

    def is_refused_open(record: SimpleNamespace) -> bool:
        return record.may_fail and record.what == "team_ended" and record.status == PROC_FAILED

    verdict = taker_rules.judge([each for each in records if not is_refused_open(each)])
    for job, same in grouped(records, "job").items():
        if job > 0:
            check_job(verdict, grouped(same, "what"))
    return verdict
