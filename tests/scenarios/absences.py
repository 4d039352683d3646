"""Scenarios in which ranks or machines go away and come back."""

import contextlib
import random
import re
import signal
import time

from harness.network import Network
from harness.switch import SwitchedNetwork
from scenarios.common import QUICK_EXPULSION, figures_of, sleep_until, start


def short_pauses(launcher, rounds=34, network=False, seed=1):
    """In each round, one machine and two ranks on others are away for two seconds."""
    choose = random.Random(seed)
    with SwitchedNetwork(4) if network else contextlib.nullcontext() as net:
        job = start(launcher, "load", ranks=12, machines=4, net=net, seconds=2.5 * rounds + 1)
        job.await_work()
        for index in range(rounds):
            time.sleep(0.5 if index else 0.3)
            *two, third = [choose.choice(job.ranks_on(each)) for each in choose.sample(range(4), 3)]
            if net:
                job.isolate([job.machine_of[third]], seconds=2)
            faults = [("pause", *two)] + ([] if net else [("freeze", third)])
            struck = time.monotonic()
            for fault in faults:
                job.strike(*fault)
            sleep_until(struck + 2)
            for fault in faults:
                job.wake(*fault)
        figures = figures_of(job.finish(rest=1.2, timeout=60), "load")
    assert figures["longest_s"] > 1.5, f"the pauses held nobody up: {figures}"
    return {"trials": 3 * rounds, **figures}


def flapping(launcher, away, back, rounds=30):
    """One host is cut off again and again. Its streams must resume in each gap."""
    with SwitchedNetwork(4) as net:
        seconds = (away + back) * rounds + 1
        job = start(launcher, "load", ranks=12, machines=4, net=net, seconds=seconds)
        job.await_work()
        time.sleep(back)
        # Waiting for traffic in a gap would hide an engine that is too slow to use it.
        for _ in range(rounds):
            sleep_until(job.isolate([1], seconds=away) + away + back)
        figures = figures_of(job.finish(rest=1, timeout=60), "load")
    assert 0.75 * away < figures["longest_s"] < 5, figures
    return figures


def jostle(launcher, machines, cells, seconds=10, case="jostle"):
    """Stops the first machine's four ranks in turn, for a moment each."""
    choose = random.Random(cells)
    shape = {"ranks": 4 * machines, "machines": machines}
    job = start(launcher, case, **shape, near=4, cells=cells, seconds=seconds)
    job.await_work()
    stops, left = 0, seconds - 0.5
    while left > 0:
        victim, away = choose.randrange(4), choose.choice([0, 0.001, 0.001, 0.05])
        job.strike("pause", victim)
        time.sleep(away)
        job.wake("pause", victim)
        time.sleep(0.002)
        stops, left = stops + 1, left - away - 0.002
    return {"stops": stops, **figures_of(job.finish(rest=0.5, timeout=60), "jostle")}


def put_the_holder_to_sleep(job, kind, lead, seconds):
    """Strikes a `sleeper` job `lead` seconds after its three parts have begun."""
    holder = job.ranks[-1]
    job.await_work([0, holder])
    job.await_waiters(0, [1])
    time.sleep(lead)
    job.strike(kind, holder)
    time.sleep(seconds)
    job.wake(kind, holder)


def sleeper(launcher, kind, machines=3, seconds=10, seed=1):
    job = start(launcher, "sleeper", ranks=3, machines=machines)
    put_the_holder_to_sleep(job, kind, random.Random(seed).uniform(0.2, 0.4), seconds)
    return figures_of(job.wait(timeout=60), "sleeper")


def suspension(launcher, seconds=60):
    job = start(launcher, "load", ranks=8, machines=4, options=QUICK_EXPULSION, seconds=seconds + 5)
    job.await_work()
    time.sleep(0.5)
    everything = job.processes[0].pids()
    job.signal(signal.SIGSTOP, everything)
    time.sleep(seconds)
    job.signal(signal.SIGCONT, everything)
    return figures_of(job.finish(rest=4.5, timeout=60), "load")


def _listed_as_failed(output):
    lists = re.findall(r"^rank \d+ lists as failed:(.*)$", output, re.MULTILINE)
    return {int(word) for line in lists for word in line.split()}


def partition(launcher, direction, heal, expel_after=10):
    """Hosts 0 and 1 of five are cut off. `heal` is before, after or never, as to expulsion."""
    few, many = [0, 1], [2, 3, 4]
    length = {"before": 6, "after": expel_after + 4, "never": expel_after + 4}[heal]
    with Network(5) as net:
        options = ["--expel-after", expel_after]
        job = start(
            launcher,
            "partition",
            ranks=10,
            machines=5,
            net=net,
            options=options,
            seconds=length + 4,
        )
        job.await_work()
        time.sleep(0.5)
        sides = (many, few) if direction == "inward" else (few, many)
        sleep_until(job.cut(*sides, one_way=direction != "both") + length)
        if heal != "never":
            net.heal()
        job.finish(rest=3.5, timeout=90, lost=[] if heal == "before" else few)
        for host in few if heal != "before" else []:
            assert job.processes[host].wait(timeout=90, check=False).returncode != 0, job.output
    figures = figures_of(job.output, "majority")
    expelled = set() if heal == "before" else {0, 1, 2, 3}
    assert _listed_as_failed(job.output) == expelled and figures["failed"] == len(
        expelled
    ), job.output
    assert heal == "before" or "verdict minority PASS" in job.output, job.output
    return figures


def restart(launcher, cut_another):
    """Host 2 loses power and starts the job again. With `cut_another`, host 1 is away meanwhile,
    and only the new host's vote could expel it. So both that are left are cut off."""
    with Network(3) as net:
        shape = {"ranks": 3, "options": QUICK_EXPULSION}
        job = start(launcher, "partition", **shape, machines=3, net=net, seconds=16)
        job.await_work()
        job.isolate([2])
        job.processes[2].kill()
        again = net.start_host(launcher, 2, *job.words, **shape)
        net.heal()
        if cut_another:
            job.isolate([1])
        time.sleep(9)
        net.heal()
        refusal = again.wait(timeout=90, check=False)
        job.finish(rest=7, timeout=90, lost=[0, 1, 2] if cut_another else [2])
        results = [host.wait(timeout=90, check=False) for host in job.processes[:2]]
    output = "".join(result.output for result in results)
    assert refusal.returncode != 0 and "is process" not in refusal.stdout, refusal
    assert _listed_as_failed(output) <= {2}, output
    if cut_another:
        assert all(
            each.returncode == 1 and "no majority" in each.stderr for each in results
        ), output
        assert "expelled" not in output and "verdict minority PASS" in results[1].stdout, output
    figures = (
        figures_of(results[0].output, "minority") if cut_another else figures_of(output, "majority")
    )
    assert figures["failed"] == 1, output
    return figures
