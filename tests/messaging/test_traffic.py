"""Messages between ranks of different machines."""

import re

import pytest

from harness.cases import everyone, passed
from harness.process import eventually

PROGRAM = "messaging/traffic"


@pytest.mark.parametrize("machines", [2, 4])
def test_traffic(mpi, machines):
    result = mpi.run(PROGRAM, "traffic_keeps_its_order", "seed=1", ranks=4, machines=machines)
    assert passed(result) == everyone(4)


def test_traffic_between_hosts_whose_packets_are_short(mpi, network):
    hosts = network(3).start(mpi, PROGRAM, "traffic_keeps_its_order", "seed=2", ranks=3)
    assert [passed(host.wait()) for host in hosts] == [[0], [1], [2]]


@pytest.mark.whole_cores
def test_traffic_whose_datagrams_are_lost_and_repeated(mpi, network, tmp_path):
    """Only a busy link sends datagrams, so the job goes on until both faults have struck."""
    net = network(2)
    some = "udp dport != 7460 numgen random mod 4 == 0 counter"
    for host, other in (0, 1), (1, 0):
        net.nft(host, f"add rule ip faults loss {some} drop")
        net.nft(host, "add chain ip faults twice { type filter hook postrouting priority 0; }")
        net.nft(host, f"add rule ip faults twice {some} dup to {net.addresses[other]}")
    untried = tmp_path / "untried"
    untried.touch()
    jobs = net.start(mpi, PROGRAM, "traffic_keeps_its_order", "seed=3", f"while={untried}", ranks=2)

    def each_has_struck():
        return not any(
            re.search("packets 0 .*(drop|dup)", net.nft(host, "list table ip faults"))
            for host in net.hosts
        )

    eventually(each_has_struck, story=lambda: [job.output for job in jobs])
    untried.unlink()
    assert [passed(job.wait()) for job in jobs] == [[0], [1]]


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
