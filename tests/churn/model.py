"""Takes model.cpp through four jobs on one checkpoint folder, with faults aimed at its calls."""

import random
import signal
import time

from churn.job import EXPEL_AFTER, GONE, Job
from health import faults

GROUP = 4
GROUPS = 3
MACHINES = 8  # of two slots each, so that no one machine has a whole group
SEGMENT_WORDS = [1_000, 400_000, 30_000, 1_000_000]
CALLS = ["save", "save", "restore", "sync", "hold"]


class Model(Job):
    def begin(self, size):
        words = [f"folder={self.folder}", f"job={self.folder.name}", f"words={size}"]
        words += [f"seed={self.random.randrange(10**6)}", f"threads={self.random.randrange(2)}"]
        self.options += ["-n", GROUP * GROUPS, "--machines", MACHINES, "--spare-machines", 2]
        self.options += ["--checkpoint-dir", self.folder.parent / "saved"]
        program = self.launcher.program("churn/model")
        wrapper = ["sh", "-c", '[ ! -e "$0" ] && exec "$@"', self.folder / "broken"]
        self.start(self.launcher.mpiexec, *self.options, *wrapper, program, *words)
        self.find_machines()
        self.recover()

    def recover(self):
        while len(self.healthy) < MACHINES:
            self.add()
        self.await_saves()

    def await_saves(self):
        """Waits until all ranks are on sound machines, and have saved."""
        since, saved = time.time(), set()

        def all_saved(each):
            if each.what == "save" and each.start > since and each.host in self.healthy:
                saved.update([] if each.error else [(each.group, each.rank)])
            return len(saved) == GROUP * GROUPS

        self.await_record(all_saved)
        self.note("all_saved")

    def caller(self, call=None):
        """The record of a rank that has just begun such a call."""
        what = f"begin_{call or self.random.choice(CALLS)}"
        found = self.await_record(lambda each: each.what == what and each.host in self.healthy)
        time.sleep(self.random.choice([0, 0, 0.002, 0.01]))
        return found

    def kill(self, rank):
        start = time.time()
        self.signal_process(rank.pid, signal.SIGKILL)
        self.note("kill", start, host=rank.host, victim=rank.process)
        return start

    def another_host(self, first):
        """One whose loss beside that of the first leaves each group a rank."""
        latest = {(e.group, e.rank): e.host for e in self.records.all if e.what == "member"}
        groups = [{latest[group, rank] for rank in range(GROUP)} for group in range(GROUPS)]
        hosts = [host for host in self.healthy if host != first and {first, host} not in groups]
        order = [host for host in self.groups if host == first or host in self.healthy]
        opposite = order[order.index(first) - MACHINES // 2]  # likely to have its second copies
        return self.random.choice(hosts + [opposite] * len(hosts) * (opposite in hosts))

    def death_in_a_call(self):
        self.kill(self.caller())

    def deaths_in_all_groups(self):
        def in_epoch(group):
            return self.await_record(lambda each: each.what == "halo" and each.group == group)

        for rank in [in_epoch(group) for group in range(GROUPS)]:
            self.kill(rank)

    def death_in_a_respawn(self):
        since = self.kill(self.caller())
        what = self.random.choice(["begin_respawn", "classes"])  # a caller, or the new rank
        self.kill(self.await_record(lambda each: each.what == what, since))

    def crash_in_a_respawn(self):
        rank = self.caller()
        self.await_record(lambda each: each.what == "begin_respawn", self.kill(rank))
        time.sleep(self.random.uniform(0, 0.01))
        self.crash(self.random.choice([rank.host, self.healthy[-1]]))

    def await_failed_respawn(self):
        self.await_record(lambda each: each.what == "respawn" and each.error)

    def broken_program(self):
        (broken := self.folder / "broken").touch()
        self.death_in_a_call()
        self.await_failed_respawn()
        broken.unlink()

    def no_room(self):
        while 2 * len(self.healthy) > GROUP * GROUPS:
            self.crash_in_a_call()
            self.await_saves()
        self.crash_in_a_call()
        self.await_failed_respawn()

    def eviction(self):
        since = time.time()
        (self.folder / f"evict-{self.caller().pid}").touch()
        caller = self.await_record(lambda each: each.what == "begin_evict", since)
        if self.random.randrange(2):
            self.kill(caller)

    def crash_in_a_call(self):
        self.crash(self.caller().host)

    def two_crashes(self):
        first = self.caller().host
        for host in first, self.another_host(first):
            self.crash(host)

    def pause_in_an_epoch(self):
        rank = self.await_record(lambda each: each.what == "begin_hold")
        start = time.time()
        self.signal_process(rank.pid, signal.SIGSTOP)
        time.sleep(self.random.choice([1.5, 4.5]))
        self.signal_process(rank.pid, signal.SIGCONT)
        self.note("pause", start, host=rank.host)

    def join_in_an_expulsion(self):
        with self.expulsion(host := self.caller().host):
            since = self.await_event(host, "machine_unreachable").end
            time.sleep(max(0, since + EXPEL_AFTER - self.random.uniform(0, 0.1) - time.time()))
            self.add()

    def drain_in_an_expulsion(self):
        with self.expulsion(frozen := self.caller().host):
            time.sleep(self.random.uniform(0, EXPEL_AFTER))
            self.drain(host := self.another_host(frozen))
        self.await_event(host, *GONE)

    def drain_in_a_restore(self):
        self.drain(host := self.caller("restore").host)
        self.await_event(host, *GONE)

    def crash_in_a_drain(self):
        host = self.caller().host
        victim = self.random.choice([host, self.another_host(host)])
        self.drain(host)
        self.crash(victim)
        self.await_event(host, *GONE)

    def flurry(self):
        """Faults follow each other with no time to recover. They spare one rank of each group."""
        latest = {e.group: e.host for e in self.records.all if e.what == "member" and e.rank == 0}
        struck = []
        for action in self.random.sample(2 * ["crash", "drain", "kill", "add", "add"], 8):
            time.sleep(self.random.choice([0, 0.005, 0.03, 0.2]))
            self.records.fresh()
            host = self.random.choice(
                [each for each in self.healthy if each not in latest.values()]
            )
            if action == "add":
                self.add()
            elif action == "kill":
                recent = [e for e in self.records.all[-200:] if hasattr(e, "pid")]
                for rank in [each for each in recent if each.host not in latest.values()][-1:]:
                    self.kill(rank)
            else:
                getattr(self, action)(host)
                struck.append(host)
        self.recover()
        for host in struck:
            self.await_event(host, *GONE)

    def slow_machine(self):
        host = self.caller().host
        start = time.time()
        with faults.stops(self.groups[host]):
            self.await_record(lambda each: each.what == "machine_slow" and each.host == host, start)
            self.await_record(lambda each: each.what == "begin_evict", start)
        self.note("slow", start, host=host)
        self.await_record(lambda each: each.what == "machine_recovered", start)


SINGLE_FAULTS = [
    Model.death_in_a_call,
    Model.eviction,
    Model.crash_in_a_call,
    Model.drain_in_a_restore,
]
DOUBLE_FAULTS = [
    Model.deaths_in_all_groups,
    Model.death_in_a_respawn,
    Model.crash_in_a_respawn,
    Model.two_crashes,
    Model.crash_in_a_drain,
    Model.flurry,
]
FAULTS = 3 * (SINGLE_FAULTS + DOUBLE_FAULTS) + [
    Model.broken_program,
    Model.no_room,
    Model.pause_in_an_epoch,
    Model.join_in_an_expulsion,
    Model.drain_in_an_expulsion,
    Model.slow_machine,
]


def run(launcher, folder, seed, plan=FAULTS):
    """Three jobs share the plan's faults, and each ends in another way. A fourth only restores."""
    choose = random.Random(seed)
    plan = choose.sample(plan, len(plan))
    size = SEGMENT_WORDS[seed % len(SEGMENT_WORDS)]
    for number, ending in enumerate([*choose.sample(["kill", "sigterm", "finalize"], 3), None]):
        job = Model(launcher, folder / str(number), choose)
        job.begin(size)
        for fault in plan[number::3] if ending else []:
            job.note("fault", name=fault.__name__)
            fault(job)
            job.recover()
        job.caller()
        job.end(ending or "finalize")
        job.tool("checkpoints", folder / "saved")
