"""Takes an ensemble of member.cpp through faults and three commands, and checks its records."""

import contextlib
import json
import os
import random
import signal
import time
from functools import partial
from pathlib import Path

from churn.job import GONE, Job
from churn.verdict import Verdict, check_machines, check_slots, grouped
from health import faults
from members.machines import signal_machine

RANKS = 3
STEPS = 10
MACHINES = 7
PREPARE = '[ ! -e restart ] && { cp "${TIDELOCK_PREVIOUS:-.}/restart" . 2> /dev/null || true; }'


def answer(member):
    value = member
    for step in range(1, STEPS + 1):
        value = sum(value * (rank + 2) + step for rank in range(RANKS)) % 1_000_000_007
    return value


class Ensemble(Job):
    @property
    def state(self):
        return self.folder.parent / "state"

    def command(self, members):
        words = ["ensemble", "--state", self.state, "--members", members, "-n", RANKS]
        words += ["--machines", MACHINES, "--slots", 2, "--leave-slow", *self.options]
        words += ["--max-restarts", 100, "--max-retries", 1]
        words += ["--prepare", PREPARE, "--check", "grep -q answer stdout", "--"]
        words += [self.launcher.program("churn/member"), "errors=fatal", f"steps={STEPS}"]
        return [*words, f"folder={self.folder.parent / 'current'}"]

    def begin(self, members):
        current = self.folder.parent / "current"  # since the arguments must stay the same
        current.unlink(missing_ok=True)
        current.symlink_to(self.folder)
        self.start(self.launcher.build / "bin/tidelock", *self.command(members))

    def look(self):
        """Records what a user finds in the folder, and what `tidelock report` says of it."""
        for link in self.state.glob("*/done"):
            fields = {"member": int(link.parent.name), "attempt": int(os.readlink(link))}
            output = (link / "stdout").read_text()
            self.note("done", link.lstat().st_ctime, output=output, **fields)
        for member in json.loads(self.tool("report", self.state, "--json").stdout)["members"]:
            if member["attempts"]:
                self.note("reported", member=int(member.pop("name")), **member)

    def signal(self, host, number):
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(self.groups[host]) == self.process.pid:
                signal_machine(self.groups[host], number)

    def a_rank(self):
        what = self.random.choice(["start", "step", "finalize"])
        return self.await_record(lambda each: each.what == what and each.host in self.healthy)

    def death(self):
        rank = self.a_rank()
        self.signal_process(rank.pid, signal.SIGKILL)
        self.note("kill", member=rank.member, attempt=rank.attempt)

    def crash_of_any(self):
        self.crash(self.a_rank().host)

    def crash_of_the_first(self):
        self.a_rank()
        self.crash(self.healthy[0])

    def drain_of_any(self):
        self.drain(host := self.random.choice([self.a_rank().host, self.healthy[0]]))
        self.await_event(host, *GONE)

    def join_in_an_expulsion(self):
        with self.expulsion(self.random.choice([self.a_rank().host, self.healthy[0]])):
            time.sleep(self.random.uniform(0, 8))
            self.add()

    def slow_machine(self):
        host, start = self.a_rank().host, time.time()
        with faults.stops(self.groups[host], send=signal_machine):
            self.await_record(lambda each: each.what == "machine_slow" and each.host == host, start)
        self.note("slow", start, host=host)

    def second_command(self):
        command = self.command(1)
        command[command.index("--events") + 1] = os.devnull
        self.note("second", status=self.tool(*command, check=False).returncode)


QUICK_FAULTS = [
    Ensemble.death,
    Ensemble.crash_of_any,
    Ensemble.crash_of_the_first,
    Ensemble.drain_of_any,
    Ensemble.second_command,
]
FAULTS = 4 * QUICK_FAULTS + 2 * [Ensemble.join_in_an_expulsion] + [Ensemble.slow_machine]


def run(launcher, folder, seed, plan=FAULTS):
    """Two commands share the faults, and are cut short. A third finishes what they began."""
    choose = random.Random(seed)
    plan = choose.sample(plan, len(plan))
    for number, ending in enumerate(choose.sample(["kill", "sigterm"], 2)):
        job = Ensemble(launcher, folder / str(number), choose)
        job.begin(members=5000)
        job.find_machines()
        for fault in plan[number::2]:
            fault(job)
            while len(job.healthy) < MACHINES:
                job.add()
            job.await_record(lambda each: each.what == "finalize")
        job.a_rank()
        job.end(ending)
        job.look()
    members = 8 + max(int(path.name) for path in job.state.glob("[0-9]*"))
    job = Ensemble(launcher, folder / "2", choose)
    job.begin(members)
    job.end("finalize")
    job.note("wanted", members=members)
    job.look()


def judge(records):
    verdict, by = Verdict(), grouped(records, "what")
    check = partial(verdict.check, "ensembles")
    done, starts = grouped(by["done"], "member"), grouped(by["start"], "member")
    reports = {each.member: each for each in by["reported"]}
    finished = grouped(by["finalize"], "member", "attempt")
    for member in range(by["wanted"][0].members):
        links = done[member]
        check("each member is done, by one attempt", len({e.attempt for e in links}) == 1, member)
        for link in links[-1:]:
            held = f"answer {answer(member)}\n" in link.output
            check("its answer is right", held, link)
            held = len(finished[member, link.attempt]) == RANKS
            check("all ranks of that attempt finished", held, link)
            later = [each for each in starts[member] if each.attempt > link.attempt]
            check("a done member never runs again", not later, link, later)
            report = reports[member]
            clean = [each["number"] for each in report.attempts if not each["cause"]]
            held = report.state == "done" and clean == [link.attempt]
            check("the report agrees with the folder", held, report)
    for same in grouped(by["start"], "member", "attempt", "rank").values():
        start = same[0]
        own = Path(start.folder).parts[-2:] == (str(start.member), str(start.attempt))
        held = len(same) == 1 and start.size == RANKS and own
        check("an attempt has its own world and folder", held, same)
        told = {each["number"]: each for each in reports[start.member].attempts}
        hosts = told.get(start.attempt, {}).get("hosts", [None])  # none if its log was lost
        check("the report has each attempt's hosts", not hosts or start.host in hosts, start, told)
        cause = told.get(start.attempt - 1, {}).get("cause") or ""
        check("an attempt is told why the last one ended", start.cause == cause, start, told)
        ran = max((e.attempt for e in starts[start.member] if e.attempt < start.attempt), default=0)
        previous = int(Path(start.previous).name or 0)
        check("it is given the last prepared attempt", ran <= previous < start.attempt, start)
    _check_causes(verdict, by, reports)
    for end in by["end"]:
        wanted = {"finalize": 0, "sigterm": 75, "kill": -9}[end.how]
        check("the status says whether members remain", end.status == wanted, end)
    for second in by["second"]:
        check("a second command is refused", second.status == 1, second)
    check_slots(verdict, "ensembles", by["start"], records)
    check_machines(verdict, by)
    return verdict


def _check_causes(verdict, by, reports):
    killed = {(each.member, each.attempt) for each in by["kill"]}
    for member, report in reports.items():
        for attempt in report.attempts:
            number, cause = attempt["number"], attempt["cause"]

            def met(*kinds):
                return any(e.host in attempt["hosts"] for kind in kinds for e in by[kind])

            reasons = {
                None: True,
                "machine": met("crash", "silence"),
                "killed": (member, number) in killed,
                "drained": met("drain"),
                "slow": met("machine_slow"),
                "stopped": any(-10 < (attempt["end"] or e.end) - e.start < 30 for e in by["end"]),
                "program": (member % 11, number) == (3, 1),
                "check": (member % 11, number) == (7, 1),
            }
            promise = "an attempt is cut short only for a true cause"
            verdict.check("ensembles", promise, reasons.get(cause), member, attempt)
            verdict.count(f"attempts: {cause or 'done'}")
