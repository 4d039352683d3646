"""What an attempt gets, how it is stopped, and that it touches no other."""

import json
import os
import re
import signal
import time
from pathlib import Path

import pytest

from harness.process import eventually
from members.machines import engine_of, signal_machine

# On SIGTERM each rank takes a while to save, and exits with 0. Only first attempts wait for that.
SAVER = """
trap 'sleep 0.3; echo saved; exit 0' TERM
echo $$ > pid.0; echo running
while [ $TIDELOCK_ATTEMPT = 1 ]; do sleep 0.05; done
"""


def shell(text):
    return ["sh", "-c", text]


def causes(ensemble):
    members = json.loads(ensemble.tool("report", "--json", ensemble.state))["members"]
    return {each["name"]: [one["cause"] for one in each["attempts"]] for each in members}


def named(ensemble, *names):
    (ensemble.home / "names").write_text("\n".join(names))
    return "--members-from names"


def read(ensemble, path):
    path = ensemble.state / path
    return path.read_text() if path.exists() else ""


def await_savers(ensemble, attempt, ranks):
    eventually(lambda: read(ensemble, f"{attempt}/stdout").count("running") == ranks)


def is_gone(pid):
    return not Path(f"/proc/{int(pid)}").exists()


def test_an_abort_a_crash_or_a_hang_touches_no_other_attempt(ensemble):
    expected = dict.fromkeys(["abort", "exit", "segv", "spawn"], ["program"])
    expected |= dict.fromkeys(
        ["hang-receive", "hang-fence", "hang-lock", "hang-finalize"], ["stalled"]
    )
    expected["kill"] = ["killed"]
    ensemble.hold.touch()
    run = ensemble.start(
        f"{named(ensemble, 'good', *expected)} -n 3 --machines 8 --slots 2",
        *"--stall-after 2 --max-restarts 0".split(),
        command=[ensemble.mpi.program("members/faulty")],
    )
    eventually(lambda: (ensemble.state / "kill/1").exists())
    eventually(lambda: all(causes(ensemble)[name][:1] == its for name, its in expected.items()))
    assert "member good, attempt 1: 3 ranks (0-2) on " in ensemble.tool("status")
    eventually(lambda: json.loads(ensemble.tool("status", "--json"))["ranks"] == 3)
    ensemble.hold.unlink()
    ensemble.end(run, 1)
    assert ensemble.done() == {"good": 1} and read(ensemble, "good/1/stdout") == "3\n"
    assert causes(ensemble) == {"good": [None]} | {name: 2 * its for name, its in expected.items()}


def test_the_check_sees_whole_lines_from_every_machine_and_filter(ensemble):
    (ensemble.home / "my scripts").mkdir()
    script = ensemble.home / "my scripts/prepare"
    script.write_text('#!/bin/sh\n[ -z "$(ls -A)" ] && echo fed > input && echo old > stdout\n')
    script.chmod(0o755)
    ensemble.run(
        "--members 2 -n 3 --machines 3 --slots 1 --stdin input",
        *("--prepare", "'./my scripts/prepare' && echo preparing"),
        *("--check", "wc -l < stdout; cat stderr"),
        command=shell("cat; seq 50000; (sleep 0.3; echo late) &"),
    )
    lines = [str(number + 1) for number in range(50000)] + ["late"]
    assert sorted(read(ensemble, "1/done/stdout").split()) == sorted(3 * lines + ["fed"])
    assert read(ensemble, "1/done/stderr") == "preparing\n150004\npreparing\n"


def test_nothing_that_an_attempt_started_outlives_it(ensemble):
    leave = "sh -c 'sleep 600 & echo $! >> ../../.left; wait' > /dev/null 2>&1 & sleep 0.1"
    ensemble.hold.touch()
    run = ensemble.start(
        f"{named(ensemble, 'killed', 'lingers', 'last')} -n 1 --machines 1 --slots 1",
        *("--linger", "0.2", "--max-restarts", "0"),
        *("--prepare", f"[ $TIDELOCK_MEMBER = last ] || {{ {leave}; }}"),
        command=shell(
            f"[ $TIDELOCK_MEMBER = last ] && exec {ensemble.model}\n{leave}\n"
            "[ $TIDELOCK_MEMBER = lingers ] || kill -9 $$"
        ),
    )
    ensemble.await_running("last/1")
    left = read(ensemble, ".left").split()
    assert left
    eventually(lambda: all(map(is_gone, left)))
    ensemble.hold.unlink()
    assert "output may be lost" in ensemble.end(run, 1).stderr
    assert ensemble.done() == {"last": 1}


def test_a_missing_input_is_named_and_ends_the_other_ranks(ensemble):
    result = ensemble.run("--members 1 -n 2 --machines 2 --slots 1 --stdin absent", status=1)
    assert "0/1/absent: No such file" in result.stderr
    assert causes(ensemble) == {"0": ["program"]}


@pytest.mark.parametrize("check, done", [([], 2), (["--check", "grep saved stdout"], 1)])
def test_an_attempt_that_is_out_of_time_saves_and_is_done_only_if_checked(ensemble, check, done):
    options = "--members 1 -n 2 --machines 2 --slots 1 --attempt-timeout 1.5"
    ensemble.run(options, *check, command=shell(SAVER))
    assert read(ensemble, "0/1/stdout").count("saved") == 2
    assert ensemble.done() == {"0": done}


@pytest.mark.parametrize("option", ["--prepare", "--check"])
def test_a_command_that_hangs_is_out_of_time_too(ensemble, option):
    options = "--members 1 -n 2 --machines 2 --slots 1 --attempt-timeout 1 --max-restarts 0"
    ensemble.run(options, option, "sleep 600", command=["true"], status=1)
    assert causes(ensemble) == {"0": ["stalled"]}


def test_an_attempt_moves_from_a_drained_machine_to_an_added_one(ensemble):
    options = "--members 1 -n 2 --machines 2 --slots 1 --max-restarts 0"
    run = ensemble.start(options, command=shell(SAVER))
    await_savers(ensemble, "0/1", 2)
    ensemble.tool("add")
    ensemble.tool("drain", "0")
    ensemble.end(run, 0)
    assert read(ensemble, "0/1/stdout").count("saved") == 2
    assert causes(ensemble)["0"][0] == "drained" and ensemble.done() == {"0": 2}


def test_a_rank_that_exits_at_once_on_its_hosts_sigterm_has_not_finished(ensemble):
    options = "--members 1 -n 1 --machines 3 --slots 1 --max-restarts 0"
    run = ensemble.start(options, command=shell(SAVER.replace("sleep 0.3; ", "")))
    signal_machine(engine_of(*ensemble.await_running("0/1")), signal.SIGTERM)
    ensemble.end(run, 0)
    assert causes(ensemble)["0"][0] == "stopped" and ensemble.done() == {"0": 2}


def test_every_rank_has_time_to_save_when_the_run_gets_sigterm(ensemble):
    run = ensemble.start("--members 2 -n 2 --machines 2 --slots 1", command=shell(SAVER))
    await_savers(ensemble, "0/1", 2)
    os.kill(run.pid, signal.SIGTERM)
    ensemble.end(run, 75)
    assert read(ensemble, "0/1/stdout").count("saved") == 2
    assert causes(ensemble) == {"0": ["stopped"], "1": []}


def test_only_the_members_on_a_crashed_machine_start_again_and_within_a_second(ensemble):
    ensemble.hold.touch()
    run = ensemble.start("--members 2 -n 4 --machines 5 --slots 2")
    first, _ = ensemble.await_running("0/1", "1/1")
    lost_at = time.time()
    signal_machine(engine_of(first), signal.SIGKILL)
    ensemble.await_running("0/2")
    delay = (ensemble.state / "0/2/pid.0").stat().st_mtime - lost_at
    print(f"new ranks after {delay:.3f} s")
    ensemble.hold.unlink()
    ensemble.end(run, 0)
    assert ensemble.done() == {"0": 2, "1": 1} and delay < 1


def test_a_machine_that_wakes_expelled_kills_its_attempt(ensemble):
    ensemble.hold.touch()
    run = ensemble.start("--members 1 -n 1 --machines 3 --slots 1 --expel-after 5")
    (old,) = ensemble.await_running("0/1")
    signal_machine(engine_of(old), signal.SIGSTOP)
    ensemble.await_running("0/2")
    woken_at = time.monotonic()
    signal_machine(engine_of(old), signal.SIGCONT)
    eventually(lambda: is_gone(old))
    assert time.monotonic() - woken_at < 2
    ensemble.hold.unlink()
    ensemble.end(run, 0)
    assert ensemble.done() == {"0": 2}


def test_an_engine_keeps_no_thread_descriptor_or_mapping_of_a_finished_attempt(ensemble):
    count = int(os.environ.get("TIDELOCK_TEST_MEMBERS", 60))
    names = [*map(str, range(20)), "good-1", *map(str, range(20, count)), "good-2"]
    run = ensemble.start(
        f"{named(ensemble, *names)} -n 4 --machines 2 --slots 2",
        *("--prepare", "case $TIDELOCK_MEMBER in good*) touch $HOLD; echo $PPID > engine; esac"),
        command=[ensemble.mpi.program("members/faulty")],
    )
    used = []
    for member in ("good-1", "good-2"):
        eventually(lambda name=member: read(ensemble, f"{name}/1/engine"), timeout=60 + count)
        engine = Path("/proc", read(ensemble, f"{member}/1/engine").strip())
        ensemble.tool("status")  # which takes long enough for the engine to settle
        maps = (engine / "maps").read_text().count("memfd")
        used.append([len(os.listdir(engine / "task")), len(os.listdir(engine / "fd")), maps])
        print(used[-1], re.findall(r"Rss.*", (engine / "status").read_text()))
        ensemble.hold.unlink()
    ensemble.end(run, 0)
    assert all(late <= early + 10 for early, late in zip(*used)), used
