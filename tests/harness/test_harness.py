"""The harness must notice failures, clean up, and really cut the network."""

import sys

import pytest

ECHO = """
import socket, sys
s = socket.socket(type=socket.SOCK_DGRAM)
s.bind((sys.argv[1], 7000))
print("listening", flush=True)
while True:
    print(s.recv(99).decode(), flush=True)
"""
SEND = """
import socket, sys
socket.socket(type=socket.SOCK_DGRAM).sendto(sys.argv[2].encode(), (sys.argv[1], 7000))
"""


def test_a_failed_check_fails_even_with_status_zero(mpi):
    with pytest.raises(AssertionError):
        mpi.spawn("echo", "CHECK failed").wait()


def test_kill_ends_orphans(mpi):
    process = mpi.spawn("sh", "-c", "sleep 60 &")
    process.wait()
    assert len(process.pids()) == 1
    process.kill()
    assert not process.pids()


def test_a_one_way_cut_loses_one_direction_until_healed(mpi, network):
    net = network(2)
    listeners = [
        mpi.spawn(*net.prefix(host), sys.executable, "-c", ECHO, net.addresses[host])
        for host in net.hosts
    ]
    for listener in listeners:
        listener.wait_for("listening")

    def send(source, word):
        mpi.spawn(
            *net.prefix(source), sys.executable, "-c", SEND, net.addresses[1 - source], word
        ).wait()

    net.cut([0], [1], one_way=True)
    send(0, "lost")
    send(1, "reverse")
    net.heal()
    send(0, "healed")
    listeners[0].wait_for("reverse")
    listeners[1].wait_for("healed")
    assert "lost" not in listeners[1].output
