"""Who is struck when. The seed decides it, so hosts that each run the storm agree on it."""

import argparse
import math
import random
from dataclasses import dataclass


@dataclass(frozen=True)
class Strike:
    loss: int  # from 1; neighbours that crash together share it
    host: int  # in host order
    kind: str  # kill, silence, slow, or stop for one of its ranks
    at: float  # seconds since the job started
    back_at: float


class Hosts:
    """Which hosts have ranks, given that the job first fills its oldest empty machine."""

    def __init__(self, settings: argparse.Namespace) -> None:
        self.wanted = settings.machines
        self.working = list(range(self.wanted))
        self.empty = list(range(self.wanted, self.wanted + settings.spare_machines))
        self.due: list[int] = []  # those that have yet to be struck in this round
        self.away: list[Strike] = []

    def advance(self, seconds: float) -> None:
        self.empty += [strike.host for strike in self.away if strike.back_at < seconds]
        self.away = [strike for strike in self.away if strike.back_at >= seconds]
        while self.empty and len(self.working) < self.wanted:
            self.working.append(self.empty.pop(0))

    def take(self, count: int, chance: random.Random) -> list[int]:
        """Neighbours with ranks. None, if the job would be left without a clear majority."""
        if count > len(self.working) or 2 * (count + 1) >= len(self.working) + len(self.empty):
            return []
        if len(self.due) < count:
            self.due = sorted(self.working)
        first = chance.randrange(len(self.due) - count + 1)
        taken = self.due[first : first + count]
        return self.remove(taken)

    def remove(self, taken: list[int]) -> list[int]:
        self.due = [host for host in self.due if host not in taken]
        self.working = [host for host in self.working if host not in taken]
        return taken


def plan_strikes(settings: argparse.Namespace) -> list[Strike]:
    chance, hosts = random.Random(settings.seed), Hosts(settings)
    strikes: list[Strike] = []
    at = settings.first_at - settings.interval if settings.first_at else 0.0
    for loss in range(1, settings.losses + 1):
        if loss == settings.twice_at:  # it is one more, and keeps the others' beat
            hosts.advance(soon := at + settings.twice_after)
            (host,) = hosts.remove(hosts.working[-1:])
            strikes.append(Strike(loss, host, settings.only or "kill", soon, soon + settings.away))
            hosts.away.append(strikes[-1])
            continue
        at += chance.expovariate(1 / settings.interval) if settings.random else settings.interval
        if at >= settings.time_limit:
            break
        hosts.advance(at)
        if loss == settings.slow_at:
            strikes += [Strike(loss, host, "slow", at, math.inf) for host in hosts.take(1, chance)]
        is_rack = loss == 3 and settings.rack > 1
        is_odd = (loss - (0 < settings.twice_at < loss)) % 2 == 1
        is_crash = is_rack or (chance.random() < 0.5 if settings.random else is_odd)
        kind = settings.only or ("kill" if is_crash else "silence")
        for host in hosts.take(settings.rack if is_rack else 1, chance):
            strikes.append(Strike(loss, host, kind, at, at + settings.away))
            hosts.away.append(strikes[-1])
        if loss == settings.stop_at:
            later = at + settings.interval / 4
            strikes.append(Strike(loss, chance.choice(hosts.working), "stop", later, later))
    return strikes


def away_at(strikes: list[Strike], seconds: float) -> set[int]:
    """Those that are down or slow, or may just be coming back or about to be struck."""
    return {each.host for each in strikes if each.at - 5 <= seconds <= each.back_at + 5}
