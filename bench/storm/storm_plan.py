"""Who is struck when. The seed decides it, so hosts that each run the storm agree on it."""

import argparse
import random
from dataclasses import dataclass

MOST_LOSSES = 2000


@dataclass(frozen=True)
class Strike:
    host: int  # in host order
    kind: str  # kill, silence or slow
    at: float  # seconds since the launch
    back_at: float = 0
    member: int = 0  # a host that is up at that time


def plan_strikes(settings: argparse.Namespace) -> list[Strike]:
    """Victims that still have their first ranks come first, so that no loss hits an empty host."""
    chance = random.Random(settings.seed)
    hosts = list(range(settings.machines + settings.spare_machines))
    untouched = hosts[: settings.machines]
    strikes: list[Strike] = []
    down: list[int] = []
    for loss in range(1, MOST_LOSSES if settings.interval > 0 else 0):
        at = loss * settings.interval
        if loss == settings.slow_at:
            slow = chance.choice(untouched or [host for host in hosts if host not in down])
            strikes.append(Strike(slow, "slow", at))
            hosts.remove(slow)
            untouched = [host for host in untouched if host != slow]
        count = max(settings.rack, 1) if loss == 3 else 1
        up = [host for host in hosts if host not in down]
        among = untouched if len(untouched) >= count else up
        first = chance.randrange(len(among) - count + 1)
        victims = among[first : first + count]
        member = chance.choice([host for host in up if host not in victims])
        kind = "silence" if loss % 2 else "kill"  # of the loss before, whose end is now known
        strikes += [Strike(host, kind, at - settings.interval, at, member) for host in down]
        untouched = [host for host in untouched if host not in victims]
        down = victims
    return sorted(strikes, key=lambda strike: strike.at)
