"""A job with a checkpoint folder that is stopped, limited or cut short."""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import pytest

from disk.conftest import for_kinds
from harness.faults import Job
from harness.process import eventually, state
from launch.support import Tool

# One that has recorded a task waits for the disk in MPI_Finalize, to drop its checkpoint.
FINALIZE_AT_ONCE = ("checkpoint", "state", "window")


@pytest.fixture
def gate(tmp_path):
    """While this file exists, the syncs of a job that has `stuck` as its environment hang."""
    return tmp_path / "stuck"


@pytest.fixture
def stuck(mpi, gate):
    return {
        "LD_PRELOAD": str(mpi.program("preload/libstuck_sync.so")),
        "STUCK_WHILE": str(gate),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }


def hold_up_a_write(job, gate):
    """That of a window begins only after 10 s, or as the job ends."""
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    gate.touch()
    job.ask("save:2:a")
    eventually(lambda: gate.stat().st_size > 0 or job.kind == "window")


def test_a_job_may_be_suspended_while_it_waits_for_the_folder(folder):
    folder.run("save:1:a")
    (folder.path / "job-1-0123456789abcdef").touch()
    job = folder.start("restore:a", options=["--expel-after", "5"])
    job.wait_for("does not answer")
    job.signal_all(signal.SIGSTOP)
    time.sleep(1.5)
    job.signal_all(signal.SIGCONT)
    assert "restore:a -> 1" in job.wait().stdout


@for_kinds()
def test_a_job_that_is_cut_short_says_that_a_save_is_not_on_disk(folder, gate, stuck):
    job = folder.session(env=stuck)
    hold_up_a_write(job, gate)
    os.kill(job.processes[0].pid, signal.SIGINT)
    assert (
        f"before the last {'write' if folder.is_mirrored else 'save'}"
        in job.processes[0].wait(check=False).stderr
    )
    assert folder.steps() == {"a": 1}


def test_a_pack_over_the_limit_on_file_sizes_fails_only_the_sync(folder):
    """Each window is over it, since each may get a pack of its own."""
    limit = ["prlimit", f"--fsize={40 << 20}"]
    job = folder.session("bytes=45000000", "create=1", ranks=2, machines=1, prefix=limit)
    assert job.ask("save:1:a", "sync:a", "restore:a") == ["ok", "io", "1"]
    result = job.finish()
    assert result.returncode == 1 and "File too large" in result.stderr


@pytest.mark.parametrize("victim", range(3))
@for_kinds(*FINALIZE_AT_ONCE)
def test_a_job_that_has_finalized_writes_every_name_although_a_machine_crashes(
    folder, gate, stuck, victim
):
    job = folder.session(env=stuck, ranks=3, machines=3)
    hold_up_a_write(job, gate)
    job.ask("save:3:b", "save:4:c")
    job.tell("")
    job.await_lines("passed", job.ranks)
    os.killpg(job.groups[victim], signal.SIGKILL)
    gate.unlink()
    assert job.finish().returncode == 0
    assert folder.steps() == {"a": 2, "b": 3, "c": 4}


@pytest.mark.parametrize("number", [signal.SIGCONT, signal.SIGSTOP])
def test_a_job_keeps_the_folder_when_its_command_is_run_again_on_a_lost_host(
    folder, network, mpi, number
):
    """The new share is to have the same ports as the job that lives on."""
    net = network(3)
    job = Job(
        mpi, "disk/saver", "groups=3", "loop:m", **folder.settings(net=net, ranks=3, machines=3)
    )
    eventually(lambda: all(f"m{group} synced" in job.output for group in range(3)))
    job.processes[0].kill()
    job.processes[1].wait_for("crashed")
    for process in job.processes[1:]:
        process.signal_all(number)
    options = ["--checkpoint-dir", folder.path, "--start-timeout", "3"]
    again = net.start_host(mpi, 0, "disk/saver", "groups=3", "loop:m", ranks=3, options=options)
    assert "is in use" in again.wait(check=False).stderr
    for process in job.processes[1:]:
        process.signal_all(signal.SIGCONT)
    before = folder.steps()["m1"]
    eventually(lambda: folder.steps()["m1"] > before + 6)


def test_the_same_shares_get_the_folder_at_once_from_a_job_that_was_killed(folder, network):
    net = network(3)
    job = folder.session(net=net, ranks=3)
    job.ask("save:1:a", "sync:a")
    job.kill()
    later = folder.session(net=net, ranks=3)
    assert later.ask("restore:a") == ["1"]
    assert later.finish().returncode == 0 and "tidelock:" not in later.output


def test_a_job_fails_if_an_unwritten_save_is_lost_with_every_list_of_its_copies(
    folder, gate, stuck
):
    """The first machine has no list for this name."""
    job = folder.session(env=stuck, ranks=8, machines=8)
    hold_up_a_write(job, gate)
    job.tell("")
    job.await_lines("passed", job.ranks)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        job.signal(number, [-group for group in job.groups[1:]])
    gate.unlink()
    assert job.finish().returncode == 1
    assert folder.steps() == {"a": 1}


@pytest.mark.parametrize("all_of_it", [True, False])
@for_kinds()
def test_a_sync_fails_once_the_folder_or_its_packs_are_deleted(folder, all_of_it):
    job = folder.session()
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    if all_of_it:
        shutil.rmtree(folder.path)
    else:
        for path in folder.path.glob(folder.data):
            path.unlink()
    assert job.ask("sync:a", "restore:a") == ["io", "1"]
    assert str(folder.path) in job.finish().stderr


@pytest.mark.parametrize("successor", ["copy", "link"])
@for_kinds()
def test_a_job_whose_folder_is_replaced_fails_its_syncs_and_its_end(folder, tmp_path, successor):
    job = folder.session()
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    old = folder.path.rename(tmp_path / "old")
    if successor == "copy":
        shutil.copytree(old, folder.path)
    else:
        folder.path.symlink_to(shutil.copytree(old, tmp_path / "new"))
    assert job.ask("save:2:a", "sync:a", "restore:a") == ["ok", "io", "2"]
    result = job.finish()
    assert result.returncode == 1 and str(folder.path) in result.stderr


@pytest.fixture
def in_memory():
    """A job's last look at its folder has 2 s, which a busy disk could use up."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        yield Path(path)


@pytest.mark.parametrize(
    "change, status",
    [
        ("older", 1),
        ("empty", 1),
        ("overwritten", 1),
        ("purged", 1),
        ("copied", 0),
        ("deleted", 0),
        ("emptied", 0),
        ("dropped", 0),
    ],
)
@for_kinds("checkpoint", "window", "queue")
def test_a_job_fails_if_its_folder_loses_a_save_that_was_written(in_memory, folder, change, status):
    folder.path = in_memory / "saves"
    job = folder.session()
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    backup = shutil.copytree(folder.path, in_memory / "backup")
    assert job.ask("save:2:a", "drop:a" if change == "dropped" else "sync:a") == ["ok", "ok"]
    if change in ("older", "empty", "copied", "dropped"):
        old = folder.path.rename(in_memory / "old")
        folder.path.mkdir()
    if change in ("older", "overwritten", "copied", "dropped"):
        shutil.copytree(old if change == "copied" else backup, folder.path, dirs_exist_ok=True)
    if change == "deleted":
        shutil.rmtree(folder.path)
    for pattern in {"purged": [folder.data], "emptied": [folder.data, "catalog-*"]}.get(change, []):
        for path in folder.path.glob(pattern):
            path.unlink()
    result = job.finish()
    assert result.returncode == status
    assert ("no longer has the last save" in result.stderr) == (status == 1)


@for_kinds()
def test_a_job_keeps_a_folder_to_which_its_path_no_longer_leads(folder, tmp_path):
    """As when the directory that it was started in is renamed."""
    job = folder.session()
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    moved = folder.path.rename(tmp_path / "moved")
    assert job.ask("save:2:a", "sync:a") == ["ok", "ok"]
    assert job.finish().returncode == 0
    moved.rename(folder.path)
    assert folder.steps() == {"a": 2}


@pytest.mark.parametrize("news", ["safe on disk", "lost from memory; a restore gives"])
def test_the_loss_of_a_last_copy_is_told_with_what_the_disk_has(mpi, folder, gate, stuck, news):
    """Machines 1 and 3 hold each other's second copies."""
    job = folder.session(env=stuck, ranks=4, machines=4)
    if news == "safe on disk":
        # The restore waits until every list says that the save is written.
        assert job.ask("save:1:a", "sync:a", "restore:a") == ["ok", "ok", "1"]
    else:
        hold_up_a_write(job, gate)
    job.ask("wait")
    for number in (signal.SIGSTOP, signal.SIGKILL):
        job.signal(number, [-job.groups[machine] for machine in (1, 3)])
    job.processes[0].wait_for(news)
    eventually(lambda: news in Tool(mpi)("status", check=False).stdout)


def test_sigterm_ends_the_wait_for_a_silent_job_as_it_ends_a_job(folder):
    folder.run("save:1:a")
    (folder.path / "job-1-0123456789abcdef").touch()
    before = folder.files()
    job = folder.start("restore:a", options=["--expel-after", "60"])
    job.wait_for("does not answer")
    os.kill(job.pid, signal.SIGTERM)
    result = job.wait(check=False)
    assert result.returncode == 128 + signal.SIGTERM and "signal 9" not in result.stderr
    assert folder.files() == before


@for_kinds(*FINALIZE_AT_ONCE)
def test_machines_that_retire_during_the_last_writes_fail_no_job(mpi, folder, gate, stuck):
    job = folder.session(env=stuck, ranks=6, machines=6)
    for machine in (1, 2, 3):
        Tool(mpi)("drain", machine)
    hold_up_a_write(job, gate)
    job.tell("")
    eventually(lambda: all(state(engine) == "Z" for engine in job.groups[1:4]))
    gate.unlink()
    assert job.finish().returncode == 0
    assert folder.steps() == {"a": 2}


@pytest.mark.parametrize("first", [0, 5, 10])
def test_losing_a_quarter_of_the_machines_during_the_last_writes_fails_no_job(
    folder, gate, stuck, first
):
    outlive_during_the_last_writes(folder, gate, stuck, [(first + i) % 12 for i in range(3)])


@for_kinds("checkpoint", "window")
def test_scattered_losses_during_the_last_writes_fail_no_job(folder, gate, stuck):
    outlive_during_the_last_writes(folder, gate, stuck, [1, 5, 9])


def outlive_during_the_last_writes(folder, gate, stuck, lost):
    job = folder.session(env=stuck, ranks=12, machines=12)
    hold_up_a_write(job, gate)
    job.tell("")
    job.await_lines("passed", job.ranks)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        job.signal(number, [-job.groups[machine] for machine in lost])
    gate.unlink()
    result = job.finish()
    assert folder.steps() == {"a": 2}
    assert result.returncode == 0, result


@pytest.mark.parametrize("errors", ["return", "fatal"])
@for_kinds("checkpoint", "window")
def test_the_time_limit_leaves_the_last_save_on_disk(folder, gate, stuck, errors):
    job = folder.session(f"errors={errors}", env=stuck, options=["--timeout", 10])
    hold_up_a_write(job, gate)
    if errors == "return":
        job.ask("wait")  # or the program's own check would fail, at another rank's death
    eventually(lambda: all(state(rank) == "Z" for rank in job.pids))
    gate.unlink()
    assert job.processes[0].wait(check=False).returncode == 124
    assert folder.steps() == {"a": 2}


@for_kinds()
def test_ranks_that_drop_one_name_together_all_succeed(folder, gate, stuck):
    """The disk holds them up until each has had time to begin."""
    job = folder.session(env=stuck, ranks=8, machines=4)
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    gate.touch()
    job.tell("all_drop:a")
    eventually(lambda: gate.stat().st_size > 0)
    time.sleep(0.5)
    gate.unlink()
    assert job.answer() == "ok" and job.finish().returncode == 0
    assert folder.steps() == {}


@for_kinds("window", "queue")
def test_an_image_that_a_sync_finds_missing_is_written_again(folder):
    job = folder.session()
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    for path in folder.path.glob(f"{folder.kind}-*-{b'a'.hex()}"):
        path.unlink()
    assert job.ask("sync:a") == ["io"]
    assert job.finish().returncode == 0 and folder.steps() == {"a": 1}
