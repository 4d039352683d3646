"""Ways to make a machine slow, each for as long as its context lasts."""

import contextlib
import os
import secrets
import signal
import subprocess
import threading
import time
from pathlib import Path

from harness.process import eventually


def _run(prefix, command):
    subprocess.run([*prefix, "sh", "-ec", command], check=True)


@contextlib.contextmanager
def thin_link(net, host, rate="5mbit", queue="100ms", burst="64k"):
    ends = [(net.prefix(host), "eth0"), (net.bridge_prefix(), f"port{host}")]
    for prefix, device in ends:
        _run(
            prefix, f"tc qdisc add dev {device} root tbf rate {rate} burst {burst} latency {queue}"
        )
    yield
    for prefix, device in ends:
        _run(prefix, f"tc qdisc del dev {device} root")


@contextlib.contextmanager
def lossy_link(net, host, percent=20):
    """Loses so many packets each way, where they arrive."""
    drop = f"numgen random mod 100 < {percent} drop"
    for each in net.hosts:
        source = "" if each == host else f"ip saddr {net.addresses[host]}"
        net.nft(each, f"add rule ip faults loss {source} {drop}")
    yield
    net.end_loss()


class LongCable:
    """Replaces a host's cable, before the job starts, with one that can hold packets back."""

    def __init__(self, mpi, net, host, folder):
        source = Path(__file__).parents[1] / "cases/network/late_wire.c"
        subprocess.run(["cc", "-O1", "-w", source, "-o", folder / "wire"], check=True)
        switch, port = net.bridge_prefix(), f"port{host}"
        _run(switch, f"ip link delete {port}")
        mpi.spawn(*switch, folder / "wire", port, "long", cwd=folder)
        eventually((folder / "wire.up").exists)
        _run(switch, f"ip link set {port} master switch up")
        _run(switch, f"ip link set long netns {net.namespace(host)} name eth0")
        address = f"{net.addresses[host]}/16"
        _run(net.prefix(host), f"ip address add {address} dev eth0; ip link set eth0 up")
        self._setting = folder / "delay"

    @contextlib.contextmanager
    def delay(self, round_trip_ms):
        self._setting.write_text(str(round_trip_ms // 2))
        yield
        self._setting.write_text("0")


def processes_of(group):
    found = subprocess.run(["pgrep", "-g", str(group)], capture_output=True, check=True)
    return [int(word) for word in found.stdout.split()]


def bind(group, cores):
    for pid in processes_of(group):
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cores)


@contextlib.contextmanager
def other_work(mpi, core, processes=19):
    rival = "setsid sh -c 'while :; do :; done'"  # a kernel may share a core out by sessions
    script = f"for _ in $(seq {processes}); do {rival} & done; wait"
    rivals = mpi.spawn("taskset", "-c", core, "sh", "-c", script)
    yield
    rivals.kill()


@contextlib.contextmanager
def quota(group, percent=5):
    """Puts a machine's processes into a new control group."""
    is_unified = not Path("/sys/fs/cgroup/cpu").exists()
    root = Path("/sys/fs/cgroup", "" if is_unified else "cpu")
    lines = [line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines()]
    wanted = "" if is_unified else "cpu"
    home = root / next(path[1:] for _, names, path in lines if wanted in names.split(","))
    folder = (root if is_unified else home) / f"tidelock-{secrets.token_hex(4)}"
    folder.mkdir()
    try:
        (folder / ("cpu.max" if is_unified else "cpu.cfs_quota_us")).write_text(str(1000 * percent))
        for pid in processes_of(group):
            (folder / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for pid in (folder / "cgroup.procs").read_text().split():
            (home / "cgroup.procs").write_text(pid)
        folder.rmdir()


@contextlib.contextmanager
def stops(group, period=1.0, send=os.killpg):
    """Lets a machine run for 5% of each period."""
    over = threading.Event()

    def alternate():
        with contextlib.suppress(ProcessLookupError):  # the job has ended
            while not over.wait(0.05 * period):
                send(group, signal.SIGSTOP)
                time.sleep(0.95 * period)
                send(group, signal.SIGCONT)

    thread = threading.Thread(target=alternate)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
