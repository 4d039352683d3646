"""The harness must notice and explain failures, keep tests apart, clean up, and really cut."""

import os
import re
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cases import TESTS
from harness.cores import WHOLE
from harness.launcher import Launcher
from harness.process import eventually, state
from harness.selection import touched_by

ECHO = """
import socket, sys
s = socket.socket(type=socket.SOCK_DGRAM)
s.bind((sys.argv[1], 7000))
print("listening", flush=True)
while True:
    print(s.recv(99).decode(), flush=True)
"""
SEND = """
import socket, sys
socket.socket(type=socket.SOCK_DGRAM).sendto(sys.argv[2].encode(), (sys.argv[1], 7000))
"""
CLAIM = """
import os, signal, sys
from harness.cores import own_cores
print("asks", flush=True)
with own_cores(int(sys.argv[1]), sys.argv[2] == "1", int(sys.argv[3])):
    print("has", *os.sched_getaffinity(0), flush=True)
    signal.pause()
"""
STALL = """
import os, signal
from harness.stalls import StallMeter
with StallMeter() as meter:
    os.kill(os.getpid(), signal.SIGSTOP)
print(meter.longest)
"""
HANGS = """
from harness.process import send_signal
from launch.support import SUBJECT, ready
def test_it(mpi):
    job = mpi.start(SUBJECT, "wait", "never")
    send_signal([ready(job, 2)[1]["pid"]], 9)
    job.wait_for("tidelock: .*rank 1")
    job.wait(timeout=0)
"""


def test_a_failed_check_fails_even_with_status_zero(mpi):
    with pytest.raises(AssertionError):
        mpi.spawn("echo", "CHECK failed").wait()


def test_a_failed_check_fails_in_a_process_that_nobody_waits_for(mpi):
    with pytest.raises(AssertionError), Launcher(mpi.build) as launcher:
        launcher.spawn("echo", "CHECK failed").wait_for("failed")


def test_kill_ends_orphans(mpi):
    process = mpi.spawn("sh", "-c", "sleep 60 &")
    process.wait()
    assert len(process.pids()) == 1
    process.kill()
    assert not process.pids()


def test_kill_spares_a_later_session_with_the_same_number(mpi):
    earlier, later = mpi.spawn("true"), mpi.spawn("sh", "-c", "sleep 60 &")
    for process in earlier, later:
        process.wait()
    earlier.pid = later.pid  # as if the numbers had wrapped around
    earlier.kill()
    assert len(later.pids()) == 1


def test_a_one_way_cut_loses_one_direction_until_healed(mpi, network):
    net = network(2)
    listeners = [
        mpi.spawn(*net.prefix(host), sys.executable, "-c", ECHO, net.addresses[host])
        for host in net.hosts
    ]
    for listener in listeners:
        listener.wait_for("listening")

    def send(source, word):
        mpi.spawn(
            *net.prefix(source), sys.executable, "-c", SEND, net.addresses[1 - source], word
        ).wait()

    net.cut([0], [1], one_way=True)
    send(0, "lost")
    send(1, "reverse")
    net.heal()
    send(0, "healed")
    listeners[0].wait_for("reverse")
    listeners[1].wait_for("healed")
    assert "lost" not in listeners[1].output


@pytest.fixture
def claim(mpi, tmp_path):
    def start(count, computing=False, shares=WHOLE):
        command = [sys.executable, "-c", CLAIM, count, int(computing), shares]
        return mpi.spawn(*command, cwd=TESTS, env={"TMPDIR": str(tmp_path)})

    return start


def cores_of(process):
    return set(map(int, process.wait_for(r"^has (.*)$")[1].split()))


def test_shares_fill_one_core_before_the_next_and_never_overfill_it(claim):
    first = claim(1, shares=WHOLE - 1)
    core = cores_of(first)
    assert cores_of(claim(1, shares=1)) == core
    others = os.sched_getaffinity(0) - core
    assert cores_of(claim(len(others))) == others
    late = claim(1, shares=1)
    late.wait_for("asks")
    time.sleep(0.3)
    assert "has" not in late.output
    first.kill()
    assert cores_of(late) == core


def test_tests_at_once_share_no_core_and_wait_their_turn(claim):
    def is_blocked_on_a_lock(pid):
        return re.search(rf"-> FLOCK .* {pid} ", Path("/proc/locks").read_text())

    mine = os.sched_getaffinity(0)
    one, others = claim(1), claim(len(mine) - 1)
    assert cores_of(one) ^ cores_of(others) == mine
    third = claim(1)
    third.wait_for("asks")
    one.kill()
    assert cores_of(third) == cores_of(one)
    third.kill()

    simulation = claim(1, computing=True)
    eventually(lambda: is_blocked_on_a_lock(simulation.pid))
    others.kill()
    assert len(cores_of(simulation)) == 1


def test_the_stall_meter_sees_a_stop(mpi):
    process = mpi.spawn(sys.executable, "-c", STALL, cwd=TESTS)
    eventually(lambda: state(process.pid) == "T")
    time.sleep(0.5)
    process.signal_all(signal.SIGCONT)
    assert float(process.wait().stdout) > 0.45


def test_a_process_that_is_being_reaped_stays_dead():
    seen = set()
    with ThreadPoolExecutor() as reaper:
        for _ in range(300):
            pid = os.posix_spawnp("true", ["true"], {})
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
            reaped = reaper.submit(os.waitpid, pid, 0)
            while not reaped.done():
                seen.add(state(pid))
    assert seen == {"Z"}


def test_a_change_touches_its_own_tests():
    assert touched_by(["src/engine/engine.cpp", "tests/README.md"]) == ()
    assert touched_by(["tests/files/test_files.py"]) == ("tests/files/test_files.py::",)
    assert "tests/contract/" in touched_by(["tests/preload/still_clock.cpp"])
    assert "tests/fortran/" not in touched_by(["tests/preload/still_clock.cpp"])
    assert touched_by(["tests/conftest.py", "tests/harness/check.h"]) == ("tests/",)


def run_suite(mpi, folder, source, *options):
    """Runs one file of tests under our conftest.py, on the cores that this test already has."""
    (folder / "test_inner.py").write_text(source)
    shutil.copy(TESTS / "conftest.py", folder)
    env = {"PYTHONPATH": str(TESTS), "PYTEST_ADDOPTS": "", "TMPDIR": str(folder)}
    command = [sys.executable, "-m", "pytest", f"--build={mpi.build}", *options]
    return mpi.spawn(*command, cwd=folder, env=env).wait(check=False)


def test_a_skip_can_be_forbidden(mpi, tmp_path):
    source = "import pytest\ndef test_it(): pytest.skip('no way')"
    assert run_suite(mpi, tmp_path, source).returncode == 0
    result = run_suite(mpi, tmp_path, source, "--no-skips")
    assert result.returncode == 1 and "may not be skipped" in result.stdout, result


def test_an_expected_failure_is_no_skip(mpi, tmp_path):
    marked = "import pytest\n@pytest.mark.xfail(strict=True)\ndef test_it(): "
    assert "1 xfailed" in run_suite(mpi, tmp_path, marked + "assert 0", "--no-skips").stdout
    result = run_suite(mpi, tmp_path, marked + "pytest.skip('no way')", "--no-skips")
    assert result.returncode == 1 and "may not be skipped" in result.stdout, result


def test_a_failure_explains_itself(mpi, tmp_path):
    report = run_suite(mpi, tmp_path, HANGS).stdout
    kept = Path(re.search(r"^Kept in (.*)$", report, re.MULTILINE)[1])
    texts = {path.suffix: path.read_text() for path in kept.iterdir()}
    shutil.rmtree(kept)
    assert '"rank_failed"' in texts[".events"] and '"rank_failed"' in report
    assert re.search(r"^Job \w+", texts[".status"]), texts[".status"]
    assert re.search(r"^#\d+ .* main$", texts[".stacks"], re.MULTILINE), texts[".stacks"]
    assert re.search(r"longest stall: \d+\.\d+ s", report)
    assert re.search(r"Run it again: make test .*T=test_inner.py::test_it$", report, re.MULTILINE)
