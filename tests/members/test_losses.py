"""An ensemble that loses machines, its command or its folder, and the runs that go on with it."""

import os
import random
import shutil
import signal
import subprocess
import time

import pytest

from harness.faults import deliver
from harness.process import eventually, state
from members.machines import engine_of

THREE = "--members 5 -n 2 --machines 3 --slots 2 --expel-after 5"
NOTE_CAUSE = ("--prepare", 'echo "$TIDELOCK_CAUSE" > cause')
KILLS = int(os.environ.get("TIDELOCK_TEST_KILLS", "5"))


def start_three(ensemble):
    """Returns the command, and the process group of each machine."""
    ensemble.hold.touch()
    job = ensemble.start(THREE, *NOTE_CAUSE)
    return job, [engine_of(pid) for pid in ensemble.await_running("0/1", "1/1", "2/1")]


def test_the_run_outlives_its_command_and_its_first_machine(ensemble):
    job, machines = start_three(ensemble)
    assert not deliver(signal.SIGKILL, [job.pid, -machines[0]])
    ensemble.hold.unlink()
    eventually(lambda: not job.pids())
    assert ensemble.done() == ensemble.attempts() == {"0": 2, **dict.fromkeys("1234", 1)}
    assert (ensemble.state / "0/2/cause").read_text() == "machine\n"
    logs = (ensemble.state / ".tidelock").glob("log-*")
    assert any("machine_crashed" in log.read_text() for log in logs)


def test_a_run_that_loses_every_machine_tells_of_each_and_ends_with_75(ensemble):
    job, machines = start_three(ensemble)
    for member, machine in enumerate(machines):
        assert not deliver(signal.SIGKILL, [-machine])
        job.wait_for(f"member {member} must start again" if member < 2 else "every machine crashed")
    ensemble.end(job, 75)


def test_a_run_with_too_few_slots_left_ends_with_75(ensemble):
    ensemble.hold.touch()
    job = ensemble.start("--members 2 -n 3 --machines 3 --slots 1")
    assert not deliver(signal.SIGKILL, [-engine_of(*ensemble.await_running("0/1"))])
    assert "a member needs 3 slots, and the run has 2 left" in ensemble.end(job, 75).stderr


def test_a_run_whose_last_machine_is_drained_ends_with_75(ensemble):
    ensemble.hold.touch()
    job = ensemble.start("--members 1 -n 1")
    ensemble.await_running("0/1")
    ensemble.tool("drain", "0")
    assert "no machine is left" in ensemble.end(job, 75).stderr


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT], ids=["term", "int"])
def test_a_stopped_run_goes_on_and_uses_no_budget(ensemble, number):
    job, _ = start_three(ensemble)
    os.kill(job.pid, number)
    assert "the same command goes on with 5" in ensemble.end(job, 75).stderr
    ensemble.hold.unlink()
    ensemble.run("--members 5 -n 2 --max-restarts 0", *NOTE_CAUSE)
    assert ensemble.done() == {"0": 2, "1": 2, "2": 2, "3": 1, "4": 1}
    assert (ensemble.state / "0/2/cause").read_text() == "stopped\n"


def test_a_second_command_is_refused_while_the_first_run_lives(ensemble):
    job, _ = start_three(ensemble)
    assert f"{ensemble.state} is in use" in ensemble.run(THREE, status=1).stderr
    ensemble.hold.unlink()
    job.wait()
    assert ensemble.attempts() == dict.fromkeys("01234", 1)


def test_each_member_is_done_once_though_everything_is_killed_again_and_again(ensemble):
    members = 8 * KILLS
    options = f"--members {members} -n 2 --machines 2 --slots 3 --max-restarts 0"
    chance = random.Random(1)
    done = {}
    for _ in range(KILLS):
        job = ensemble.start(options, command=[ensemble.model, "0.05"])
        if chance.random() < 0.8 and len(done) < members:
            eventually(lambda known=len(done): len(ensemble.done()) > known)
        time.sleep(chance.uniform(0, 0.08))
        job.signal_all(signal.SIGSTOP)
        job.kill()
        assert done.items() <= (done := ensemble.done()).items()
    ensemble.run(options, command=[ensemble.model, "0.05"])
    assert done.items() <= ensemble.done().items()
    assert ensemble.done() == ensemble.attempts()
    for member in range(members):
        assert (ensemble.state / f"{member}/done/stdout").read_text().endswith("finished\n")


def start_share(ensemble, net, host, options, hosts=None, wrapper=()):
    listed = ",".join(net.addresses[each] for each in hosts or net.hosts)
    share = ["-H", listed, "--self", net.addresses[host], "--key-file", net.key_file]
    prefix = [*net.prefix(host), *wrapper]
    return ensemble.start(f"{options} -n 1 --expel-after 5", *share, prefix=prefix)


@pytest.mark.parametrize("silent", [0, 1])
def test_a_host_that_hears_the_end_before_the_last_results_has_the_runs_status(
    ensemble, network, silent
):
    net = network(3 + 2 * silent)
    ensemble.hold.touch()
    shares = [start_share(ensemble, net, host, "--members 2") for host in net.hosts]
    ensemble.await_running("0/1", "1/1")
    if silent:
        shares.pop().signal_all(signal.SIGSTOP)
        shares[0].wait_for("silent|unreachable")
    net.isolate(2)
    ensemble.hold.unlink()
    eventually(lambda: len(ensemble.done()) == 2)
    net.heal()
    for share in shares:
        assert "goes on" not in ensemble.end(share, 0).stderr


def test_a_side_without_a_majority_starts_and_marks_nothing(ensemble, network):
    net = network(3)
    ensemble.hold.touch()
    shares = [start_share(ensemble, net, host, "--members 6") for host in net.hosts]
    ensemble.await_running("0/1", "1/1", "2/1")
    net.isolate(0)
    ensemble.hold.unlink()
    for share, status in zip(shares, (75, 0, 0), strict=True):
        ensemble.end(share, status)
    assert ensemble.done() == ensemble.attempts() == {"0": 2, **dict.fromkeys("12345", 1)}


@pytest.mark.parametrize("firewall", ["drops", "refuses"])
def test_a_command_that_cannot_reach_the_living_run_is_refused(ensemble, network, firewall):
    net = network(3)
    ensemble.hold.touch()
    old = [start_share(ensemble, net, host, "--members 3", hosts=[0, 1]) for host in (0, 1)]
    ensemble.await_running("0/1", "1/1")
    net.isolate(2)
    for host in (0, 1) if firewall == "refuses" else ():  # its own kernel then answers for them
        route = f"ip route add local {net.addresses[host]} dev lo"
        subprocess.run([*net.prefix(2), *route.split()], check=True)
    new = start_share(ensemble, net, 2, "--members 3", hosts=[2])
    assert "is in use" in ensemble.end(new, 1).stderr
    ensemble.hold.unlink()
    for share in old:
        share.wait()
    assert ensemble.done() == ensemble.attempts() == dict.fromkeys("012", 1)


def test_a_silent_run_loses_the_folder_and_then_ends_its_attempts(ensemble, network):
    net = network(3)
    ensemble.hold.touch()
    old = [start_share(ensemble, net, host, "--members 3", hosts=[0, 1]) for host in (0, 1)]
    ranks = ensemble.await_running("0/1", "1/1")
    net.isolate(2)
    for share in old:
        share.signal_all(signal.SIGSTOP)
    new = start_share(ensemble, net, 2, "--members 3", hosts=[2])
    ensemble.await_running("0/2")
    for share in old:
        share.signal_all(signal.SIGCONT)
    for share in old:
        assert "taken over" in ensemble.end(share, 75).stderr
    assert [state(pid) for pid in ranks] == ["Z", "Z"]
    ensemble.hold.unlink()
    new.wait()
    assert ensemble.done() == {"0": 2, "1": 2, "2": 1}


def test_a_run_without_a_majority_does_not_keep_the_folder(ensemble, network):
    net = network(3)
    ensemble.hold.touch()
    old = [start_share(ensemble, net, host, "--members 2", hosts=[0, 1]) for host in (0, 1)]
    ensemble.await_running("0/1", "1/1")
    net.isolate(0)
    new = start_share(ensemble, net, 2, "--members 2", hosts=[2])
    for share in old:
        ensemble.end(share, 75)
    ensemble.hold.unlink()
    new.wait()
    assert ensemble.done() == {"0": 2, "1": 2}


def test_a_host_that_cannot_write_the_folder_fails_no_member(ensemble, network):
    net = network(2)
    ensemble.state.mkdir()
    read_only = ["sh", "-c", 'mount --bind -o ro state state && exec "$@"', "sh"]
    options = "--members 4 --max-restarts 0"
    first = start_share(ensemble, net, 0, options)
    start_share(ensemble, net, 1, options, wrapper=read_only).wait()
    assert f"{net.addresses[1]} takes no more members" in first.wait().stderr
    assert ensemble.done() == ensemble.attempts() == {"0": 1, "1": 2, "2": 1, "3": 1}


def start_with_full_log(ensemble):
    ensemble.hold.touch()
    job = ensemble.start("--members 1 -n 1")
    [log] = eventually(lambda: list(ensemble.state.glob(".tidelock/log-*")))
    (ensemble.home / "full").symlink_to("/dev/full")
    (ensemble.home / "full").replace(log)
    ensemble.hold.unlink()
    return job, log


def test_a_run_that_cannot_record_results_ends_with_75_and_can_go_on(ensemble):
    job, log = start_with_full_log(ensemble)
    assert "No space left" in ensemble.end(job, 75).stderr
    log.unlink()
    ensemble.run("--members 1 -n 1")
    assert ensemble.done() == ensemble.attempts()


def start_on_small_disk(ensemble, options, script):
    ensemble.state.mkdir()
    mount = 'mount -t tmpfs -o size=1m none state && exec "$@"'
    prefix = ["unshare", "-rm", "sh", "-c", mount, "sh"]
    script = f"until [ -s ../../.tidelock/log-* ]; do sleep 0.01; done; {script}"
    return ensemble.start(f"{options} -n 1 --slots 1", prefix=prefix, command=["sh", "-c", script])


@pytest.mark.parametrize("write", ["echo result", "echo result > file", "echo result > file; true"])
def test_output_that_finds_the_disk_full_fails_no_member(ensemble, write):
    script = f"exec 2> /dev/null; cat /dev/zero > ../../.other; {write}"
    job = start_on_small_disk(ensemble, "--members 2 --expel-after 5", script)
    said = ensemble.end(job, 75).stderr
    assert (
        "No space left" in said and "0 of 2 members done; the same command goes on with 2" in said
    )


def test_a_run_outlasts_a_disk_that_is_full_for_a_while(ensemble):
    script = "[ $TIDELOCK_MEMBER$TIDELOCK_ATTEMPT != 01 ] || cat /dev/zero > ../../.other"
    job = start_on_small_disk(ensemble, "--members 2 --max-restarts 0", script)
    job.wait_for("member 0 must start again")
    os.unlink(f"/proc/{job.pid}/root{ensemble.state}/.other")
    assert "2 of 2 members done" in ensemble.end(job, 0).stderr


def test_a_run_outlasts_a_log_that_cannot_be_written_for_a_while(ensemble):
    job, log = start_with_full_log(ensemble)
    job.wait_for("No space left")
    time.sleep(2)
    log.unlink()
    ensemble.end(job, 0)
    assert ensemble.done() == {"0": 1}


@pytest.mark.parametrize("deleted, previous", [("0", ""), ("0/2", "1")])
def test_an_attempt_is_not_sent_to_a_deleted_folder(ensemble, deleted, previous):
    options = ("--members 1 -n 1 --max-retries 1", "--prepare", 'echo "$TIDELOCK_PREVIOUS" > from')
    for _ in range(2):
        ensemble.run(*options, command=["false"], status=1)
    shutil.rmtree(ensemble.state / deleted)
    ensemble.run(*options, "--retry-failed", command=["false"], status=1)
    assert os.path.basename((ensemble.state / "0/3/from").read_text().strip()) == previous


def test_all_steps_of_an_attempt_are_sent_to_the_same_folder(ensemble):
    prepare = '[ -z "$TIDELOCK_PREVIOUS" ] || rm -r "$TIDELOCK_PREVIOUS"'
    test = '[ "${TIDELOCK_PREVIOUS##*/}" = 1 ]'
    options = "--members 1 -n 2 --machines 2 --slots 1 --max-retries 1"
    ensemble.run(options, "--prepare", prepare, "--check", test, command=["sh", "-c", test])
    assert ensemble.done() == {"0": 2}
