"""Runs the failure scenarios at full size, and prints the median and worst of each figure.

    PYTHONPATH=tests python3 -m scenarios.run [--repeats 5] [NAME ...]

A name selects the scenarios that start with it. Those in ONLY_WHEN_NAMED take long, or need many
cores or a quiet host. Needs root.
"""

import argparse
import statistics
import sys
from functools import partial

from harness.launcher import Launcher
from scenarios import absences, deaths, large, lossy, roll_call, soak, timers, traffic

CHOICES = ["random", "neighbours", "observers"]
PHASES = ["start", "create", "allocate", "free", "shrink", "finalize"]
RHYTHMS = [(2, 0.4), (2, 0.2), (1.8, 0.2), (1.7, 0.3), (0.8, 0.2)]  # seconds cut off, and back
ONLY_WHEN_NAMED = ("soak", "large", "default-hold-limit", "word", "wrapper")


def scenarios(repeats, first_seed=0):
    """Yields each name with its runs."""
    seeds = range(first_seed, first_seed + repeats)
    for kind, limit in (("kill", 0.25), ("crash", 0.25), ("freeze", 5)):
        for choice in CHOICES:
            queue = partial(deaths.queue, kind=kind, choice=choice, limit=limit)
            yield f"queue-{kind}-{choice}", [partial(queue, seed=seed) for seed in seeds]
    for kind in ("kill", "crash", "freeze"):
        yield f"flush-{kind}", [partial(deaths.flush, kind=kind)] * repeats
    yield "pauses-freeze", [absences.short_pauses]
    yield "pauses-cut", [partial(absences.short_pauses, network=True)]
    yield "flapping", [partial(absences.flapping, away=a, back=b) for a, b in RHYTHMS]
    for kind, machines in (("pause", 1), ("pause", 3), ("freeze", 3)):
        sleeper = partial(absences.sleeper, kind=kind, machines=machines)
        yield f"sleeper-{kind}-{machines}", [partial(sleeper, seed=seed) for seed in seeds]
    yield "heartbeats-1000", [traffic.heartbeats]
    yield "heartbeats-64x16", [partial(traffic.heartbeats, machines=64, ranks_each=16)]
    for direction in ("both", "inward", "outward"):
        for heal in ("before", "after", "never"):
            partition = partial(absences.partition, direction=direction, heal=heal)
            yield f"partition-{direction}-{heal}", [partition]
    for run in (lossy.queue, lossy.flush, lossy.pauses, lossy.sleeper, lossy.partition):
        yield f"lossy-{run.__name__}", [run]
    yield "suspension", [absences.suspension]
    yield "restart", [partial(absences.restart, cut_another=cut) for cut in (False, True)]
    yield "instruction-kill", [deaths.random_instruction]
    yield "instruction-stop", [partial(deaths.random_instruction, signal="stop", jobs=16)]
    shapes = [(machines, cells) for machines in (1, 2) for cells in (1, 100, 2000)]
    yield "jostle", [partial(absences.jostle, machines=m, cells=c) for m, c in shapes]
    for phase in PHASES:
        lifecycle = partial(deaths.lifecycle, phase=phase)
        yield f"lifecycle-{phase}", [partial(lifecycle, seed=seed) for seed in range(40 * repeats)]
    yield "strangers", [traffic.strangers]
    yield "default-expel-after", [timers.default_expel_after] * repeats
    yield "default-hold-limit", [timers.default_hold_limit]
    yield "word-crash", [partial(timers.word_of_a_flush, fault="crash", trials=40 * repeats)]
    yield "word-freeze", [partial(timers.word_of_a_flush, fault="freeze", trials=8 * repeats)]
    for fault, promise in (("kill", 0.06), ("pause", 0.2)):
        wrapper = partial(timers.wrapper, fault=fault, promise=promise, trials=20 * repeats)
        yield f"wrapper-{fault}", [wrapper]
    for place, victim in roll_call.PLACES.items():
        yield f"roll-call-{place}", [partial(roll_call.death, victim=victim)] * repeats
    for ranks in (512, 1024, 4096):
        yield f"large-{ranks}-cargo", [partial(large.cargo, ranks=ranks)]
        yield f"large-{ranks}-windows", [partial(large.windows, ranks=ranks)]
        for kind in ("kill", "crash", "freeze"):
            yield f"large-{ranks}-queue-{kind}", [partial(large.queue, ranks=ranks, kind=kind)]
        for kind in ("pause", "freeze"):
            yield f"large-{ranks}-sleeper-{kind}", [partial(large.sleeper, ranks=ranks, kind=kind)]
    yield "soak-memory", [soak.soak]
    yield "soak-data", [soak.audited]
    stores = "stores threads=2 windows=6"  # further windows would keep their reports
    yield "soak-stores", [partial(soak.stormy, words=stores, ranks=9, hosts=3, rest=50)]
    yield "soak-messages", [partial(soak.stormy, words="rally", ranks=6, hosts=3)]


def run_and_print(name, runs, build):
    results, failures = [], 0
    for run in runs:
        with Launcher(build) as launcher:
            try:
                results.append(run(launcher))
            except AssertionError as failure:
                failures += 1
                print(f"{name} failed: {failure}", file=sys.stderr)
    print(f"{name}: {len(results)} passed, {failures} failed. Of those that passed:")
    for figure in results[0] if results else ():
        values = [result[figure] for result in results]
        print(f"  {figure:30} median {statistics.median(values):<12.6g} largest {max(values):.6g}")
    sys.stdout.flush()
    return failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seed", type=int, default=0, help="of the queues and the sleepers")
    parser.add_argument("--build")
    arguments = parser.parse_args()
    names = tuple(arguments.names)
    chosen = [
        (name, runs)
        for name, runs in scenarios(arguments.repeats, arguments.seed)
        if (name.startswith(names) if names else not name.startswith(ONLY_WHEN_NAMED))
    ]
    if not chosen:
        parser.error(f"the names are {', '.join(name for name, _ in scenarios(1))}")
    return int(sum(run_and_print(name, runs, arguments.build) for name, runs in chosen) > 0)


if __name__ == "__main__":
    sys.exit(main())
