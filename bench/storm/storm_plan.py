"""Who is struck when. The seed decides it, so hosts that each run the storm agree on it."""

import argparse
import math
import random
from dataclasses import dataclass


@dataclass(frozen=True)
class Strike:
    host: int  # in host order
    kind: str  # kill, silence or slow
    at: float  # seconds since the launch
    back_at: float


def plan_strikes(settings: argparse.Namespace) -> list[Strike]:
    """Victims that still have their first ranks come first, so that no loss hits an empty host."""
    chance = random.Random(settings.seed)
    hosts = list(range(settings.machines + settings.spare_machines))
    untouched = hosts[: settings.machines]
    strikes: list[Strike] = []
    down: list[int] = []
    for loss in range(1, settings.losses + 1):
        at = loss * settings.interval
        if loss == settings.slow_at:
            slow = chance.choice(untouched or [host for host in hosts if host not in down])
            strikes.append(Strike(slow, "slow", at, math.inf))
            hosts.remove(slow)
            untouched = [host for host in untouched if host != slow]
        count = max(settings.rack, 1) if loss == 3 else 1
        among = untouched if len(untouched) >= count else sorted(set(hosts) - set(down))
        first = chance.randrange(len(among) - count + 1)
        down = among[first : first + count]
        kind = "kill" if loss % 2 else "silence"
        strikes += [Strike(host, kind, at, (loss + 1) * settings.interval) for host in down]
        untouched = [host for host in untouched if host not in down]
    return strikes


def away_at(strikes: list[Strike], seconds: float) -> set[int]:
    return {strike.host for strike in strikes if strike.at <= seconds <= strike.back_at}
