"""Messages between ranks of different machines."""

import pytest

from harness.cases import everyone, passed

PROGRAM = "messaging/traffic"


@pytest.mark.parametrize("machines", [2, 4])
def test_traffic(mpi, machines):
    result = mpi.run(PROGRAM, "traffic_keeps_its_order", "seed=1", ranks=4, machines=machines)
    assert passed(result) == everyone(4)


def test_traffic_between_hosts_whose_packets_are_short(mpi, network):
    hosts = network(3).start(mpi, PROGRAM, "traffic_keeps_its_order", "seed=2", ranks=3)
    assert [passed(host.wait()) for host in hosts] == [[0], [1], [2]]


@pytest.mark.parametrize(
    "case, survivors",
    [
        ("a_message_arrives_while_its_sender_is_away", [0, 1]),
        ("a_message_arrives_before_the_news_of_its_senders_death", [1]),
        ("messages_outlive_the_crash_of_their_machine", [1]),
    ],
)
def test_pair(mpi, tmp_path, case, survivors):
    assert passed(mpi.run(PROGRAM, case, machines=2, cwd=tmp_path)) == survivors


def test_threads_keep_their_order(mpi):
    assert passed(mpi.run(PROGRAM, "threads_keep_their_order", "threads=1", machines=2)) == [0, 1]


def test_an_expelled_machines_message_is_refused(mpi, tmp_path):
    case = "an_expelled_machines_message_is_refused"
    shape = {"ranks": 3, "machines": 3, "options": ["--expel-after", 5]}
    assert passed(mpi.run(PROGRAM, case, **shape, cwd=tmp_path)) == [1, 2]
