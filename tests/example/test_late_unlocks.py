"""On several hosts the example collects each step's unlocks after the next step's have begun."""

import json
import signal

import pytest

from harness.process import eventually, send_signal, state

TEAM = ["--team-size", 4, "--team-span", 4]


@pytest.fixture
def start(mpi, network, example):
    net = network(4)

    def start_hosts(*faults, options=()):
        words = [*example.model.split(), "--members", 2, "--output", "out"]
        words += [word for fault in faults for word in ("--fault", fault)]
        settings = {"ranks": 4, "options": [*TEAM, *options], "cwd": example.home}
        return net.start(mpi, example.program, *words, **settings)

    return start_hosts


def finish(example, hosts):
    output = "".join(host.wait(180).output for host in hosts)
    summary = json.loads((example.home / "out/summary.json").read_text())
    assert summary["right"] and summary["answer"] == example.old_answer(2), output
    return summary


def test_a_member_resumes_from_an_offer_among_open_epochs(example, start, points):
    waits = points.watch("answer_waits_for_others")
    hosts = start("kill:3:halo-lock:41", options=["--checkpoint-every", 0])
    assert finish(example, hosts)["resumes"] == 1
    waits.wait(count=400)


def test_a_holder_that_lost_its_lock_writes_its_strips_again(example, start):
    hosts = start("pause:3:halo-lock:41:600")
    hosts[3].wait_for("pause at rank 3,")
    held = eventually(lambda: [pid for pid in hosts[3].pids() if state(pid) == "T"])
    eventually(lambda: any("(paused); erased" in host.output for host in hosts))
    send_signal(held, signal.SIGCONT)
    summary = finish(example, hosts)
    assert summary["reclaims"] >= 1 and summary["resumes"] == 0
