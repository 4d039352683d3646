"""Early copies of short messages, which need a core for each rank."""

import pytest

from harness.cases import passed

PROGRAM = "messaging/early_copies"
pytestmark = pytest.mark.whole_cores


@pytest.mark.parametrize(
    "case, survivors",
    [
        ("copies_may_be_lost_repeated_or_forged", [0, 1]),
        ("threads_share_the_copies threads=1", [0, 1]),
        ("messages_whose_copies_are_lost_outlive_their_sender", [0]),
    ],
)
def test_pair(mpi, case, survivors):
    assert passed(mpi.run(PROGRAM, *case.split(), machines=2)) == survivors


def test_between_hosts(mpi, network):
    hosts = network(2).start(mpi, PROGRAM, "copies_may_be_lost_repeated_or_forged", ranks=2)
    assert [passed(host.wait()) for host in hosts] == [[0], [1]]


@pytest.mark.parametrize("late", [0, 1])
def test_a_copy_counts_if_it_came_before_its_machine_was_lost(mpi, tmp_path, late):
    case = "a_copy_counts_if_it_came_before_its_machine_was_lost"
    result = mpi.run(PROGRAM, case, f"late={late}", ranks=3, machines=2, cwd=tmp_path)
    assert passed(result) == [0, 1]
