"""Scenarios in which ranks or machines die."""

import random
import re
import tempfile

from scenarios.common import PROGRAM, QUICK_EXPULSION, figures_of, start


def _victim_machines(launcher, machines, count, choice, seed):
    """The last machine, which has the holder, and others that are not the target's."""
    last = machines - 1
    if choice == "neighbours":
        return list(range(last, last - count, -1))
    if choice == "random":
        return [last, *random.Random(seed).sample(range(1, last), count - 1)]
    lines = launcher.spawn(launcher.program("scenarios/observers"), machines).wait().stdout
    observers = [[int(word) for word in line.split()] for line in lines.splitlines()]
    chosen = [last]
    for machine in chosen:
        chosen += [other for other in observers[machine] if other not in (0, *chosen)]
    return chosen[:count]


def await_queue(job):
    """In a `queue` job: rank 0 has seen the holder beat, and all others wait for its lock."""
    job.await_work([0])
    job.await_waiters(0, job.ranks[1:-1])


def await_flushes(job):
    """In a `flush` job: rank 0 has heard the target beat, and all others wait for its lock."""
    job.await_work([0])
    job.await_waiters(job.ranks[-1], job.ranks[1:-1])


def queue(launcher, kind, choice="random", origins=500, machines=167, dead=30, limit=5, seed=1):
    shape = {"ranks": origins + 1, "machines": machines, "options": QUICK_EXPULSION}
    job = start(launcher, "queue", **shape, limit=limit)
    chosen = _victim_machines(launcher, machines, dead, choice, seed)
    await_queue(job)
    # The holder goes last, or a waiter could be served before it is struck.
    victims = [job.ranks_on(machine)[-1] for machine in reversed(chosen)]
    job.strike(kind, *victims)
    figures = figures_of(job.wait(timeout=120), "queue")
    struck = [job.ranks_struck(kind, victim) for victim in victims]
    assert figures["lost"] == sum(map(len, struck)), figures
    return figures


def flush(launcher, kind, origins=200, machines=101):
    ranks = origins + 2 + (kind != "kill")  # one more origin dies with the target's machine
    job = start(launcher, "flush", ranks=ranks, machines=machines, options=QUICK_EXPULSION)
    await_flushes(job)
    job.strike(kind, ranks - 1)
    figures = figures_of(job.wait(timeout=120), "flush")
    assert figures["origins"] == ranks - 1 - len(job.ranks_struck(kind, ranks - 1)), figures
    # Each origin tried 21 puts of 1 MiB, and its rank and engine together may keep less than 4.
    assert launcher.sanitizers or figures["kept_mib"] < 4, figures
    return figures


def random_instruction(launcher, signal="kill", jobs=100, pairs=100, seed=0):
    """Half the jobs have victims on their targets' machine, and a quarter use malloc windows."""
    totals = {}
    for index in range(jobs):
        with tempfile.NamedTemporaryFile() as board:
            board.truncate(64 * pairs)
            window = "malloc" if index % 8 in (2, 3) else "allocate"
            words = [f"board={board.name}", f"seed={seed + index}", f"window={window}"]
            shape = {"ranks": 2 * pairs, "machines": 1 + index % 2}
            result = launcher.run(PROGRAM, "instruction", *words, f"signal={signal}", **shape)
        for name, value in figures_of(result.output, "instruction").items():
            totals[name] = totals.get(name, 0) + value
    assert totals["struck"] == jobs * pairs, totals
    return totals


def lifecycle(launcher, phase, seed):
    """Eight ranks on four machines. Odd seeds crash the victim's whole machine."""
    victim, whole_machine = seed // 2 % 8, seed % 2
    words = [f"phase={phase}", f"victim={victim}", f"machine={whole_machine}", f"seed={seed}"]
    shape = {"ranks": 8, "machines": 4}
    # Less than --expel-after, which a crash that passed for silence would have to wait out.
    result = launcher.run("scenarios/lifecycle", *words, **shape, check=False, timeout=25)
    answers = dict(re.findall(r"^rank (\d+) answered, with (\d+) left$", result.stdout, re.M))
    struck = {victim, victim ^ whole_machine}
    assert str(victim) not in answers, result
    if result.returncode == 0:
        assert {int(rank) for rank in answers} >= set(range(8)) - struck, result
        assert len(set(answers.values())) == 1, result
    else:
        # The job may end only if the death came before any error handler was set.
        assert phase in ("start", "create"), result
        assert re.search(rf"\branks? .*\b{victim}\b|machine", result.stderr), result
    return {"job_s": result.seconds, "ended_with_an_error": int(result.returncode != 0)}
