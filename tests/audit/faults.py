"""The plain list of a run's faults. Each line is: UNIX_TIME SECONDS rank|machine NUMBER [HOW]

SECONDS is how long a pause or cut lasted, "killed" for a death that a kernel confirms, or "silent"
for a machine that is never heard of again. A machine is stopped, unless HOW says that it is "cut"
from a majority, or only from the other one of a "pair". A "half" cut loses TCP or UDP alone, and
may go unnoticed. Machines hold the ranks in equal blocks.
"""

import math
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from audit.limits import BOUND, HARMLESS, SECOND, SKEW

FILE = "faults.txt"


@dataclass(frozen=True)
class Fault:
    """It took effect up to `slack` after `began`, and was over by `ended`."""

    kind: str  # of a rank: kill, pause. Of a machine: crash, freeze, cut, pair, half
    ranks: range
    began: float
    ended: float
    slack: float = 0

    @property
    def killed(self):
        return self.kind in ("kill", "crash")

    @property
    def machine(self):
        return self.kind not in ("kill", "pause")

    def loses_machine(self, limits):
        return self.machine and self.ended - self.began > limits.expel_after * SECOND

    def decided(self, limits):
        """By then it is over, or final."""
        end = self.began if self.killed else self.ended
        if self.machine:  # it is found silent, and then expelled
            end = min(end, self.began + BOUND + limits.expel_after * SECOND)
        return end + self.slack

    def settled(self, limits):
        """By then everybody knows that."""
        return self.decided(limits) + limits.longest * SECOND


def append(folder, began, seconds, *words):
    with open(Path(folder) / FILE, "a") as file:
        print(f"{began:.6f}", seconds, *words, file=file)


def _parse(line, block, slack):
    time, seconds, what, number, *cut = line
    size = {"rank": 1, "machine": block}[what]
    kinds = {"rank": ("pause", "kill"), "machine": ("freeze", "crash")}[what]
    assert cut in ([], ["cut"], ["pair"], ["half"]), f"{FILE} has an unknown word in {line}"
    length = math.inf if seconds in ("killed", "silent") else float(seconds)
    return Fault(
        kind=cut[0] if cut else kinds[seconds == "killed"],
        ranks=range(int(number) * size, (int(number) + 1) * size),
        began=float(time) * SECOND,
        ended=(float(time) + length + slack) * SECOND,
        slack=slack * SECOND,
    )


def are_listed(folder):
    return any(Path(folder).rglob(FILE))


def read(folder, roster, slack=0):
    """In the order in which they began."""
    block = max(Counter(diary.machine for diary in roster.diaries.values()).values())
    lines = [line for path in Path(folder).rglob(FILE) for line in path.read_text().splitlines()]
    lines = filter(None, (line.partition("#")[0].split() for line in lines))
    return sorted((_parse(line, block, slack) for line in lines), key=lambda fault: fault.began)


def serious(faults):
    """Those that may cause an error."""
    return [fault for fault in faults if fault.ended - fault.began > HARMLESS]


def may_give_up(faults, limits, rank, peer, at):
    """Whether `rank` had no majority just then, and the peer's expulsion was due."""
    cuts = (fault for fault in faults if fault.kind == "cut" and rank in fault.ranks)
    losses = (f for f in faults if f.kind != "pair" and f.loses_machine(limits) and peer in f.ranks)
    return any(cut.began <= at <= cut.ended + BOUND for cut in cuts) and any(
        at >= loss.began + limits.expel_after * SECOND - SKEW for loss in losses
    )
