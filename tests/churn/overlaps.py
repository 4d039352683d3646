"""Loads whose faults overlap in one chosen way, which the random ones seldom meet.

Only a build with journal/paths/probes.patch writes the records `clearing` and `halving`, whose
values are the machines that a copy or a team goes from and to. Other builds are struck blindly.
"""

import random
from pathlib import Path

from churn import takers
from churn.keepers import Squall
from churn.sites import Hosts, StandIns
from churn.takers import WINDOWS, Storm, draw_shape, end
from harness.launcher import Launcher
from harness.network import Network


class Stutter(Storm):
    """Holders of a window pause for up to 2 s, which is no loss. Then one machine crashes."""

    def strike_round(self) -> None:
        if self.round >= takers.ROUNDS or self.share_taken() > 0.9:
            return super().strike_round()
        self.round += 1
        choice, name = self.random.choice, self.random.choice(WINDOWS)
        kinds = ["freeze", "silence"]
        if isinstance(self.job, Hosts):
            kinds[1:] = [choice(["cut", "deaf", "mute"])]
        holders = self.random.sample(self.holders(name), 3)
        self.await_record([choice(takers.AIMS)], 1)
        for host in holders[: choice([1, 2, 2])]:
            self.strike_machines([host], choice(kinds), choice([0.3, 0.4, 0.7, 1.2, 1.8]))
            if self.await_record(["window_placed"], choice([0.3, 1, 1]), lambda e: e.name == name):
                self.await_record((), choice([0, 0, 0.02, 0.2]))
        victim = choice([*holders, self.holders(name)[0], self.holders(name)[0]])
        return self.strike_machines([victim], "crash")


class Hush(Squall):
    """Two machines are silent at once, and at times a third crashes while they are aside."""

    def strike_round(self) -> None:
        self.round += 1
        choice, hosts = self.random.choice, self.random.sample(sorted(self.job.groups), 3)
        self.await_record(self.FIRST_AIMS, 1)
        for host in hosts[:2]:
            self.strike_machines([host], choice(["freeze", "silence"]), choice([5.5, 6.5, 9.5]))
            self.await_record((), choice([0, 0, 0.3, 1.5]))
        if choice([False, True]):
            self.await_record((), choice([3.6, 4.3, 5.4]))
            self.strike_machines(hosts[2:], "crash")


class Squeeze(Squall):
    """A machine has no room for a capture beside its old copies. Then one machine crashes."""

    PROGRESS = "save_event"

    def strike_round(self) -> None:
        self.round += 1
        choice = self.random.choice
        self.job.records.fresh()
        busy = {each.host for each in self.job.seen("begin_offer")[-50:]} & self.job.groups.keys()
        cramped = choice(sorted(busy))
        order = self.starve([cramped], 4, until=["clearing"])
        victims = list(map(self.job.members().get, order.values)) if order else [cramped]
        self.await_record((), choice([0, 0, 0.01, 0.03, 0.1]))
        self.strike_machines([choice([*victims, choice(sorted(self.job.groups))])], "crash")


class Halving(Storm):
    """Half of a machine's teams are told to move. Then it or their new machine is struck."""

    def strike_round(self) -> None:
        (self.job.folder / "halve").touch()
        order = self.await_record(["halving"], 3 * (self.round < takers.ROUNDS))
        if not order:
            return super().strike_round()
        self.round += 1
        choice = self.random.choice
        self.await_record([choice(["save_event", "team_ended", "team_started", "restore"])], 1.5)
        host = self.job.members().get(choice(order.values))
        if host not in self.job.groups:  # it has only just joined
            self.job.find_engines()
        return self.strike_machines([host]) if host in self.job.groups else None


def run_halves(launcher: Launcher, folder: Path, seed: int) -> None:
    takers.run(launcher, folder, seed, lambda *where: StandIns(launcher, *where), weather=Halving)


def run_stutters(launcher: Launcher, folder: Path, seed: int) -> None:
    takers.run(launcher, folder, seed, lambda *where: StandIns(launcher, *where), weather=Stutter)


def run_stutters_on_hosts(launcher: Launcher, folder: Path, seed: int) -> None:
    with Network(Hosts.MACHINES, mtu=9000) as net:
        takers.run(
            launcher, folder, seed, lambda *at: Hosts(launcher, *at, net, False), weather=Stutter
        )


def keep(launcher: Launcher, folder: Path, seed: int, weather: type[Squall], *words: str) -> None:
    chance = random.Random(seed)
    shape, job = draw_shape(chance, False, spans=True), StandIns(launcher, folder / "1", chance)
    command = [*shape.options, "--spare-machines", 2, "--checkpoint-every", 0.1]
    command += [launcher.program("churn/keeper"), f"records={job.folder}", *words]
    job.note("shape", alone=False, keep=1, before=None, command=" ".join(map(str, command)))
    job.launch(command)
    storm = weather(job, shape)
    try:
        storm.blow(rounds=10)
        storm.settle()
        (job.folder / "stop").touch()
        end(storm, "finalize")
    finally:
        (job.folder / "output").write_text(job.process.output)


def run_hushed_keepers(launcher: Launcher, folder: Path, seed: int) -> None:
    keep(launcher, folder, seed, Hush, "words=20000", "pace=0.1")


def run_tight_keepers(launcher: Launcher, folder: Path, seed: int) -> None:
    keep(launcher, folder, seed, Squeeze, "words=1100000", "pace=0.15", "only_offers=1")
