"""Mirrored windows in a checkpoint folder."""

import json
import shutil

import pytest

from contract.matrix import each
from harness.cases import TESTS


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "folder"


@pytest.fixture
def job(case, folder):
    def run(rule, number, **settings):
        return case(
            rule, options=["--checkpoint-dir", folder], folder=folder, job=number, **settings
        )

    return run


def listing(mpi, folder):
    command = mpi.spawn(mpi.build / "bin/tidelock", "checkpoints", "--json", folder)
    return json.loads(command.wait(60, check=False).stdout)


def test_each_job_adds_to_what_the_last_one_left(job, folder):
    for number, machines in enumerate([4, 1, 2], 1):
        job("each_job_adds_to_what_the_last_one_left", number, machines=machines)
        assert len(list(folder.glob("window-*"))) == 1


@each(
    "rule, machines",
    [
        ("an_image_has_the_saved_writes_and_no_others", 4),
        ("an_image_has_the_reports", 2),
        ("an_image_is_written_without_a_sync", 4),
        ("a_sync_outlives_the_host", 4),
    ],
)
def test_a_job_that_is_killed_leaves_an_image(job, rule, machines):
    job(rule, 1, machines=machines, check=False)
    job(rule, 2)


def test_a_drop_frees_the_name_in_the_folder_too(job):
    job("a_drop_frees_the_name", 1)
    job("a_drop_frees_the_name", 2)


@each("rule", ["a_drop_frees_the_name", "windows_and_checkpoints_share_their_names"])
def test_names(case, rule):
    case(rule)


def test_a_damaged_image_is_never_taken_for_zeros(mpi, job, folder):
    job("each_job_adds_to_what_the_last_one_left", 1)
    (image,) = folder.glob("window-*")
    damaged = image.read_bytes()[:-1]
    image.write_bytes(damaged)
    result = job("a_damaged_image_is_never_taken_for_zeros", 2)
    assert f"{image} is damaged" in result.stderr
    assert image.read_bytes() == damaged
    assert listing(mpi, folder)["damage"] == [f"{image} is damaged"]


def test_the_sample_of_version_1_opens(mpi, job, folder):
    shutil.copytree(TESTS / "mirrors/sample-1", folder)
    job("an_image_has_the_reports", 2)
    (image,) = folder.glob("window-*")
    assert image.name.startswith("window-2-")
    (window,) = listing(mpi, folder)["windows"]
    expected = {"name": "shared", "is_queue": False, "bytes": 4096, "reports": 2, "whole": True}
    assert window.items() >= expected.items()


@each("drops", [0, 1])
def test_a_window_that_is_lost_fails_the_job_unless_it_is_dropped(job, drops):
    result = job(
        "a_window_is_lost_before_its_image", 1, ranks=8, machines=8, drops=drops, check=False
    )
    assert result.returncode == 1 - drops, result
    assert ("could not be written" in result.stderr) == (drops == 0)


def test_a_drop_is_finished_without_its_caller(preload, job, tmp_path, monkeypatch):
    gate = tmp_path / "stuck"
    preload("stuck_sync")
    monkeypatch.setenv("STUCK_WHILE", str(gate))
    job("a_drop_is_finished_without_its_caller", 1, ranks=5, machines=5, gate=gate)
