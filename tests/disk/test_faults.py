"""A checkpoint folder under faults of machines and file systems, and between rival jobs."""

import contextlib
import fcntl
import json
import os
import signal
import subprocess
import time

import pytest

from disk.conftest import for_kinds
from harness.faults import Job
from harness.process import eventually

QUICK = ["--expel-after", "5"]


class StaysClosed(AssertionError):
    """A queue hands out no more tasks."""


def system(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


@pytest.fixture
def mount(folder):
    """Mounts a file system of the test's own as the folder, in place of any that it had."""
    if os.geteuid() != 0:
        pytest.skip("mounting needs root")
    folder.path.mkdir()
    with contextlib.ExitStack() as stack:

        def mount_it(*arguments):
            stack.close()
            system("mount", *arguments, folder.path)
            stack.callback(system, "umount", "--lazy", folder.path)

        yield mount_it


@for_kinds()
def test_a_full_disk_spoils_nothing_and_fails_the_job_at_its_end(folder, mount):
    mount("-t", "tmpfs", "-o", "size=4m", "tmpfs")
    job = folder.session("bytes=400000")
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    filler = folder.path / "filler"
    subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=4k"], capture_output=True)
    assert job.ask("save:2:a", "sync:a", "restore:a") == ["ok", "no_space", "2"]
    result = job.finish()
    assert result.returncode == 1 and "No space left" in result.stderr, result
    assert "could not be written" in result.stderr

    subprocess.run(["dd", "if=/dev/zero", f"of={filler}2", "bs=4k"], capture_output=True)
    job = folder.session("bytes=400000")
    assert job.ask("restore:a", "save:3:a", "sync:a") == ["1", "ok", "no_space"]
    filler.unlink()
    assert job.ask("sync:a") == ["ok"] and job.finish().returncode == 0
    assert folder.steps() == {"a": 3}


def use_up_files(folder):
    with contextlib.suppress(OSError):
        for number in range(60):
            (folder.path / f"filler{number}").touch()


@for_kinds()
def test_a_drop_that_the_disk_has_no_room_for_drops_nothing(folder, mount):
    mount("-t", "tmpfs", "-o", "nr_inodes=60", "tmpfs")
    job = folder.session()
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    use_up_files(folder)
    assert job.ask("drop:a", "restore:a") == ["no_space", "1"]
    if folder.kind == "queue":
        assert job.ask("make:a") == ["task 0"]
    job.kill()
    for path in folder.path.glob("filler*"):
        path.unlink()
    assert folder.steps() == {"a": 1}


@pytest.mark.xfail(reason="a known issue", raises=StaysClosed, strict=True)
@for_kinds("queue")
def test_a_queue_stays_open_if_the_disk_fills_during_its_drop(folder, mount, points):
    mount("-t", "tmpfs", "-o", "nr_inodes=60", "tmpfs")
    closed = points.hold("queue_closed")
    job = folder.session()
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    job.tell("drop:a")
    closed.wait()
    use_up_files(folder)
    closed.release()
    assert job.answer() == "no_space" and job.ask("restore:a") == ["1"]
    if job.ask("make:a") != ["task 0"]:
        raise StaysClosed


def test_a_folder_that_is_not_shared_is_refused_before_any_rank_starts(folder, mount, network, mpi):
    net = network(2)
    options = ["--checkpoint-dir", folder.path, "--start-timeout", "3"]
    first = net.start_host(mpi, 0, "disk/saver", options=options)
    private = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs "$0" && exec "$@"']
    share = ["--hostfile", net.hostfile, "--self", net.addresses[1], "--key-file", net.key_file]
    prefix = [*net.prefix(1), *private, folder.path]
    second = mpi.start("disk/saver", options=[*share, *options], prefix=prefix)
    results = [job.wait(check=False) for job in (first, second)]
    assert all(result.returncode != 0 and result.stdout == "" for result in results)
    assert "is not shared" in results[1].stderr


@pytest.mark.parametrize("victim", range(4))
@for_kinds()
def test_a_sync_outlives_the_loss_of_any_machine(folder, victim):
    """Each machine is a group of one rank. One of them keeps the catalog."""
    folder.queues = [f"m{group}" for group in range(4)]
    words = folder.words("groups=4", "loop:m")
    job = Job(folder.launcher, "disk/saver", *words, **folder.settings(machines=4))
    eventually(lambda: all(f"m{group} synced" in job.output for group in range(4)))
    job.strike("crash", victim)
    job.processes[0].wait_for("crashed")
    before = folder.steps()
    others = [f"m{group}" for group in range(4) if group != victim]
    eventually(lambda: all(folder.steps()[name] > before[name] + 6 for name in others))
    assert folder.show().returncode == 0


@pytest.mark.parametrize("hosts", [False, True])
def test_a_living_job_keeps_the_folder_even_while_suspended(folder, network, hosts):
    net = network(2) if hosts else None
    job = folder.session(net=net)
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    before = folder.files()
    place = {"prefix": net.prefix(0)} if net else {}
    for number in (signal.SIGCONT, signal.SIGSTOP):
        for process in job.processes:
            process.signal_all(number)
        rival = folder.start("save:9:a", **place).wait(check=False)
        assert rival.returncode != 0 and rival.stdout == "" and "is in use" in rival.stderr
        assert folder.files() == before
    job.kill()
    assert (later := folder.start("restore:a", **place).wait()).stderr == ""
    assert "restore:a -> 1" in later.stdout


def test_a_dead_job_loses_the_folder_although_another_has_its_port(folder, network, mpi):
    net = network(2)
    job = folder.session(net=net)
    job.ask("save:1:a", "sync:a")
    job.kill()
    net.key_file.write_text("another key" * 4)
    net.start(mpi, "disk/saver", "wait")[0].wait_for("wait -> ok")
    assert folder.run("restore:a", prefix=net.prefix(0)) == ["1"]


def out_of_reach(network):
    """The prefix of a host that has no way to any other."""
    elsewhere = network(1)
    system(*elsewhere.prefix(0), "ip", "address", "flush", "dev", "eth0")
    return elsewhere.prefix(0)


def test_a_living_job_keeps_the_folder_from_one_that_cannot_reach_it(folder, network):
    job = folder.session(net=network(2), options=QUICK)
    rival = folder.start("save:9:a", prefix=out_of_reach(network)).wait(check=False)
    assert rival.returncode != 0 and rival.stdout == "" and "is in use" in rival.stderr
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]


def test_a_reader_s_lock_keeps_no_job_from_the_folder(folder):
    job = folder.session()
    job.ask("save:1:a", "sync:a")
    job.kill()
    with next(folder.path.glob("job-*")).open() as file:
        fcntl.lockf(file, fcntl.LOCK_SH)
        assert folder.run("restore:a") == ["1"]


def test_a_job_that_locks_for_reading_as_the_first_releases_did_keeps_the_folder(folder):
    folder.run("save:1:a")
    owner = folder.path / "job-1-0123456789abcdef"
    about = {"id": "old", "key_tag": "", "expel_after_s": 5, "hosts": [], "addresses": []}
    owner.write_text(json.dumps({**about, "boot": ""}))
    with owner.open() as file:
        fcntl.lockf(file, fcntl.LOCK_SH)
        assert "in use by job old" in folder.start("restore:a").wait(check=False).stderr


@for_kinds("checkpoint", "window")
def test_a_silent_job_loses_the_folder_in_time_and_its_writes_never_count(folder, network):
    job = folder.session(net=network(2), options=QUICK)
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    elsewhere = out_of_reach(network)
    for process in job.processes:
        process.signal_all(signal.SIGSTOP)
    began = time.monotonic()
    later = folder.session(prefix=elsewhere)
    for process in job.processes:
        process.signal_all(signal.SIGCONT)
    assert time.monotonic() - began >= 5 and "does not answer" in later.output
    assert later.ask("restore:a", "save:2:a", "sync:a") == ["1", "ok", "ok"]
    assert job.ask("sync:a", "save:9:a", "sync:a", "drop:a") == ["io", "ok", "io", "io"]
    assert job.finish().returncode == job.processes[1].wait(check=False).returncode == 1
    assert "taken over" in job.output
    assert later.finish().returncode == 0 and folder.steps() == {"a": 2}


def test_of_two_jobs_that_start_together_one_gets_the_folder(folder):
    jobs = [folder.start("save:1:a", "sync:a", "wait") for _ in range(2)]
    eventually(lambda: not all(job.running() for job in jobs))
    loser, winner = sorted(jobs, key=lambda job: job.running())
    winner.wait_for("sync:a -> ok")
    assert "is in use" in loser.output and "ready" not in loser.output


def test_a_job_that_is_held_up_while_it_takes_the_folder_keeps_it(folder, tmp_path):
    gate = tmp_path / "stuck"
    gate.touch()
    settings = {"LD_PRELOAD": str(folder.launcher.program("preload/libstuck_sync.so"))}
    settings |= {"STUCK_AFTER_MKDIR_WHILE": str(gate), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    first = folder.start("save:1:a", "sync:a", env=settings)
    eventually(lambda: gate.stat().st_size > 0)
    second = folder.start("save:2:a", "sync:a").wait(check=False)
    gate.unlink()
    assert "is in use" in second.output and "ready" not in second.output, second
    assert "sync:a -> ok" in first.wait().stdout and folder.steps() == {"a": 1}


@for_kinds("checkpoint", "queue")
def test_a_stuck_file_system_delays_only_the_calls_that_need_it(folder, tmp_path):
    gate = tmp_path / "stuck"
    settings = {"LD_PRELOAD": str(folder.launcher.program("preload/libstuck_sync.so"))}
    settings |= {"STUCK_WHILE": str(gate), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    job = folder.session("bytes=3000000", env=settings, options=QUICK)
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    gate.touch()
    job.ask("save:2:a")
    eventually(lambda: gate.stat().st_size > 0)
    began = time.monotonic()
    while time.monotonic() - began < 6:  # past the time to expulsion
        assert job.ask("save:3:a", "restore:a") == ["ok", "3"]
    job.tell("sync:a")
    assert folder.steps() == {"a": 1} and "sync:a -> ok\n" not in job.output.partition("save:2")[2]
    gate.unlink()
    assert job.answer() == "ok" and folder.steps() == {"a": 3}
    assert job.finish().stderr.count("tidelock:") == (folder.kind != "queue")  # that it is new
