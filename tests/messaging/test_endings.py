"""Calls end although a callback waits, a partner stays away, or memory runs out."""

import pytest

from harness.cases import everyone, passed

pytestmark = pytest.mark.parametrize("machines", [1, 2])


def test_callbacks_run_outside_the_lock(mpi, machines):
    result = mpi.run("messaging/callbacks", "all", "threads=1", ranks=2, machines=machines)
    assert passed(result) == everyone(2)


@pytest.mark.parametrize("victim", [2, 3])
def test_intercommunicators_after_a_death(mpi, victim, machines):
    case = "both_groups_fail_to_make_an_intercommunicator"
    result = mpi.run("messaging/endings", case, f"victim={victim}", ranks=4, machines=machines)
    assert passed(result) == everyone(4, but=[victim])


@pytest.mark.parametrize(
    "case",
    [
        "one_groups_revocation_fails_the_other",
        "a_probed_message_cannot_be_cancelled",
        pytest.param(
            "a_lack_of_memory_loses_no_message_and_strands_no_receiver",
            marks=pytest.mark.unsanitized,
        ),
    ],
)
def test_endings(mpi, case, machines):
    assert passed(mpi.run("messaging/endings", case, ranks=4, machines=machines)) == everyone(4)
