"""Strikes a job with overlapping faults whose kinds, victims and lengths are all drawn."""

import math
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from audit.limits import SECOND, TIME_TO_RETURN

MEAN_GAP = 2  # seconds between faults


@dataclass
class Blow:
    kind: str
    ranks: list
    began: float  # that of the first, for silences in a row
    ended: float = math.inf


class Nemesis:
    """It leaves half the ranks, and a majority of the machines."""

    def __init__(self, job):
        self.job, self.random, self.blows = job, job.random, []

    def run(self, seconds):
        end = time.monotonic() + seconds
        with ThreadPoolExecutor(len(self.job.pids)) as pool:
            started = []
            while (gap := self.random.expovariate(1 / MEAN_GAP)) < end - time.monotonic():
                time.sleep(gap)
                if drawn := self._draw(end - time.monotonic()):
                    started.append(pool.submit(self._deal, *drawn))
            for future in started:
                future.result()

    def _choose(self, lasting, time_left):
        """Returns the kind of the next fault, and its length."""
        job, kinds = self.job, ["pause"] * 5
        if len(job.living) > len(job.pids) - len(job.pids) // 2:
            kinds += ["kill"] * 3
        away = {job.machine_of[blow.ranks[0]] for blow in lasting if blow.kind != "pause"}
        spare = (len(job.groups) - 1) // 2 - len(job.lost_hosts | away)
        if spare > 0:
            kinds += ["freeze"] * 2 + ["crash"] * (spare > 1)
            if job.net and all(blow.kind != "cut" for blow in lasting):
                kinds += ["cut"] * 3
        kind = self.random.choice(kinds)
        lengths = [self.random.uniform(0.1, 1.9), *[self.random.uniform(3.5, 5.5)] * 2]
        if kind != "pause" and spare > 1 and time_left > job.expel_after:
            lengths.append(job.expel_after + 4)
        return kind, math.inf if kind in ("kill", "crash") else self.random.choice(lengths)

    def _draw(self, time_left):
        job, lasting = self.job, [blow for blow in self.blows if blow.ended == math.inf]
        kind, length = self._choose(lasting, time_left)

        def struck(rank):
            return [rank] if kind in ("kill", "pause") else job.ranks_on(job.machine_of[rank])

        # One fault at a time for each rank, or waking from one would end the other.
        busy = {rank for blow in lasting for rank in blow.ranks}
        free = [rank for rank in sorted(job.living) if busy.isdisjoint(struck(rank))]
        if not free:
            return None
        self.random.shuffle(free)
        victim = job.aim(free)
        now = time.monotonic()
        blow = Blow(kind, struck(free[0] if victim is None else victim), now)
        for earlier in self.blows if kind in ("freeze", "cut") else []:
            same = earlier.kind != "pause" and earlier.ranks == blow.ranks
            if same and now < earlier.ended + TIME_TO_RETURN / SECOND:
                blow.began = earlier.began
        if kind == "kill":
            job.living -= set(blow.ranks)
        elif kind != "pause" and now + length - blow.began > job.expel_after - 1:
            job.write_off(job.machine_of[blow.ranks[0]])
        if length < math.inf:
            self.blows.append(blow)
        return blow, length

    def _deal(self, blow, length):
        job, machine = self.job, self.job.machine_of[blow.ranks[0]]
        pid = job.pids[blow.ranks[0]] if blow.kind in ("kill", "pause") else -job.groups[machine]
        if length == math.inf:
            job.end(pid)
        elif blow.kind == "cut":
            job.cut([machine], job.others(machine), length)
        else:
            job.stop([pid], length)
        blow.ended = time.monotonic()
