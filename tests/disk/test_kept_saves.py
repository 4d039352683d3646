"""--checkpoint-keep and --restore-before."""

import json
import shutil
from pathlib import Path

import pytest

from disk.conftest import results
from disk.test_folders import SAMPLE, SAMPLE_SHAPE


def keep(count):
    return ["--checkpoint-keep", count]


def before(step):
    return ["--restore-before", step]


def synced(name, *steps):
    return [command for step in steps for command in (f"save:{step}:{name}", f"sync:{name}")]


def kept(folder):
    """The steps of each name, as listed. A damaged save's is negated."""
    steps = {}
    for each in json.loads(folder.show("--json").stdout)["checkpoints"]:
        steps.setdefault(each["name"], []).append(each["step"] * (1 if each["whole"] else -1))
    return steps


def test_a_folder_keeps_the_last_saves_of_each_name_until_it_is_dropped(folder):
    folder.run(*synced("a", 1, 2, 3, 4), *synced("b", 5), options=keep(3))
    assert kept(folder) == {"a": [4, 3, 2], "b": [5]}
    rows = [line.split()[:2] for line in folder.show().stdout.splitlines()[1:]]
    assert rows == [['"a"', "4"], ['"a"', "3"], ['"a"', "2"], ['"b"', "5"]]
    assert folder.run("restore:a", "save:6:b") == ["4", "ok"]
    assert kept(folder) == {"a": [4, 3, 2], "b": [6]}
    folder.run("drop:a", options=before(3))
    assert kept(folder) == {"b": [6]} and len(list(folder.path.glob("pack-*"))) == 2


def test_a_job_goes_back_but_not_past_its_own_saves(folder):
    folder.run(*synced("a", 10, 20, 30), *synced("b", 25), options=keep(3))
    files = folder.files()
    looking = folder.start("restore:a", "sync:a", "restore:b", options=before(20)).wait()
    assert results(looking.stdout) == ["10", "ok", "missing"] and folder.files() == files
    assert 'no save of "b" below step 20' in looking.stderr
    commands = ["restore:a", *synced("a", 40), "restore:a"]
    assert folder.run(*commands, options=keep(4) + before(21)) == ["20", "ok", "ok", "40"]
    folder.run("save:11:a", options=keep(4) + before(20))
    assert kept(folder)["a"] == [11, 40, 30, 20]
    assert folder.run("restore:a") == folder.run("restore:a", options=before(35)) == ["11"]


def test_an_earlier_save_stands_in_for_a_damaged_one(folder):
    folder.run("save:1:a")
    folder.run("save:2:a", options=keep(2))
    min(folder.path.glob("pack-2-*")).unlink()
    assert kept(folder) == {"a": [-2, 1]} and folder.show().returncode == 1
    assert folder.run("restore:a") == ["io"]
    assert folder.run("restore:a", options=before(2)) == ["1"]


def test_a_folder_of_the_first_format_gains_saves(folder):
    shutil.copytree(SAMPLE, folder.path)
    folder.run(*SAMPLE_SHAPE, "save:8:tidé", options=keep(2))
    assert kept(folder) == {"/": [0], "..": [1 << 40], "tidé": [8, 7]}
    assert folder.run(*SAMPLE_SHAPE, "restore:tidé", "restore:/", options=before(8)) == ["7", "0"]


def test_the_sample_of_the_second_format_opens_whole(folder):
    """Never make the sample anew: users have folders like it."""
    shutil.copytree(Path(__file__).parent / "sample-2", folder.path)
    assert kept(folder) == {"one": [5], "tide": [15, 20, 10]} and folder.show().returncode == 0
    assert folder.run("bytes=300", "restore:tide", "restore:one") == ["15", "5"]
    assert folder.run("bytes=300", "restore:tide", options=before(15)) == ["10"]


@pytest.mark.parametrize(
    "has_folder, options, words",
    [
        (True, keep(0), "--checkpoint-keep needs a whole number from 1"),
        (True, before(-1), "--restore-before needs a whole number from 0"),
        (True, before("1e3"), "not '1e3'"),
        (True, ["--grace", "-1"], "--grace needs"),
        (True, ["--checkpoint-every", "often"], "--checkpoint-every needs"),
        (False, keep(2), "--checkpoint-keep is for saves on disk, and needs --checkpoint-dir"),
        (False, before(2), "--restore-before is for saves on disk, and needs --checkpoint-dir"),
    ],
)
def test_a_wrong_option_is_refused_before_anything_starts(mpi, folder, has_folder, options, words):
    options = [*options, "--checkpoint-dir", folder.path] if has_folder else options
    result = mpi.run("disk/saver", "save:1:a", options=options, check=False)
    assert result.returncode == 2 and words in result.stderr, str(result)
    assert result.stdout == "" and not folder.path.exists()
