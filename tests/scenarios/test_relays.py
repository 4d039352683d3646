"""A queue that so many machines draw from that relays carry their frames."""

import time

import pytest

from scenarios.common import figures_of, start

MACHINES = 49
RELAYS = [7, 14]  # the first machine of each group of seven serves machine 0


@pytest.mark.cores(8)
@pytest.mark.unsanitized
@pytest.mark.parametrize("kind", ["freeze", "crash"])
def test_no_draw_is_lost_or_repeated_when_relays_fail(mpi, kind):
    shape = {"ranks": 2 * MACHINES, "machines": MACHINES}
    job = start(mpi, "load", **shape, hot=1, seconds=4, tolerant=1)
    job.await_work()
    time.sleep(1.5)
    victims = [job.ranks_on(machine)[0] for machine in RELAYS]
    job.strike(kind, *victims)
    if kind == "freeze":
        time.sleep(1.5)
        job.wake(kind, *victims)
    figures = figures_of(job.finish(rest=1 if kind == "freeze" else 2.5, timeout=60), "load")
    assert figures["longest_s"] < 5
    if kind == "freeze":
        assert figures["errors"] == 0 and figures["counted"] == figures["epochs"]
    else:
        assert figures["lost"] == 2 * len(RELAYS) and figures["counted"] >= figures["epochs"]
