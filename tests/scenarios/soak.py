"""Long runs with steady faults: memory and descriptors must level off, and data stay right."""

import random
import re
import shutil
import statistics
import tempfile
import time
from pathlib import Path

from audit.job import Job
from audit.judge import judge
from audit.run import run
from audit.trials import Trial
from scenarios.common import figures_of, footprint, start

RANKS, MACHINES, KILLS = 24, 4, 6
ROUND, AWAY = 5, 3.7  # seconds


def _totals(job):
    """Operations and repaired reports so far, from each rank's latest tally."""
    latest = {
        rank: rest for rank, *rest in re.findall(r"^tally (\d+) (\d+) (\d+)$", job.output, re.M)
    }
    return [sum(int(tally[column]) for tally in latest.values()) for column in (0, 1)]


def _sample(job, living):
    return {
        "engines": [footprint(group) for group in job.groups],
        "ranks": [footprint(job.pids[rank]) for rank in living],
        "totals": _totals(job),
    }


def _growth(early, late, seconds):
    operations, reclaims = (
        after - before for before, after in zip(early["totals"], late["totals"])
    )
    figures = {"operations": operations, "reclaims": reclaims}
    for who in ("engines", "ranks"):
        pairs = list(zip(early[who], late[who]))
        kib = [after[0] - before[0] for before, after in pairs]
        figures[f"{who}_largest_kib"] = max(after[0] for _, after in pairs)
        figures[f"{who}_most_growth_kib"] = max(kib)
        figures[f"{who}_more_descriptors"] = max(after[1] - before[1] for before, after in pairs)
        # Each of these charges all the growth to one cause, so each is an upper bound.
        figures[f"{who}_bytes_per_operation"] = 1024 * sum(kib) / operations
        figures[f"{who}_bytes_per_reclaim"] = 1024 * sum(kib) / max(reclaims, 1)
        figures[f"{who}_mib_in_18_hours"] = max(kib) / 1024 * 18 * 3600 / seconds
    return figures


def soak(launcher, seconds=1800, seed=1):
    """Every round pauses four ranks or freezes a machine past the limit, and six ranks are killed
    along the way. Growth is measured over the last two thirds."""
    choose = random.Random(seed)
    shape = {"ranks": RANKS, "machines": MACHINES}
    job = start(launcher, "load", **shape, seconds=seconds + 8, tolerant=1, rest=0.0002, tally=1)
    doomed = choose.sample(range(1, RANKS), KILLS)
    living = [rank for rank in job.ranks if rank not in doomed]
    rounds = seconds // ROUND
    kills = {(index + 1) * rounds // (KILLS + 1): rank for index, rank in enumerate(doomed)}
    job.await_work()
    samples = []
    for index in range(rounds):
        if index in kills:
            job.strike("kill", kills[index])
        fault = ("pause", *choose.sample(living, 4))
        fault = ("freeze", choose.choice(living)) if index % 3 == 2 else fault
        job.strike(*fault)
        time.sleep(AWAY)
        job.wake(*fault)
        time.sleep(ROUND - AWAY)
        samples.append(_sample(job, living))
    assert figures_of(job.finish(rest=8, timeout=60), "load")["lost"] == len(kills)
    figures = _growth(samples[rounds // 3], samples[-1], ROUND * (rounds - 1 - rounds // 3))
    for who in ("engines", "ranks"):
        assert figures[f"{who}_more_descriptors"] <= 2, figures
        assert launcher.sanitizers or figures[f"{who}_most_growth_kib"] < 4096, figures
    return figures


def audited(launcher, seconds=1800, seed=1):
    """The audit's workload and checker, through pauses and freezes past the limit and six kills.
    The records of a run that fails are kept."""
    # A round lasts 21 s at most, with the rests between its faults.
    faults = ["pause pause freeze"] * (seconds // 21)
    for index in range(KILLS):
        faults[(index + 1) * len(faults) // (KILLS + 1)] += " kill"
    trial = Trial(RANKS, MACHINES, seconds, " ".join(faults), rest=200, kib=15 * seconds)
    folder = Path(tempfile.mkdtemp(prefix=f"soak-{seed}-"))
    print(f"records in {folder}", flush=True)
    run(launcher, trial, seed, folder)
    passed, text = judge("workload", folder, trial.limits)
    print(text)
    assert passed and f", {RANKS - KILLS} survivors" in text
    shutil.rmtree(folder)
    return {"longest_wait_s": float(re.search(r"longest wait (\S+) s", text)[1])}


class WeighedJob(Job):
    weights = ()

    def weigh(self):
        self.weights += ([footprint(engine) for engine in self.groups.values()],)

    def growth(self, column):
        """The most that an engine's median grew from the second quarter of the run to the last."""
        quarter = len(self.weights) // 4

        def median(samples):
            return statistics.median(sample[column] for sample in samples)

        engines = zip(*self.weights)
        return max(median(e[-quarter:]) - median(e[quarter : 2 * quarter]) for e in engines)


def stormy(launcher, words, ranks, hosts, rest=0, seconds=1800, seed=1):
    """One of the audit's programs through every passing fault of the network, while some datagrams
    are lost, repeated and late. The engines' memory must level off too."""
    storm = "isolate downpour pause flicker_tcp mute resets freeze isolate_udp deafen weigh"
    faults = ["drizzle echo"] + [storm] * (seconds // 46)
    faults[len(faults) // 5] += " kill"
    shape = {"hosts": True, "hot": True, "rest": rest, "kib": 500 * seconds}
    trial = Trial(ranks, hosts, seconds, " ".join(faults), program=words, **shape)
    folder = Path(tempfile.mkdtemp(prefix=f"soak-{seed}-"))
    print(f"records in {folder}", flush=True)
    job = run(launcher, trial, seed, folder, WeighedJob)
    figures = {"engines_most_growth_kib": job.growth(0), "more_descriptors": job.growth(1)}
    passed, text = judge(words.split()[0], folder, trial.limits)
    print(text, figures)
    assert passed and f", {ranks - 1} survivors" in text
    assert figures["engines_most_growth_kib"] < 4096 and figures["more_descriptors"] <= 2, figures
    shutil.rmtree(folder)
    return figures
