"""The last saves of a job in which each host has its own launcher."""

import json
import signal
import time

import pytest

from harness.process import eventually, send_signal
from launch.sites import SlurmSite
from members.conftest import Ensemble

NEVER = ["--checkpoint-every", "1000", "--grace", "1000"]


def on_disk(mpi, folder):
    listed = mpi.spawn(mpi.build / "bin/tidelock", "checkpoints", "--json", folder).wait().stdout
    return {each["name"]: each["step"] for each in json.loads(listed)["checkpoints"]}


def await_ranks(processes, count):
    def output():
        return "".join(process.output for process in processes)

    eventually(lambda: output().count("runs in process") >= count, story=output)


@pytest.fixture
def shares(mpi, network, tmp_path, monkeypatch):
    """Starts a job on three hosts, of which the last is a spare."""
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    net = network(3)

    def own(host):
        return f"--hostfile {net.hostfile} --self {net.addresses[host]} --key-file {net.key_file}"

    def start(options="", *words):
        given = [*NEVER, "--checkpoint-dir", tmp_path / "saves", *options.split()]
        command = ["-n", 4, "--spare-machines", 1, mpi.program("state/stopping"), *words]
        hosts = [
            mpi.spawn(*net.prefix(host), mpi.mpiexec, *own(host).split(), *given, *command)
            for host in net.hosts
        ]
        await_ranks(hosts, 4)
        return hosts

    start.net, start.own = net, own
    return start


def terminate(hosts, to_all):
    pids = [pid for host in hosts for pid in (host.pids() if to_all else [host.pid])]
    send_signal(pids, signal.SIGTERM)


def expect_end(hosts, status):
    for host in hosts:
        result = host.wait(check=False)
        assert result.returncode == status, str(result)
        assert "not written" not in result.stderr and "got SIGTERM" not in result.stdout


@pytest.mark.parametrize("to_all", [False, True], ids=["launchers", "every process"])
@pytest.mark.parametrize("has_teams", [False, True], ids=["one world", "teams"])
def test_sigterm_to_every_host_saves_the_job(mpi, shares, tmp_path, has_teams, to_all):
    hosts = shares("--team-size 2", "queue=1") if has_teams else shares("", f"handler={1 - to_all}")
    terminate(hosts, to_all)
    expect_end(hosts, 75)
    steps = on_disk(mpi, tmp_path / "saves")
    assert all(steps[name] >= 9 for name in (["storms/3", "storms/4"] if has_teams else ["tide"]))


@pytest.mark.parametrize("to_all", [False, True], ids=["launcher", "every process"])
def test_sigterm_to_one_host_reaches_its_ranks_after_a_save(mpi, shares, tmp_path, to_all):
    hosts = shares()
    terminate(hosts[:1], to_all)
    assert all(host.wait(check=False).returncode not in (0, 75) for host in hosts)
    assert on_disk(mpi, tmp_path / "saves")["tide"] >= 9


def test_hosts_that_get_sigterm_in_turn_end_together(shares):
    hosts = shares("--team-size 2", "queue=1")
    for host in reversed(hosts):
        terminate([host], to_all=False)
        time.sleep(1.4)
    expect_end(hosts, 75)


def test_a_silent_host_holds_a_stop_only_until_it_is_expelled(mpi, shares, tmp_path):
    hosts = shares("--team-size 2", "queue=1")
    shares.net.isolate(2)
    terminate(hosts[:2], to_all=False)
    expect_end(hosts[:2], 75)
    assert all(on_disk(mpi, tmp_path / "saves")[f"storms/{task}"] >= 9 for task in (3, 4))


def test_the_time_limit_saves_beforehand_on_every_host(mpi, shares, tmp_path):
    hosts = shares("--timeout 16 --grace 8")
    expect_end(hosts, 124)
    assert on_disk(mpi, tmp_path / "saves")["tide"] >= 9


def test_sigterm_to_every_host_of_an_ensemble_saves_its_members(mpi, shares, tmp_path):
    ensemble = Ensemble(mpi, tmp_path)
    options = f"--members 1 -n 2 --slots 1 {' '.join(NEVER)}"
    command = [mpi.program("state/stopping")]
    hosts = [
        ensemble.start(
            f"{options} {shares.own(host)}", command=command, prefix=shares.net.prefix(host)
        )
        for host in shares.net.hosts
    ]
    output = ensemble.state / "0/1/stdout"
    eventually(lambda: output.exists() and "runs in" in output.read_text())
    terminate(hosts, to_all=False)
    expect_end(hosts, 75)
    assert on_disk(mpi, ensemble.state)["#0/tide"] >= 9


@pytest.mark.parametrize("status", [75, 124], ids=["scancel", "time limit"])
def test_the_tasks_of_srun_are_saved(mpi, network, tmp_path, status):
    limit = "--timeout 16 --grace 8" if status == 124 else ""
    options = f"TIDELOCK_SRUN_OPTIONS=--checkpoint-dir {tmp_path}/saves {' '.join(NEVER)} {limit}"
    with SlurmSite(mpi, network(3), tmp_path) as site:
        site.start()
        srun = "srun --mpi=pmi2 --no-kill --kill-on-bad-exit=0 --wait=0 -N2 -n4".split()
        job = mpi.spawn(*site.on(0), "env", options, *srun, mpi.program("state/stopping"))
        await_ranks([job], 4)
        if status == 75:
            site.run("scancel", "--signal=TERM", "1")
        expect_end([job], status)
    assert on_disk(mpi, tmp_path / "saves")["tide"] >= 9
