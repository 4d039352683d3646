"""Messages that go straight between ranks of different machines."""

import os

import pytest

from harness.cases import everyone, passed

pytestmark = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 4, reason="ranks that share cores send no postcards"
)


@pytest.mark.parametrize(
    "case, machines",
    [
        ("traffic_keeps_its_order_on_a_bad_network", 4),
        ("traffic_needs_no_datagrams", 2),
    ],
)
def test_traffic(mpi, case, machines):
    result = mpi.run("messaging/postcards", case, "seed=1", ranks=4, machines=machines)
    assert passed(result) == everyone(4)


def test_traffic_between_hosts_whose_packets_are_short(mpi, network):
    case = "traffic_keeps_its_order_on_a_bad_network"
    hosts = network(3).start(mpi, "messaging/postcards", case, "seed=2", ranks=3)
    assert [passed(host.wait()) for host in hosts] == [[0], [1], [2]]


def test_long_postcards_between_such_hosts(mpi, network):
    case = "long_postcards_pass_while_the_engines_are_stopped"
    hosts = network(2).start(mpi, "messaging/postcards", case, ranks=2)
    assert [passed(host.wait()) for host in hosts] == [[0], [1]]


@pytest.mark.parametrize(
    "case, survivors",
    [
        ("a_lost_postcard_arrives_while_its_sender_is_away", [0, 1]),
        ("a_lost_postcard_arrives_before_the_news_of_its_senders_death", [1]),
        ("postcards_outlive_the_crash_of_their_machine", [1]),
        ("a_postcard_with_another_token_is_refused", [0, 1]),
        ("a_postcard_wakes_its_receiver", [0, 1]),
    ],
)
def test_pair(mpi, tmp_path, case, survivors):
    assert passed(mpi.run("messaging/postcards", case, machines=2, cwd=tmp_path)) == survivors


def test_threads_share_the_socket(mpi):
    words = ["threads_share_the_socket", "threads=1"]
    assert passed(mpi.run("messaging/postcards", *words, machines=2)) == [0, 1]


def test_an_expelled_machines_postcard_is_refused(mpi, tmp_path):
    case = "an_expelled_machines_postcard_is_refused"
    shape = {"ranks": 3, "machines": 3, "options": ["--expel-after", 5]}
    assert passed(mpi.run("messaging/postcards", case, **shape, cwd=tmp_path)) == [1, 2]
