"""Standard input, output and error."""

import collections
import os
import pty
import re
import select
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from harness.process import eventually

PIECEMEAL = """
import os, sys, time
rank = os.environ["TIDELOCK_RANK"]
for line in range(5):
    for piece in range(4):
        os.write(1, rank.encode() * 30000)
        time.sleep(0.002)
    os.write(1, b"\\n")
"""


def test_long_lines_written_in_pieces_stay_whole(mpiexec):
    result = mpiexec("-n", 6, "--machines", 3, sys.executable, "-c", PIECEMEAL)
    assert collections.Counter(result.stdout.splitlines()) == {str(r) * 120000: 5 for r in range(6)}


def test_labels_and_last_lines_without_a_newline(mpiexec):
    result = mpiexec("-n", 2, "-l", "sh", "-c", "echo one; printf two; echo three > /dev/stderr")
    assert sorted(result.stdout.splitlines()) == ["[0] one", "[0] two", "[1] one", "[1] two"]
    assert sorted(result.stderr.splitlines()) == ["[0] three", "[1] three"]


def test_a_file_for_each_rank(mpiexec, tmp_path):
    patterns = ["-outfile-pattern", "logs/out.%r", "-errfile-pattern", "logs/err.%r"]
    script = 'echo "o$TIDELOCK_RANK"; echo "e$TIDELOCK_RANK" >&2'
    assert mpiexec("-n", 2, "--machines", 2, *patterns, "sh", "-c", script).output == ""
    files = {path.name: path.read_text() for path in (tmp_path / "logs").iterdir()}
    assert files == {"out.0": "o0\n", "out.1": "o1\n", "err.0": "e0\n", "err.1": "e1\n"}


def test_only_rank_0_gets_the_input(mpiexec):
    result = mpiexec("-n", 3, "--machines", 2, "-l", "wc", "-c", stdin="x" * 300000)
    assert sorted(result.stdout.splitlines()) == ["[0] 300000", "[1] 0", "[2] 0"]
    assert mpiexec("--stdin", "none", "wc", "-c", stdin="xyz").stdout == "0\n"


def test_bytes_pass_unchanged_to_a_slow_reader(mpi, tmp_path):
    data = os.urandom(20 << 20)
    (tmp_path / "in").write_bytes(data)
    reader = "dd bs=1 count=1 status=none; sleep 1; cat"  # it rests once the bytes have begun
    mpi.spawn("sh", "-c", f"{mpi.mpiexec} cat in | ({reader}) > out").wait()
    assert (tmp_path / "out").read_bytes() == data


@pytest.mark.parametrize("linger, status", [(0, 0), (1.5, 1)])
def test_a_ranks_daemon_is_killed_and_then_its_filter_finishes(mpi, linger, status):
    script = "exec > >(sleep 1; sort -n); sleep 600 & echo 2; echo 1"
    job = mpi.spawn(mpi.mpiexec, "--linger", linger, "bash", "-c", script)
    result = job.wait(timeout=20, check=False)
    assert result.stdout == "1\n2\n" and result.returncode == status and not job.pids()
    assert re.match(
        r"tidelock: \S+ killed what ranks on \S+ left running.*: sleep\n", result.stderr
    )
    assert ("--linger" in result.stderr) == (status != 0)


def test_no_linger_names_nothing_if_nothing_is_left(mpiexec):
    assert mpiexec("--linger", 0, "-n", 4, "--machines", 4, "true").stderr == ""


def test_an_agent_that_can_open_no_file_still_fails_the_job_for_a_leftover(mpi):
    agent = "$(ps -o ppid= -p $PPID)"
    script = f"sleep 600 & prlimit --nofile=3: --pid {agent}; echo done"
    job = mpi.spawn(mpi.mpiexec, "--linger", 1, "sh", "-c", script)
    result = job.wait(timeout=20, check=False)
    assert (result.returncode, result.stdout) == (1, "done\n")
    assert "could not be listed" in result.stderr
    eventually(lambda: not job.pids())


def test_a_filter_that_prints_for_ever_does_not_hold_the_job(mpi):
    reader = "while head -c 2000000 | grep -c y; do sleep .1; done > /dev/null"
    script = f"set -o pipefail; {mpi.mpiexec} --linger 1 bash -c 'exec > >(yes)' | {reader}"
    result = mpi.spawn("bash", "-c", script).wait(timeout=40, check=False)
    assert result.returncode == 1 and "left running" in result.stderr


def test_a_filter_outlasts_the_linger_if_its_reader_is_slow(mpi):
    reader = "while head -c 100000 | tee -a out | grep -c . > /dev/null; do sleep .05; done"
    rank = "bash -c 'exec > >(tac); seq 2300000'"
    result = mpi.spawn("sh", "-c", f"{mpi.mpiexec} --linger 3 {rank} | {reader}").wait()
    assert result.stderr == "" and Path("out").read_text().count("\n") == 2300000


@pytest.mark.whole_cores  # passing the output on counts towards the 2 s
def test_a_reader_that_pauses_costs_a_leftover_no_time(mpi):
    script = f"{mpi.mpiexec} --linger 2 sh -c 'seq 3000000 &' | (sleep 5; wc -l)"
    result = mpi.spawn("sh", "-c", script).wait()
    assert result.stdout == "3000000\n" and result.stderr == ""


BUSY = "for ((end = SECONDS + 3; SECONDS < end;)); do :; done"


@pytest.mark.parametrize(
    "script",
    [
        f"exec > >(cat > spool; exec < /dev/null; {BUSY}; cat spool > out); echo last",
        f"echo last > spool; ({BUSY}; cat spool > out) &",
        "mkfifo p; (exec 3< p; rm p; sleep 2; cat <&3 > out) & echo last > p",
        "exec > >(read x; sleep .5; exec < /dev/null; sleep 2; echo $x > out); echo last",
    ],
    ids=["closed_input", "no_pipe", "removed_pipe", "closed_input_and_idle"],
)
def test_a_leftover_may_finish_its_output(mpiexec, script):
    result = mpiexec("bash", "-c", script)
    assert Path("out").read_text() == "last\n" and result.stderr == ""


def test_a_crashing_machine_keeps_its_last_words(mpiexec):
    result = mpiexec("-n", 2, "--machines", 2, "sh", "-c", "echo last; kill -9 0", check=False)
    assert result.stdout == "last\nlast\n"
    assert result.returncode == 1 and "every machine crashed" in result.stderr


def test_a_reader_that_never_reads_cannot_stop_a_signal(mpi, tmp_path):
    os.mkfifo("pipe")
    reader = os.open("pipe", os.O_RDONLY | os.O_NONBLOCK)
    job = mpi.spawn("sh", "-c", f"exec {mpi.mpiexec} -n 2 --machines 2 yes > pipe")
    assert select.select([reader], [], [], 60)[0]
    os.kill(job.pid, signal.SIGTERM)
    assert job.wait(check=False).returncode == 143
    assert not job.pids()
    os.close(reader)


def test_the_job_ends_when_its_reader_does(mpi):
    job = mpi.spawn("sh", "-c", f"{mpi.mpiexec} -n 2 --machines 2 yes | head -1")
    assert job.wait().stdout == "y\n"
    assert not job.pids()


def test_output_that_cannot_be_written_fails_the_job(mpi):
    result = mpi.spawn("sh", "-c", f"{mpi.mpiexec} echo hello > /dev/full").wait(check=False)
    assert result.returncode == 1 and "No space left" in result.stderr


def test_a_terminal_shows_prompts_and_takes_input_and_ctrl_c(mpi):
    script = '[ "$TIDELOCK_RANK" = 0 ] && printf "name? " && read x && echo "hello $x"; sleep 60'
    command = ["setsid", "--ctty", mpi.mpiexec, "-n", "2", "--machines", "2", "sh", "-c", script]
    master, slave = pty.openpty()
    job = subprocess.Popen(command, stdin=slave, stdout=slave, stderr=slave)
    seen = bytearray()

    def shows(text):
        while select.select([master], [], [], 0)[0]:
            seen.extend(os.read(master, 4096))
        return text in seen

    try:
        eventually(lambda: shows(b"name? "))
        os.write(master, b"tide\n")
        eventually(lambda: shows(b"hello tide"))
        os.write(master, b"\x03")
        assert job.wait(60) == 130
    finally:
        job.terminate()
        os.close(master)
        os.close(slave)
