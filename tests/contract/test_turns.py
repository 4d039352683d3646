"""The order of grants across faults."""

import pytest

from contract.matrix import each

pytestmark = pytest.mark.whole_cores

DEATHS = [(1, "kill"), (11, "kill"), (11, "crash")]
ABSENCES = [(1, "pause"), (11, "pause"), (11, "freeze")]


def run(case, **settings):
    case("grants_keep_their_order_across_faults", ranks=11, threads=1, **settings)


@each("struck", ["holder", "both"])
@each("machines, fault", DEATHS + ABSENCES)
@pytest.mark.cores(11)
def test_grants_keep_their_order_across_a_reclaim(case, machines, fault, struck):
    run(case, machines=machines, fault=fault, struck=struck)


@each("machines, fault", DEATHS)
@pytest.mark.cores(11)
def test_grants_keep_their_order_when_waiters_die(case, machines, fault):
    run(case, machines=machines, fault=fault, struck="waiters")
