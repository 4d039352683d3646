"""Checkpoints that outlive their job, in the folder that --checkpoint-dir names."""

import os
import random
import re
import shutil
import signal
import time
from pathlib import Path

import pytest

from disk.conftest import Folder, for_kinds, results
from harness.process import eventually

SAMPLE = Path(__file__).parent / "sample-1"
CATALOGS = ("catalog-1", "catalog-2")
SAMPLE_SHAPE = ["zeros=2097152", "bytes=300"]


@pytest.mark.parametrize("size", [1, 5_000_000])
def test_a_later_job_on_other_machines_restores_what_a_killed_one_synced(folder, size):
    job = folder.session(f"bytes={size}")
    assert job.ask("restore:a", "sync:a", "save:5:a", "sync:a") == ["missing"] * 2 + ["ok"] * 2
    job.processes[0].wait_for("is new or empty")
    job.kill()
    for machines in (4, 1):
        later = folder.start(f"bytes={size}", "restore:a", "sync:a", machines=machines).wait()
        assert results(later.stdout) == ["5", "ok"] and later.stderr == ""
    assert folder.run(f"bytes={size + 1}", "restore:a") == ["size"]


@for_kinds("checkpoint", "state", "window")
def test_a_job_that_finalizes_writes_every_name(folder):
    names = ["/", "..", "catalog-1", "a b/\té", "x" * 63]
    folder.run(*(f"save:{step}:{name}" for step, name in enumerate(names)))
    assert folder.steps() == {name: step for step, name in enumerate(names)}
    assert folder.run(*(f"restore:{name}" for name in names)) == list("01234")


def test_saves_are_written_without_being_asked_for(folder):
    job = folder.session()
    job.ask("save:3:a")
    eventually(lambda: folder.steps() == {"a": 3})


@pytest.mark.parametrize("errors", ["return", "fatal"])
@pytest.mark.parametrize("everyone", [False, True])
def test_sigterm_leaves_the_last_save_on_disk(folder, errors, everyone):
    job = folder.start(f"errors={errors}", "bytes=3000000", "save:1:a", "save:2:a", "wait")
    job.wait_for("wait -> ok")
    job.signal_all(signal.SIGTERM) if everyone else os.kill(job.pid, signal.SIGTERM)
    assert job.wait(timeout=15, check=False).returncode == 143
    assert folder.steps() == {"a": 2}


@for_kinds()
def test_a_drop_is_durable_and_covers_earlier_jobs(folder):
    folder.run("save:1:a", "save:2:b")
    job = folder.session()
    assert job.ask("drop:a", "restore:a", "drop:never") == ["ok", "missing", "ok"]
    job.kill()
    assert folder.run("restore:a", "restore:b", "drop:b") == ["missing", "2", "ok"]
    if folder.kind == "window":
        folder.run("drop:a")  # which the look has made again
    assert folder.files().keys() == {"catalog-1", "catalog-2"}


@for_kinds()
def test_no_synced_work_is_done_again_whenever_every_process_is_killed(folder):
    folder.queues = ["m0", "m1"]
    pauses = random.Random(1)
    synced = {}
    for turn in range(12):
        job = folder.start("groups=2", "bytes=300000", "loop:m", machines=1 + turn % 4)
        for name in ("m0", "m1"):
            found = job.wait_for(rf"^{name} from (\w+)\n")[1]
            assert int(found) >= synced[name] if turn else found == "missing"
            job.wait_for(f"^{name} synced")
        time.sleep(pauses.uniform(0, 0.1))
        job.kill()
        job.check_for_defects()
        synced = {name: int(step) for name, step in re.findall(r"(\w+) synced (\d+)\n", job.output)}
        assert folder.show().returncode == 0


def test_files_follow_the_machines_and_old_ones_go(folder):
    for step in range(3):
        folder.run("groups=16", f"save:{step}:a", f"save:{step}:b", ranks=16)
    assert len(folder.steps()) == 32
    # A machine may start on a pack while some of its stores have yet to be told.
    assert len(folder.files()) <= 2 + 2 * 8
    assert all(name.startswith(("catalog-", "pack-3-")) for name in folder.files())


@for_kinds("checkpoint", "window")
def test_files_get_what_the_umask_allows(folder):
    folder.run("save:1:a", prefix=["sh", "-c", 'umask 027; exec "$@"', "sh"])
    for path in [folder.path, *folder.path.iterdir()]:
        assert path.stat().st_mode & 0o777 == (0o750 if path.is_dir() else 0o640), path


def test_a_sync_needs_a_folder(mpi):
    assert "sync:a -> unsupported" in mpi.run("disk/saver", "save:1:a", "sync:a").stdout


@pytest.mark.parametrize("place", ["", "file", "file/below"])
def test_what_cannot_be_a_folder_is_refused(mpi, tmp_path, place):
    (tmp_path / "file").write_text("mine")
    result = mpi.run("disk/saver", options=["--checkpoint-dir", place], cwd=tmp_path, check=False)
    assert result.returncode == 2 and result.stdout == ""
    assert ("Not a directory" if place else "needs a folder") in result.stderr


def test_the_users_own_files_in_the_folder_are_left_alone(folder):
    folder.path.mkdir()
    mine = {name: b"mine" for name in ("job-1-notes", "pack-1", "starting-point", "writer-1-00")}
    for name, text in mine.items():
        (folder.path / name).write_bytes(text)
    folder.run("save:1:a")
    folder.run("drop:a")
    assert mine.items() <= folder.files().items()


def cut_short(path):
    path.write_bytes(path.read_bytes()[:-1])


def alter(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("harm", [cut_short, alter, Path.unlink])
def test_a_restore_that_needs_a_damaged_pack_names_it_and_clears_nothing(folder, harm):
    folder.run("save:1:a", "sync:a", "save:2:b")
    # The empty window of rank 2 may have a pack to itself.
    pack = min(path for path in folder.path.glob("pack-1-0-2-*") if path.stat().st_size > 0)
    harm(pack)
    before = folder.files()
    for _ in range(2):
        result = folder.start("restore:a", "restore:b").wait()
        assert results(result.stdout) == ["io", "2"] and str(pack) in result.stderr
    fatal = folder.start("errors=fatal", "restore:a").wait(check=False)
    assert fatal.returncode != 0 and str(pack) in fatal.stderr
    shown = folder.show()
    assert shown.returncode == 1 and str(pack) in shown.stderr
    assert re.search(r'^"a" .* damaged\n"b" .* whole$', shown.stdout, re.MULTILINE)
    assert folder.files() == before
    assert folder.run("save:3:a") == ["ok"] and folder.show().returncode == 0


@pytest.mark.parametrize("harm", [cut_short, alter, Path.unlink])
@for_kinds("window", "queue")
def test_a_damaged_image_is_named_and_clears_nothing(folder, harm):
    folder.run("save:1:a", "save:2:b")
    (image,) = folder.path.glob(f"{folder.kind}-*-{b'a'.hex()}")
    harm(image)
    before = folder.files()
    result = folder.start("restore:b", "restore:a").wait(check=False)
    assert str(image) in result.stderr
    expected = (1, ["2"]) if folder.kind == "queue" else (0, ["2", "lost"])
    assert (result.returncode, results(result.stdout)) == expected
    shown = folder.show()
    assert shown.returncode == 1 and str(image) in shown.stderr
    assert re.search(r'^"a" .* damaged\n"b" .* whole$', shown.stdout, re.MULTILINE)
    assert folder.files() == before
    assert folder.run("drop:a") == ["ok"] and folder.show().returncode == 0


@for_kinds("window", "queue")
def test_images_without_a_catalog_are_damage(folder):
    folder.run("save:1:a")
    for name in CATALOGS:
        (folder.path / name).unlink()
    before = folder.files()
    assert folder.run("restore:a", "drop:a") == ["io", "io"]
    assert folder.files() == before and folder.show().returncode == 1


@pytest.mark.parametrize("harm", [cut_short, alter, Path.unlink])
def test_one_copy_of_the_catalog_is_enough_and_none_is_an_error(folder, harm):
    folder.run("save:1:a")
    harm(folder.path / "catalog-1")
    assert folder.show().returncode == 1
    result = folder.start("restore:a").wait()
    assert "restore:a -> 1" in result.stdout and "catalog-1" in result.stderr

    harm(folder.path / "catalog-1")
    harm(folder.path / "catalog-2")
    before = folder.files()
    result = folder.start("restore:a", "restore:b", "drop:a", "save:2:a", "sync:a").wait(
        check=False
    )
    assert re.findall(r"-> (\w+)", result.stdout) == ["io", "io", "io", "ok", "io"]
    assert result.returncode == 1 and "catalog-1" in result.stderr
    assert folder.files() == before and folder.show().returncode == 1


@pytest.mark.parametrize("copy", ["catalog-1", "catalog-2"])
def test_a_catalog_from_another_folder_is_damage(folder, tmp_path, copy):
    folder.run("save:1:b", "sync:b", "save:2:b")
    other = folder.path.rename(tmp_path / "other")
    folder.run("save:1:a")
    shutil.copy(other / copy, folder.path)
    before = folder.files()
    result = folder.start("restore:a").wait()
    assert "restore:a -> io" in result.stdout and "from another folder" in result.stderr
    assert folder.files() == before and copy in folder.show().stderr
    (folder.path / copy).unlink()
    assert folder.run("restore:a") == ["1"]


def test_the_tool_refuses_what_is_no_checkpoint_folder(folder):
    assert "No such file" in (absent := folder.show()).stderr and absent.returncode != 0
    folder.path.mkdir()
    assert "not a checkpoint folder" in (empty := folder.show()).stderr and empty.returncode != 0


def test_the_sample_of_the_first_format_opens_whole(folder):
    """Never make the sample anew: users have folders like it."""
    shutil.copytree(SAMPLE, folder.path)
    steps = {"/": 0, "..": 1 << 40, "tidé": 7}
    assert folder.steps() == steps and folder.show().returncode == 0
    restores = [f"restore:{name}" for name in [*steps, "dropped"]]
    expected = [*map(str, steps.values()), "missing"]
    assert folder.run(*SAMPLE_SHAPE, *restores, "save:8:new") == [*expected, "ok"]
    assert folder.steps() == {**steps, "new": 8}


@pytest.mark.parametrize("sample", ["sample-2-images", "sample-3"])
def test_the_samples_with_images_open_whole(mpi, folder, sample):
    """Never make them anew. The first is of 0.6.0, and has a dropped window's file too."""
    shutil.copytree(SAMPLE.with_name(sample), folder.path)
    steps = {"checkpoint": {"save": 3}, "window": {"table": 5}, "queue": {"tasks": 2}}
    for kind, expected in steps.items():
        of_kind = Folder(mpi, folder.path, kind)
        of_kind.queues = []
        assert folder.show().returncode == 0
        restores = [f"restore:{name}" for name in [*expected, "dropped"]]
        assert of_kind.run(*restores, "drop:dropped") == [
            *map(str, expected.values()),
            "missing",
            "ok",
        ]
    for image in folder.path.glob(f"window-*-{b'table'.hex()}"):
        image.unlink()
    assert str(image) in folder.show().stderr
