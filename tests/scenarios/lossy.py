"""The main scenarios again, on 64 hosts with an MTU of 1,500 that lose 1% of their packets."""

import contextlib
import time

from harness.network import Network
from scenarios import absences, deaths
from scenarios.common import figures_of, start

HOSTS = 64
LAST = HOSTS - 1
LEAD = 3  # seconds of work before the first fault


@contextlib.contextmanager
def _job(launcher, name, ranks, **settings):
    with Network(HOSTS) as net:
        net.lose(1)
        options = ["--expel-after", 15]
        yield start(
            launcher, name, ranks=ranks, machines=HOSTS, net=net, options=options, **settings
        )


def _lose_power(job, hosts):
    """The hosts stop at once and say nothing."""
    job.strike("freeze", *(job.ranks_on(host)[0] for host in hosts))


def queue(launcher):
    """Four hosts with 32 ranks are lost, the holder's last."""
    lost = [7, 30, LAST - 1, LAST]
    with _job(launcher, "queue", 512) as job:
        deaths.await_queue(job)
        _lose_power(job, lost)
        return figures_of(job.wait(timeout=120, lost=lost), "queue")


def flush(launcher):
    with _job(launcher, "flush", 256) as job:
        deaths.await_flushes(job)
        _lose_power(job, [LAST])
        return figures_of(job.wait(timeout=120, lost=[LAST]), "flush")


def pauses(launcher, rounds=6):
    with _job(launcher, "load", 128, seconds=4 + 3 * rounds) as job:
        job.await_work()
        time.sleep(LEAD)
        for index in range(rounds):
            victim = job.ranks_on(1 + 9 * index)[0]
            job.strike("freeze", victim)
            time.sleep(2)
            job.wake("freeze", victim)
            time.sleep(0.5)
        return figures_of(job.finish(rest=1 + 0.5 * rounds, timeout=120), "load")


def sleeper(launcher):
    with _job(launcher, "sleeper", HOSTS) as job:
        absences.put_the_holder_to_sleep(job, "freeze", LEAD, seconds=10)
        return figures_of(job.wait(timeout=120), "sleeper")


def partition(launcher):
    few = list(range(HOSTS - 8, HOSTS))
    with _job(launcher, "partition", 128, seconds=28) as job:
        job.await_work()
        time.sleep(LEAD)
        job.isolate(few)
        figures = figures_of(job.finish(rest=25, timeout=120, lost=few), "majority")
    assert figures["failed"] == 2 * len(few), figures
    return figures
