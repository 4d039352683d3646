"""How jobs start and end: statuses, signals, wrappers, lost launchers, and what is left behind."""

import os
import re
import signal
import sys
import time
from pathlib import Path

import pytest

from harness.process import eventually, state
from launch.support import (
    SUBJECT,
    agent_of,
    hosts_by_rank,
    only_message,
    ready,
    reports,
    stop,
    stop_machine,
)


def test_a_program_that_never_calls_mpi_init_just_runs(mpiexec):
    assert mpiexec("-n", 4, "--machines", 2, "echo", "hi").output == "hi\n" * 4
    assert mpiexec("-n", 2, "sh", "-c", "exit 7", check=False).returncode == 7


def test_a_program_without_a_launcher_is_one_rank(mpi):
    job = mpi.spawn(mpi.program(SUBJECT))
    assert reports(job.wait().stdout, "done")[0]["size"] == 1
    eventually(lambda: not job.pids())
    assert mpi.spawn(mpi.program(SUBJECT), "abort", 0, 9).wait(check=False).returncode == 9


@pytest.mark.parametrize("how", ["abort", "exit"])
def test_a_ranks_status_becomes_the_jobs(mpi, run_dir, how):
    job = mpi.start(SUBJECT, how, 3, 42, ranks=6, machines=3)
    assert job.wait(check=False).returncode == 42
    assert not job.pids() and not list(run_dir.iterdir())


def test_a_death_under_the_default_handler_ends_the_job_and_is_named(mpi):
    job = mpi.start(SUBJECT, "die", 3, int(signal.SIGKILL), ranks=6, machines=3)
    result = job.wait(check=False)
    assert result.returncode != 0 and not job.pids()
    assert re.search(r"lost rank 3 on \S+-m1: was killed by signal 9", result.stderr), result


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_ends_everything_even_what_is_stopped(mpi, go, run_dir, number):
    job = mpi.start(SUBJECT, "wait", go, ranks=6, machines=3)
    ranks = ready(job, 6)
    stop_machine(ranks[0])
    stop(ranks[3]["pid"])
    os.kill(job.pid, number)
    assert job.wait(check=False).returncode == 128 + number
    assert not job.pids() and not list(run_dir.iterdir())


@pytest.mark.parametrize("stopped", ["rank", "machine", "all", "by_ctrl_z"])
def test_stopped_ranks_are_resumed_to_save(mpi, stopped):
    script = 'trap "echo saved; exit 0" TERM; echo set $$ $PPID; while :; do sleep .1; done'
    job = mpi.spawn(mpi.mpiexec, "-n", 2, "--machines", 2, "sh", "-c", script)
    eventually(lambda: job.output.count("set") == 2)
    ranks, engines = zip(*(map(int, line.split()[1:]) for line in job.output.splitlines()))
    agents = [int(Path(f"/proc/{engine}/stat").read_text().split()[3]) for engine in engines]
    if stopped == "by_ctrl_z":  # mpiexec stays stopped, so only its agents can act
        os.kill(job.pid, signal.SIGTSTP)
        eventually(lambda: {state(pid) for pid in (job.pid, *engines)} == {"T"})
        for agent in agents:
            os.kill(agent, signal.SIGTERM)
        eventually(lambda: {state(pid) for pid in ranks} == {"Z"})
    if stopped in ("machine", "all"):
        for pid in agents if stopped == "all" else []:
            stop(pid)
        os.killpg(engines[0], signal.SIGSTOP)
        eventually(lambda: state(engines[0]) == "T")
    if stopped == "rank":
        os.kill(ranks[0], signal.SIGSTOP)
    os.kill(job.pid, signal.SIGTERM)
    os.kill(job.pid, signal.SIGCONT)
    result = job.wait(timeout=20, check=False)
    assert result.stdout.count("saved") == 2 and not job.pids()
    assert result.returncode == 143 or stopped == "by_ctrl_z"  # where the job may be over first


@pytest.mark.parametrize("ctrl_z", [False, True])
def test_an_expelled_machine_is_not_resumed_to_save(mpi, go, ctrl_z):
    job = mpi.start(SUBJECT, "warned", go, ranks=3, machines=3, options=["--expel-after", 5])
    victim = ready(job, 3)[1]
    stop_machine(victim)
    job.wait_for("was expelled")
    os.killpg(victim["group"], signal.SIGTERM)
    if ctrl_z:
        os.kill(job.pid, signal.SIGTSTP)
        eventually(lambda: state(job.pid) == "T")
    else:
        os.kill(agent_of(victim), signal.SIGTERM)
        eventually(lambda: not Path(f"/proc/{victim['group']}").exists())
    os.kill(job.pid, signal.SIGTERM)
    os.kill(job.pid, signal.SIGCONT)
    assert reports(job.wait(check=False).stdout, "saved").keys() == {0, 2}


@pytest.mark.unsanitized
def test_a_large_stack_limit_is_only_for_the_ranks(mpi):
    limits = ["prlimit", f"--stack={8 << 30}", f"--as={12 << 30}"]
    assert len(reports(mpi.run(SUBJECT, ranks=4, machines=2, prefix=limits).stdout, "done")) == 4
    assert mpi.spawn(*limits, mpi.mpiexec, "sh", "-c", "ulimit -s").wait().stdout == f"{8 << 20}\n"


@pytest.mark.parametrize("again", [False, True])
def test_ranks_may_tidy_up_but_not_linger_and_their_daemons_end_too(mpi, again):
    detach = "setsid sh -c 'echo daemon $$; exec sleep 600'"
    script = f'trap "echo tidy" TERM; ({detach} &); while :; do sleep .1; done'
    job = mpi.spawn(mpi.mpiexec, "sh", "-c", script)
    daemon = int(job.wait_for(r"daemon (\d+)")[1])
    os.kill(job.pid, signal.SIGTERM)
    job.wait_for("tidy")
    time.sleep(1.5)  # a signal within a second of the first counts as the same
    assert job.running()
    if again:
        os.kill(job.pid, signal.SIGTERM)
    assert job.wait(timeout=10 if again else 35, check=False).returncode == 143
    assert not job.pids() and state(daemon) == "Z"


def test_a_time_limit_ends_the_job(mpiexec):
    for options, env in (["--timeout", 0.2], {}), ([], {"MPIEXEC_TIMEOUT": "0.2"}):
        result = mpiexec(*options, "sleep", 600, env=env, check=False)
        assert "time limit" in only_message(result) and result.returncode == 124


SAVER = "trap 'sleep 5; echo saved; exit' TERM; while :; do sleep .1; done"


def test_ranks_have_time_to_save_at_the_time_limit(mpiexec):
    result = mpiexec("--timeout", 3, "-n", 2, "--machines", 2, "sh", "-c", SAVER, check=False)
    assert (result.returncode, result.stdout) == (124, "saved\n" * 2)


def test_a_first_sigterm_does_not_cut_that_time(mpi):
    script = SAVER.replace("sleep 5", "sleep 2; echo saving; sleep 5")
    job = mpi.spawn(mpi.mpiexec, "--timeout", 3, "sh", "-c", script)
    job.wait_for("saving")
    os.kill(job.pid, signal.SIGTERM)
    result = job.wait(check=False)
    assert (result.returncode, result.stdout) == (124, "saving\nsaved\n")


def test_user_signals_reach_the_ranks(mpi):
    script = 'trap "echo got; exit" USR1; echo "set $TIDELOCK_RANK"; while :; do sleep .1; done'
    job = mpi.spawn(mpi.mpiexec, "-n", 2, "--machines", 2, "sh", "-c", script)
    eventually(lambda: job.output.count("set") == 2)
    os.kill(job.pid, signal.SIGUSR1)
    assert job.wait().stdout.count("got") == 2


def test_ctrl_z_suspends_the_whole_job(mpi, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=4, machines=2)
    pids = [job.pid] + [report["pid"] for report in ready(job, 4).values()]
    os.kill(job.pid, signal.SIGTSTP)
    eventually(lambda: {state(pid) for pid in pids} == {"T"})
    go.touch()
    os.kill(job.pid, signal.SIGCONT)
    result = job.wait()
    assert len(reports(result.stdout, "done")) == 4 and result.stderr == ""


def test_a_frozen_machine_is_left_alone_until_the_job_ends(mpi, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=6, machines=3, options=["--expel-after", 5])
    frozen = ready(job, 6)[0]
    stop_machine(frozen)
    job.wait_for("was expelled")
    assert state(frozen["pid"]) == "T"
    go.touch()
    result = job.wait()
    assert [result.stderr.count(text) for text in ("is unreachable", "was expelled, ")] == [1, 1]
    assert f"lost 2 ranks (0-1) on {frozen['host']}: machine was expelled" in result.stderr
    assert not job.pids()


def test_the_launcher_exits_when_no_majority_is_left(mpi, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=2, machines=2, options=["--expel-after", 5])
    stop_machine(ready(job, 2)[1])
    go.touch()
    assert "no majority" in job.wait(check=False).stderr
    assert not job.pids()


WRAPPER = ["sh", "-c", '"$@"; status=$?; sleep "$LINGER"; echo after; exit $status', "wrapper"]


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_holder_under_a_wrapper_script_loses_its_lock(mpi, go, number):
    command = [*WRAPPER, mpi.program(SUBJECT), "contend", go]
    job = mpi.spawn(mpi.mpiexec, "-n", 4, "--machines", 2, *command, env={"LINGER": "1"})
    holder = ready(job, 3)[1]["pid"]
    os.kill(holder, number)
    job.wait_for("served rank 2")
    if number == signal.SIGSTOP:
        os.kill(holder, signal.SIGCONT)
    go.touch()
    result = job.wait()
    assert ("refused rank 1" if number == signal.SIGSTOP else "lost rank 1") in result.output
    assert result.stdout.count("after") >= 3


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGHUP])
def test_a_job_outlives_its_launcher(mpi, go, run_dir, number):
    job = mpi.start(SUBJECT, "wait", go, ranks=4, machines=2)
    ready(job, 4)
    os.kill(job.pid, number)
    job.wait(check=False)
    go.touch()
    eventually(lambda: not job.pids())
    assert len(reports(job.output, "done")) == 4
    assert not list(run_dir.iterdir())


def test_a_stopped_launcher_neither_blocks_nor_repeats_output(mpi, go):
    script = 'echo set; until [ -e go ]; do sleep .1; done; seq 500000; touch "end$TIDELOCK_RANK"'
    job = mpi.spawn(mpi.mpiexec, "-n", 2, "--machines", 2, "sh", "-c", script)
    eventually(lambda: job.output.count("set") == 2)
    stop(job.pid)
    go.touch()
    eventually(lambda: Path("end0").exists() and Path("end1").exists())
    os.kill(job.pid, signal.SIGCONT)
    numbers = sorted(int(line) for line in job.wait().stdout.splitlines() if line != "set")
    assert numbers == sorted([*range(1, 500001)] * 2)


def test_a_job_without_its_launcher_can_be_found_and_stopped(mpi, tool, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=3, machines=3, options=["--expel-after", 5])
    frozen = ready(job, 3)[0]
    os.kill(job.pid, signal.SIGKILL)
    stop_machine(frozen)
    (listed,) = tool.json("jobs")
    assert listed["ranks"] == 3 and listed["program"].endswith("subject")
    assert f"no answer from {frozen['host']}" in tool("stop", "--job", listed["job"]).stdout
    eventually(lambda: not job.pids())
    assert tool.json("jobs") == []


def test_a_job_on_one_machine_ends_with_its_launcher(mpi, go):
    job = mpi.start(SUBJECT, "wait", go)
    ready(job, 2)
    os.kill(job.pid, signal.SIGKILL)
    eventually(lambda: not job.pids())


def start_share(mpi, hosts, host, key_file, *arguments, options=()):
    if not Path("hosts").exists():
        Path("hosts").write_text("\n".join(hosts))
    options = ["--hostfile", "hosts", "--self", host, "--key-file", key_file, *options]
    return mpi.start(SUBJECT, *arguments, ranks=2 * len(hosts), options=options)


def test_shares_on_one_address_differ_by_port(mpi, key_file, loopback):
    hosts = [f"{loopback[0]} port={port}" for port in (7001, 7002)]
    names = [f"{loopback[0]}:{port}" for port in (7001, 7002)]
    shares = [start_share(mpi, hosts, name, key_file) for name in names]
    assert [hosts_by_rank(share.wait().stdout) for share in shares] == [
        [name] * 2 for name in names
    ]


def test_a_frozen_share_ends_with_the_job_and_events_are_told_once(mpi, key_file, loopback, go):
    hosts, options = loopback[:3], ["--expel-after", 5]
    shares = [start_share(mpi, hosts, h, key_file, "wait", go, options=options) for h in hosts]
    for share in shares:
        ready(share, 2)
    stop_machine(ready(shares[0], 2)[0])
    go.touch()
    assert "".join(share.wait().stderr for share in shares[1:]).count("was expelled, ") == 1
    assert shares[0].wait(check=False).returncode == 1
    assert not shares[0].pids()


def test_a_share_with_the_wrong_key_or_none_gets_one_message(mpi, key_file, loopback, tmp_path):
    (tmp_path / "other").touch(mode=0o600)
    (tmp_path / "other").write_text("another secret")
    options = ["--start-timeout", 3]
    right = start_share(mpi, loopback[:2], loopback[0], key_file, options=options)
    wrong = start_share(mpi, loopback[:2], loopback[1], "other", options=options)
    alone = start_share(
        mpi, loopback[:2], loopback[0], key_file, options=[*options, "--port", 7003]
    )
    for share in right, wrong:
        assert "key" in only_message(share.wait(check=False))
    assert loopback[1] in only_message(alone.wait(check=False))


@pytest.mark.parametrize(
    "options, env, differing",
    [
        (["-x", "STEPS=2"], {}, "variables"),
        (["-wdir", "/"], {}, "working directories, programs, arguments or variables"),
        ([], {"PBS_JOBID": "2"}, "job ids"),
    ],
)
def test_shares_of_different_launches_do_not_join(mpi, key_file, loopback, options, env, differing):
    def start(host, *options, env):
        share = ["--host", ",".join(loopback[:2]), "--self", host, "--key-file", key_file]
        return mpi.spawn(mpi.mpiexec, *share, *options, "true", env=env)

    for share in start(loopback[0], env={"PBS_JOBID": "1"}), start(loopback[1], *options, env=env):
        assert f"{differing} differ" in only_message(share.wait(check=False))


def test_sigterm_to_every_share_lets_its_ranks_save(mpi, key_file, loopback):
    script = 'trap "echo saved; exit 0" TERM; echo set; while :; do sleep .1; done'
    options = ["--host", ",".join(loopback[:3]), "--key-file", key_file]
    shares = [
        mpi.spawn(mpi.mpiexec, *options, "--self", host, "sh", "-c", script)
        for host in loopback[:3]
    ]
    for share in shares:
        share.wait_for("set")
    for share in shares:
        os.kill(share.pid, signal.SIGTERM)
    results = [share.wait(timeout=15, check=False) for share in shares]
    assert [(result.returncode, result.stdout) for result in results] == [(143, "set\nsaved\n")] * 3


def test_a_file_in_place_of_the_jobs_descriptor_is_left_alone(mpi, mpiexec):
    Path("data").write_text("precious")
    script = f'eval "exec $TIDELOCK_BELL_FD<> data"; exec {mpi.program(SUBJECT)}'
    assert len(reports(mpiexec("-n", 2, "bash", "-c", script).stdout, "done")) == 2
    assert Path("data").read_text() == "precious"


def test_a_wrapper_may_close_the_jobs_descriptors(mpi, mpiexec):
    wrapper = [sys.executable, "-c", "import subprocess, sys; exit(subprocess.call(sys.argv[1:]))"]
    result = mpiexec("-n", 4, "--machines", 2, *wrapper, mpi.program(SUBJECT))
    assert [report["size"] for report in reports(result.stdout, "done").values()] == [4] * 4


@pytest.mark.skipif(os.geteuid() != 0, reason="changing user needs root")
@pytest.mark.parametrize("user, count", [(0, 2), (65534, 0)])
def test_only_the_jobs_user_gets_its_descriptors_again(mpiexec, user, count):
    script = f"""import array, os, socket
os.setuid({user})
server = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
server.connect("\\0" + os.environ["TIDELOCK_DESCRIPTOR_SERVER"])
print(len(socket.recv_fds(server, 1, 8)[1]))"""
    assert mpiexec(sys.executable, "-c", script).stdout == f"{count}\n"


def test_a_program_that_outlives_its_wrapper_cannot_become_the_rank(mpi, go):
    late = f"until [ -e failed ]; do sleep .1; done; {mpi.program(SUBJECT)}; echo late $?"
    first = ["--initial-errhandler", "mpi_errors_return", mpi.program(SUBJECT), "wait", go]
    job = mpi.spawn(mpi.mpiexec, *first, ":", "sh", "-c", f"({late}) & kill -9 $$")
    job.wait_for("rank 1 .* was killed")
    Path("failed").touch()
    assert job.wait_for(r"late (\d+)")[1] != "0"
    assert "rank 1 has already ended" in job.output


def test_one_host_listens_on_loopback_only_and_the_key_is_not_on_show(mpi, key_file, go, run_dir):
    job = mpi.start(SUBJECT, "wait", go, machines=2, options=["--key-file", key_file])
    ready(job, 2)
    sockets = mpi.spawn("ss", "-Hlntup").wait().stdout.splitlines()
    pids = job.pids()
    own = [line.split()[4] for line in sockets if any(f"pid={pid}," in line for pid in pids)]
    # Each engine has one socket for streams, one for heartbeats, and one for its worker's frames.
    assert len(own) == 6 and all(address.startswith("127.0.0.1:") for address in own)
    for pid in pids:
        for part in "cmdline", "environ":
            assert key_file.read_bytes().strip() not in Path(f"/proc/{pid}/{part}").read_bytes()
    assert [path.stat().st_mode & 0o777 for path in (run_dir, *run_dir.iterdir())] == [0o700, 0o600]


@pytest.mark.unsanitized
def test_16_machines_of_64_ranks_all_talk_under_a_limit_of_1024_descriptors(mpi):
    result = mpi.run(
        SUBJECT, ranks=1024, machines=16, prefix=["prlimit", "--nofile=1024"], timeout=240
    )
    assert len(reports(result.stdout, "done")) == 1024
