"""A job fails if a process that a rank has left running fails, or is cut short."""

import os
import signal
import time
from pathlib import Path

import pytest

from harness.process import eventually
from launch.support import only_message

AFTER_SCRIPT = "while [ -e /proc/$$ ]; do sleep .02; done"
AFTER_ENGINE = "while [ -e /proc/$PPID ]; do sleep .02; done"


@pytest.mark.parametrize("wait", [AFTER_SCRIPT, AFTER_ENGINE], ids=["soon", "late"])
@pytest.mark.parametrize(
    "end, words", [("exit 3", "exited with status 3: sh"), ("sh -c 'kill -ILL $$'", "signal 4")]
)
def test_a_step_that_fails_fails_the_job(mpiexec, wait, end, words):
    result = mpiexec("sh", "-c", f"({wait}; {end}) 2> /dev/null &", check=False)
    assert result.returncode == 1 and words in only_message(result)


def test_so_does_one_that_fails_while_another_rank_runs(mpiexec):
    first = f"({AFTER_SCRIPT}; exit 3) & echo $! > step"
    second = "until [ -s step ] && [ ! -e /proc/$(cat step) ]; do sleep .02; done"
    result = mpiexec("sh", "-c", first, ":", "sh", "-c", second, check=False)
    assert result.returncode == 1 and "exited with status 3" in only_message(result)


@pytest.mark.parametrize("name", ["SIGKILL", "SIGTERM"])
def test_so_does_one_that_is_killed_from_outside(mpi, name):
    job = mpi.spawn(mpi.mpiexec, "sh", "-c", "sleep 600 & echo $! $PPID pids")
    step, engine = job.wait_for(r"(\d+) (\d+) pids").groups()
    eventually(lambda: not Path(f"/proc/{engine}").exists())
    time.sleep(2)  # so the script cannot have sent the signal
    os.kill(int(step), signal.Signals[name])
    result = job.wait(check=False)
    assert result.returncode == 1 and only_message(result).endswith("sleep")


@pytest.mark.parametrize(
    "script",
    [
        "sleep 600 & kill $!",
        "sleep 600 & kill -9 $!",
        "sleep 600 & trap '' TERM; kill 0",
        "(trap 'sleep 1; exit 143' TERM; : > up; while :; do sleep .02; done) & "
        "until [ -e up ]; do sleep .02; done; kill $!",
        "(exit 3) & wait",
        "exec > >(exec grep WARNING); echo all is well",
    ],
    ids=["term", "kill", "group", "tidy", "awaited", "grep"],
)
def test_a_sound_script_passes(mpiexec, script):
    assert mpiexec("bash", "-c", script).returncode == 0


def test_with_no_linger_a_step_does_not_matter(mpiexec):
    script = "(sh -c 'echo $$ > step; exit 3' &); "
    script += "until [ -s step ] && [ ! -e /proc/$(cat step) ]; do sleep .02; done"
    assert mpiexec("sh", "-c", script, check=False).returncode == 1
    os.remove("step")
    assert mpiexec("--linger", 0, "sh", "-c", script).stderr == ""
