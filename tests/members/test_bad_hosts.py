"""What is wrong with a host is not charged to the members, and does not hold up the run."""

import json
import time

import pytest

from harness.process import eventually
from members.conftest import Ensemble
from members.test_attempts import causes, shell
from members.test_losses import start_share

STEP = '#!/bin/sh\n[ -z "$BAD" ] && sleep 0.3\n'


@pytest.mark.parametrize("option", ["--prepare", "--check"])
@pytest.mark.parametrize("bad", [[0], [1, 2]], ids=["one", "two"])
def test_bad_hosts_fail_no_member_that_has_no_retries(
    ensemble: Ensemble, network, option: str, bad: list[int]
) -> None:
    net = network(3)
    (ensemble.home / "step").write_text(STEP)
    (ensemble.home / "step").chmod(0o755)
    options = f"--members 4 {option} ./step"
    shares = [
        start_share(ensemble, net, host, options, wrapper=["env", "BAD=1"] if host in bad else [])
        for host in net.hosts
    ]
    for share in shares:
        ensemble.end(share, 0)
    assert len(ensemble.done()) == 4 and causes(ensemble)[str(bad[0])] == [option[2:], None]


def test_a_model_that_fails_everywhere_is_tried_on_two_machines(ensemble: Ensemble) -> None:
    options = "--members 40 -n 1 --machines 3 --slots 4"
    for _ in range(2):
        assert "no more members" not in ensemble.run(options, command=["false"], status=1).stderr
    for member in json.loads(ensemble.tool("report", "--json", ensemble.state))["members"]:
        first, second = member["attempts"]
        assert member["state"] == "failed" and first["hosts"] != second["hosts"]


@pytest.mark.parametrize("fate", ["exit 3", "kill -9 $$", "kill -ILL $$"])
def test_a_member_on_most_machines_leaves_the_one_where_it_failed(
    ensemble: Ensemble, fate: str
) -> None:
    # The bad machine is the one of the first attempt that does not run its prepare command.
    script = f"""
    [ $TIDELOCK_ATTEMPT != 1 ] || [ -e first-$PPID ] || touch ../bad-$PPID
    [ ! -e ../bad-$PPID ] || {fate}
    """
    options = "--members 1 -n 2 --machines 3 --slots 1 --max-restarts 0"
    ensemble.run(options, "--prepare", "touch first-$PPID", command=shell(script))
    assert ensemble.done() == {"0": 2}


@pytest.mark.parametrize("fate", ["early-exit", "abort", "exit", "exit-0"])
@pytest.mark.parametrize("bad", [0, 1])
def test_a_member_leaves_the_machine_whose_rank_failed_first(
    ensemble: Ensemble, fate: str, bad: int
) -> None:
    """The rank on the healthy machine fails too, when it hears of that."""
    model = ensemble.mpi.program("members/bad_host")
    script = f"""
    [ -e first-$PPID ] && place=0 || place=1
    [ $TIDELOCK_ATTEMPT/$place != 1/{bad} ] || touch ../bad-$PPID
    [ ! -e ../bad-$PPID ] || exec {model} {fate}
    exec {model} none
    """
    options = "--members 1 -n 2 --machines 3 --slots 1"
    ensemble.run(options, "--prepare", "touch first-$PPID", command=shell(script))
    assert causes(ensemble) == {"0": ["program", None]}


def test_a_program_that_cannot_be_run_fails_no_member(ensemble: Ensemble) -> None:
    for interpreter, status in ("/absent", 126), ("/bin/sh", 0):
        (ensemble.home / "script").write_text(f"#!{interpreter}\n")
        (ensemble.home / "script").chmod(0o755)
        ensemble.run("--members 3 -n 2 --machines 3 --slots 1", command=["./script"], status=status)


def start_on_stuck_hosts(ensemble: Ensemble, net, members: int, hosts: list[int]):
    """Returns the shares, and the file while which the folder hangs on those hosts."""
    gate = ensemble.home / "stuck"
    library = ensemble.mpi.program("preload/libstuck_sync.so")
    stuck = ["env", f"LD_PRELOAD={library}", f"STUCK_WHILE={gate}"]
    ensemble.hold.touch()
    options = f"--members {members}"
    shares = [
        start_share(ensemble, net, host, options, wrapper=stuck if host in hosts else [])
        for host in net.hosts
    ]
    ensemble.await_running(*["0/1", "1/1"][:members])
    gate.touch()
    return shares, gate


@pytest.mark.unsanitized
@pytest.mark.parametrize("host", [0, 1])
def test_a_run_ends_without_a_host_whose_folder_hangs(
    ensemble: Ensemble, network, host: int
) -> None:
    shares, gate = start_on_stuck_hosts(ensemble, network(2), 3, [host])
    eventually(lambda: gate.stat().st_size > 0)
    time.sleep(3)  # so that the other's member shows that the folder has worked since
    ensemble.hold.unlink()
    ensemble.end(shares[1 - host], 0)
    assert "hangs there" in ensemble.end(shares[host], 75).stderr
    assert ensemble.done() == {"0": 1, "1": 1, "2": 1} | {str(host): 2}


@pytest.mark.unsanitized
def test_a_run_waits_for_a_folder_that_hangs_everywhere(ensemble: Ensemble, network) -> None:
    shares, gate = start_on_stuck_hosts(ensemble, network(2), 3, [0, 1])
    ensemble.hold.unlink()
    time.sleep(9)  # far longer than --expel-after
    gate.unlink()
    for share in shares:
        ensemble.end(share, 0)
    assert ensemble.done() == dict.fromkeys("012", 1)


@pytest.mark.unsanitized
def test_a_folder_that_hangs_on_the_first_host_holds_up_no_other_s_member(
    ensemble: Ensemble, network
) -> None:
    shares, gate = start_on_stuck_hosts(ensemble, network(2), 2, [0])
    ensemble.hold.unlink()
    eventually(lambda: gate.stat().st_size > 0)
    eventually(lambda: "1" in ensemble.done(), timeout=6)
    gate.unlink()
    for share in shares:
        ensemble.end(share, 0)
    assert ensemble.done().keys() == {"0", "1"}


@pytest.mark.unsanitized
def test_the_last_member_leaves_a_host_whose_folder_hangs(ensemble: Ensemble, network) -> None:
    shares, _ = start_on_stuck_hosts(ensemble, network(2), 1, [0])
    ensemble.hold.unlink()
    eventually(lambda: ensemble.done() == {"0": 2}, timeout=12)  # over twice --expel-after
    ensemble.end(shares[1], 0)
    assert "hangs there" in ensemble.end(shares[0], 75).stderr


@pytest.mark.unsanitized
def test_a_run_ends_though_the_folder_works_on_one_host_alone(ensemble: Ensemble, network) -> None:
    shares, _ = start_on_stuck_hosts(ensemble, network(3), 2, [0, 1])
    ensemble.hold.unlink()
    for share, status in zip(shares, (75, 75, 0), strict=True):
        ensemble.end(share, status)
    assert ensemble.done().keys() == {"0", "1"}
