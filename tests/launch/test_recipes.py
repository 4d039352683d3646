"""The prepare and check scripts in examples/, on files such as a crash leaves behind."""

import math
import os
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from harness.known_issues import KNOWN_ISSUE, require
from harness.launcher import ROOT

NAMELIST = " &PARM03\n# endTime=5.,\n nIter0=0, nTimeSteps=100,\n pChkptFreq=1.D4,\n &\n"
ROMS_INPUT = """Ngrids = 1\nNTIMES == 40 ! steps\nNTIMES_ANA == 7\nDT == 300.0d0\nDSTART = 0.0d0
NRREC == 0\nNRST == 10\nLcycleRST == T\nLDEFOUT == T\nININAME == ini.nc\nRSTNAME == rst.nc\n"""


def run(script, *arguments, folder, previous=None):
    Path(folder).mkdir(exist_ok=True)
    variables = {"TIDELOCK_MEMBER": "0", "TIDELOCK_RANKS": "2"}
    if previous:
        variables["TIDELOCK_PREVIOUS"] = str(Path(previous).resolve())
    command = [sys.executable if script.endswith(".py") else "sh", ROOT / "examples" / script]
    settings = {"cwd": folder, "env": os.environ | variables, "capture_output": True, "text": True}
    return subprocess.run([*command, *arguments], **settings)


def test_the_plain_model_resumes_from_the_newest_step_whose_tiles_are_all_whole():
    Path("1").mkdir()
    for name in "1800.0", "1800.1", "2000.0", "2000.1", "2200.0", "2400.0", "2400.1":
        Path(f"1/restart.{name}").write_bytes(bytes(80000 if name == "2400.1" else 320000))
    for previous, folder in ("1", "2"), ("2", "3"):
        assert run("plain/prepare.sh", folder=folder, previous=previous).returncode == 0
        assert sorted(os.listdir(folder)) == ["model.nml", "restart.2000.0", "restart.2000.1"]
        assert "first_step = 2000," in Path(folder, "model.nml").read_text()


def write_pickup(folder, step, tiles=(1, 2), values=(1.0, 2.0), kind="pickup"):
    for tile in tiles:
        stem = f"{folder}/{kind}.{step:010}.00{tile}.001"
        Path(f"{stem}.data").write_bytes(struct.pack(f">{len(values)}d", *values))
        Path(f"{stem}.meta").write_text(
            f" dimList = [\n 2, {tile}, {tile},\n 2, 1, 2\n ];\n"
            " dataprec = [ 'float64' ];\n nrecords = [ 1 ];\n"
        )


@pytest.fixture
def prepare_mitgcm(tmp_path):
    Path("input").mkdir()
    Path("input/data").write_text(NAMELIST)
    return lambda **where: run("recipes/mitgcm.py", "prepare", tmp_path / "input", **where)


def test_mitgcm_resumes_from_the_newest_whole_and_finite_pickup(prepare_mitgcm):
    assert "from step 0" in prepare_mitgcm(folder="1").stdout
    for step in 10, 20, 30, 40:
        write_pickup("1", step)
    write_pickup("1", 30, tiles=[1], kind="pickup_seaice")
    write_pickup("1", 40, tiles=[2], values=[1.0])
    write_pickup("1", 50, values=[1.0, math.nan])
    write_pickup("1", 60, tiles=[1])
    for previous, folder in ("1", "2"), ("2", "3"):
        assert prepare_mitgcm(folder=folder, previous=previous).returncode == 0
        assert "nIter0=20, nTimeSteps=80," in Path(folder, "data").read_text()
        assert len(list(Path(folder).glob("pickup*"))) == 4


@pytest.mark.parametrize("value, status, start", [(1.0, 0, 50), (math.nan, 1, 0)])
def test_mitgcms_normal_end_counts_only_with_a_finite_state(prepare_mitgcm, value, status, start):
    prepare_mitgcm(folder="1")
    write_pickup("1", 50)
    write_pickup("1", 100, values=[1.0, value])
    Path("1/STDOUT.0000").write_text("%CHECKPOINT  100 0000000100\nExecution ended Normally\n")
    assert run("recipes/mitgcm.py", "check", folder="1").returncode == status
    assert f"from step {start}\n" in prepare_mitgcm(folder="2", previous="1").stdout


@KNOWN_ISSUE
def test_mitgcm_resumes_after_an_early_end_that_was_no_blow_up(prepare_mitgcm):
    prepare_mitgcm(folder="1")
    write_pickup("1", 50)
    Path("1/STDOUT.0000").write_text("%CHECKPOINT  50 0000000050\n")
    assert run("recipes/mitgcm.py", "check", folder="1").returncode == 1
    said = prepare_mitgcm(folder="2", previous="1").stdout
    require("from step 50\n" in said, said)


@pytest.mark.parametrize("kind, status", [(0, 0), (4, 1)])
def test_mitgcm_must_name_its_pickups_by_their_steps(prepare_mitgcm, kind, status):
    Path("input/data").write_text(f" &PARM01\n rwSuffixType={kind},\n &\n{NAMELIST}")
    result = prepare_mitgcm(folder="1")
    assert (result.returncode, "rwSuffixType" in result.stderr) == (status, status == 1)


def test_roms_resumes_from_an_even_step_before_the_last(tmp_path, monkeypatch):
    Path("ncdump").write_text('#!/bin/sh\ncat "$3"\n')  # the files here are their own dumps
    Path("ncdump").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    Path("member.in").write_text(ROMS_INPUT)

    def attempt(number, times, log=""):
        """Returns the input script that the attempt got, and the status of its check."""
        where = {"folder": str(number), "previous": number > 1 and str(number - 1)}
        run("recipes/roms.py", "prepare", tmp_path / "member.in", **where).check_returncode()
        Path(f"{number}/restart.nc").write_text(f"data:\n\n ocean_time = {times} ;\n}}\n")
        Path(f"{number}/stdout").write_text(log)
        status = run("recipes/roms.py", "check", **where).returncode
        return set(Path(f"{number}/roms.in").read_text().splitlines()), status

    resumed = {"NRREC == 2", "NTIMES == 20 ! steps", "NTIMES_ANA == 7", "ININAME == start.nc"}
    for number, times, log, wanted, status in [
        (1, "3000, 6000, 9000", "", {"NRREC == 0", "LcycleRST == F"}, 1),
        (2, "9000", "ROMS: DONE", resumed, 1),
        (3, "9000, 12000", "ROMS: DONE", resumed, 0),
        (4, "12000", "Blowing-up\nROMS: DONE", {"NRREC == 1", "NTIMES == 10 ! steps"}, 1),
        (5, "1500, 3000, 4500, 6000, 0, 0", "", {"NRREC == 0"}, 1),  # cut short after step 20
        (6, "", "", {"NRREC == 2", "NTIMES == 30 ! steps"}, 1),
    ]:
        lines, checked = attempt(number, times, log)
        assert wanted <= lines and checked == status, number
