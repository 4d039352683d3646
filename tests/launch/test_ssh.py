"""One mpiexec starts every host through a real sshd."""

import os
import re
import signal
import sys

import pytest

from harness.process import eventually, send_signal, state
from launch.sites import SshSite
from launch.support import (
    GREETING_AND_PROOF,
    SUBJECT,
    hosts_by_rank,
    only_message,
    ready,
    reports,
    stop,
)


@pytest.fixture
def site(mpi, network, tmp_path):
    with SshSite(mpi, network(5), tmp_path) as site:
        site.start()
        yield site


def launch(site, *arguments, hosts=range(5), **settings):
    """From host 0. It logs in to two hosts at a time."""
    names = ",".join(site.names[host] for host in hosts)
    options = [*site.options, "--fanout", 2, "--expel-after", 5, "--host", names]
    return site.mpi.spawn(*site.on(0), site.mpi.mpiexec, *options, *arguments, **settings)


def test_the_launcher_starts_every_host_despite_a_bridge_with_the_same_address_on_each(mpi, site):
    for host in site.net.hosts:
        steps = "link add docker0 up type bridge\naddress add 172.17.0.1/16 dev docker0\n"
        mpi.spawn("ip", "-n", site.net.namespace(host), "-batch", "-", stdin=steps).wait()
    result = launch(site, "-n", 10, mpi.program(SUBJECT)).wait()
    assert hosts_by_rank(result.stdout) == sorted(site.names * 2) and result.stderr == ""
    callers = [re.findall(r"Accepted .* from (\S+)", daemon.output) for daemon in site.daemons]
    assert callers == [[]] + [[site.net.addresses[0]]] * 4
    eventually(lambda: not site.tidelock_pids(site.net.hosts))
    assert hosts_by_rank(launch(site, "-iface", "eth0", mpi.program(SUBJECT)).wait().stdout)


def test_environment_directory_arguments_and_input_are_forwarded(site, tmp_path):
    script = 'echo "$(hostname) $TIDE $(pwd) $1 $(wc -c)"'
    arguments = ["sh", "-c", script, "sh", "it's $odd"]
    job = launch(site, *arguments, hosts=[1, 2], env={"TIDE": "a b"}, stdin="x" * 1000000)
    assert sorted(job.wait().stdout.splitlines()) == [
        f"host1 a b {tmp_path} it's $odd 1000000",
        f"host2 a b {tmp_path} it's $odd 0",
    ]


def test_the_umask_and_the_stack_limit_are_forwarded(mpi, site):
    setup = ["sh", "-c", 'umask 027; ulimit -Ss 12345; exec "$@"', "sh"]
    command = [mpi.mpiexec, *site.options, "--host", site.names[1], "sh", "-c", "umask; ulimit -s"]
    assert mpi.spawn(*site.on(0), *setup, *command).wait().stdout == "0027\n12345\n"


def test_input_and_output_pass_once_and_in_order_through_resets(mpi, site, tmp_path):
    text = "".join(f"{number}\n" for number in range(300000))
    step = "head -c 500000; touch at$n; until [ -e go$n ]; do sleep .01; done"
    script = f"for n in 1 2 3; do {step}; done; cat"
    job = launch(site, "sh", "-c", script, hosts=[1], stdin=text)
    for step in 1, 2, 3:
        eventually((tmp_path / f"at{step}").exists)
        rule = "meta l4proto tcp counter reject with tcp reset"
        site.net.nft(0, f"add rule ip faults loss {rule}")
        (tmp_path / f"go{step}").touch()
        listing = ["ip", "netns", "exec", site.net.namespace(0), "nft", "list", "ruleset"]
        eventually(lambda: re.search("packets [1-9].* reject", mpi.spawn(*listing).wait().stdout))
        site.net.end_loss()
    result = job.wait()
    assert result.stdout == text and result.stderr == ""


def test_a_signal_passes_once_through_resets(mpi, site):
    traps = 'trap "echo one" USR1; trap "echo two; exit" USR2'
    job = launch(site, "sh", "-c", f"{traps}; echo set; while :; do sleep .01; done", hosts=[1])
    job.wait_for("set")
    listing = ["ip", "netns", "exec", site.net.namespace(0), "nft", "list", "ruleset"]
    for number, word in (signal.SIGUSR1, "one"), (signal.SIGUSR2, "two"):
        site.net.nft(0, "add rule ip faults loss meta l4proto tcp counter reject with tcp reset")
        # The second is the host's new call, so it has given up the old connection.
        eventually(
            lambda: re.search(r"packets ([2-9]|\d\d).* reject", mpi.spawn(*listing).wait().stdout)
        )
        os.kill(job.pid, number)
        site.net.end_loss()
        job.wait_for(word)
    assert job.wait().stdout == "set\none\ntwo\n"


@pytest.mark.parametrize(
    "allocated, options, elsewhere",
    [(True, [], ""), (True, ["-x", "CUDA_VISIBLE_DEVICES"], "3"), (False, [], "3")],
)
def test_an_allocations_gpus_stay_on_their_host(site, allocated, options, elsewhere):
    env = {"CUDA_VISIBLE_DEVICES": "3"} | ({"PBS_NODEFILE": "/dev/null"} if allocated else {})
    script = "echo $(hostname):$CUDA_VISIBLE_DEVICES"
    job = launch(site, *options, "sh", "-c", script, hosts=[0, 1], env=env)
    assert sorted(job.wait().stdout.split()) == ["host0:3", f"host1:{elsewhere}"]


def test_a_signal_or_an_abort_ends_every_host(mpi, site, go):
    job = launch(site, mpi.program(SUBJECT), "wait", go)
    ready(job, 5)
    os.kill(job.pid, signal.SIGINT)
    assert job.wait(check=False).returncode == 130
    assert launch(site, mpi.program(SUBJECT), "abort", 4, 5).wait(check=False).returncode == 5
    eventually(lambda: not site.tidelock_pids(site.net.hosts))
    assert not [note for host in site.net.hosts for note in site.notes(host).iterdir()]


def test_losing_a_host_loses_no_other_hosts_output(mpi, site, go):
    job = launch(site, mpi.program(SUBJECT), "wait", go)
    ready(job, 5)
    site.cut_power(1)
    go.touch()
    result = job.wait()
    assert sorted(reports(result.stdout, "done")) == [0, 2, 3, 4]
    assert "lost rank 1 on host1" in result.stderr
    eventually(lambda: not site.tidelock_pids(site.net.hosts))


def test_losing_the_launchers_host_neither_ends_the_job_nor_loses_output(mpi, site, tool, tmp_path):
    job = launch(site, mpi.program(SUBJECT), "wait", tmp_path / "never")
    ready(job, 5)
    job.wait_for("^tick 4 8$")
    site.cut_power(0)
    (listed,) = tool.json("jobs", prefix=site.on(3))
    spool = tmp_path / f"tidelock-{listed['job']}.host4.out"
    eventually(lambda: spool.exists() and "tick 4 70" in spool.read_text())
    ticks = set(map(int, re.findall(r"tick 4 (\d+)\n", job.output + spool.read_text())))
    assert ticks >= set(range(70))
    assert tool.json("status", prefix=site.on(2))["lost_windows"] == [0]
    tool("stop", prefix=site.on(3))
    eventually(lambda: not site.tidelock_pids(site.net.hosts))


def test_a_launcher_that_was_cut_off_and_returns_gives_the_majoritys_verdict(
    mpi, site, tmp_path, go
):
    job = launch(site, mpi.program(SUBJECT), "wait", go)
    ready(job, 5)
    site.net.isolate(0)
    eventually(lambda: len(list(tmp_path.glob("tidelock-*.out"))) == 4)
    site.net.heal()
    eventually(lambda: job.output.count("could not reach mpiexec") == 4)
    go.touch()
    result = job.wait()
    assert set(reports(result.stdout, "done")) >= {1, 2, 3, 4}
    assert "lost rank 0 on host0: machine was expelled" in result.stderr


def test_a_host_that_does_not_come_up_gets_one_message(mpi, site):
    site.net.isolate(2)
    result = launch(site, "--start-timeout", 8, "true", hosts=[0, 1, 2]).wait(check=False)
    assert "host2 did not come up within 8" in only_message(result)
    site.net.heal()
    site.kill_all(4)
    message = only_message(launch(site, "true").wait(check=False))
    assert "cannot start host4" in message and "Connection refused" in message
    message = only_message(launch(site, "absent", hosts=[1, 2]).wait(check=False))
    assert re.search(r"on host\d: cannot run absent", message)
    eventually(lambda: not site.tidelock_pids(site.net.hosts))


GATED_SHELL = """
until [ -e "start-$1" ]; do sleep 0.01; done
echo $$ > "pid-$1"
eval "$2"
"""


def test_a_host_that_calls_after_the_start_has_failed_is_sent_away(mpi, tmp_path, loopback):
    def agent_of(host):
        """Lets the host's agent start, and returns its pid once it has."""
        (tmp_path / f"start-{host}").touch()
        note = tmp_path / f"pid-{host}"
        return int(note.exists() and note.read_text() or 0)

    def has_ended(pid):
        return not job.running() or (pid and state(pid) == "Z")

    def is_answered(pid):
        """Only an agent that the launcher has admitted is sent its beats."""
        sockets = mpi.spawn("ss", "-HOtinp").wait().stdout
        received = re.search(rf"pid={pid},.* bytes_received:(\d+)", sockets)
        return received and int(received[1]) > GREETING_AND_PROOF

    (tmp_path / "shell.sh").write_text(GATED_SHELL)
    slow, failing, late = loopback[:3]
    shell = ["--launcher", "ssh", "--launcher-exec", "sh shell.sh"]
    programs = ["true", ":", "-n", 2, "absent"]
    job = mpi.spawn(mpi.mpiexec, *shell, "--host", f"{slow},{failing},{late}", *programs)
    # A host that has called and does not hang up keeps the launcher listening.
    slow_agent = eventually(lambda: agent_of(slow))
    eventually(lambda: is_answered(slow_agent))
    stop(slow_agent)
    for host in failing, late:
        eventually(lambda: has_ended(agent_of(host)), timeout=30)
    send_signal([slow_agent], signal.SIGCONT)
    assert f"on {failing}: cannot run absent" in only_message(job.wait(check=False))


OTHER_VERSION = """
import re, subprocess, sys
other = re.sub(rb"(?<=version.)\\d", b"9", sys.stdin.buffer.read(), flags=re.DOTALL)
sys.exit(subprocess.run(sys.argv[2], shell=True, input=other).returncode)
"""


def test_a_version_mismatch_gets_one_message(mpiexec, tmp_path):
    (tmp_path / "shell.py").write_text(OTHER_VERSION)
    shell = ["--launcher", "ssh", "--launcher-exec", f"{sys.executable} shell.py"]
    result = mpiexec(*shell, "--host", "localhost", "true", check=False)
    assert re.search("this host has Tidelock .*, but the launcher has 9", only_message(result))
