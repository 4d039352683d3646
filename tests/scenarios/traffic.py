"""Scenarios about packets: how many heartbeats there are, and what strangers can do."""

import json
import re
import secrets
import subprocess
import sys
import time
from pathlib import Path

from harness.network import Network
from scenarios.common import PROGRAM, figures_of, footprint, start

COUNTERS = """
table ip tally {
  set sent { type inet_service; flags dynamic; size 65535; }
  set received { type inet_service; flags dynamic; size 65535; }
  counter stream { }
  chain count {
    type filter hook output priority 0;
    meta l4proto udp add @sent { udp sport counter } add @received { udp dport counter }
    meta l4proto tcp counter name stream
  }
}
"""


def heartbeats(launcher, machines=1000, ranks_each=1, seconds=10):
    """Counts an idle job's packets in a namespace of its own, where each machine has one port."""
    with Network(1) as net:
        shape = {"ranks": machines * ranks_each, "machines": machines, "prefix": net.prefix(0)}
        job = start(launcher, "idle", **shape, seconds=seconds + 5)
        time.sleep(2)
        began = time.monotonic()
        net.nft(0, COUNTERS)
        time.sleep(seconds)
        net.nft(0, "flush chain ip tally count")
        elapsed = time.monotonic() - began
        listing = subprocess.check_output([*net.prefix(0), "nft", "-j", "list table ip tally"])
        job.finish(rest=0, timeout=120)
    items = [next(iter(item.values())) for item in json.loads(listing)["nftables"]]
    named = {item.get("name"): item for item in items}
    figures = {"stream_packets_per_s": named["stream"]["packets"] / elapsed / machines}
    for way in ("sent", "received"):
        rates = [each["elem"]["counter"]["packets"] / elapsed for each in named[way]["elem"]]
        assert len(rates) == machines, f"{len(rates)} machines have {way} heartbeats"
        figures.update({f"least_{way}_per_s": min(rates), f"most_{way}_per_s": max(rates)})
        assert max(rates) < 1.25 * sum(rates) / machines, f"one machine is busier: {figures}"
    assert figures["most_sent_per_s"] + figures["stream_packets_per_s"] <= 30, figures
    return figures


def _stranger(launcher, net, host, *words):
    script = Path(__file__).with_name("stranger.py")
    return launcher.spawn(*net.prefix(host), sys.executable, script, *words)


def strangers(launcher, seconds=8):
    """While a job runs, its host 0 gets noise, idle connections, replays and a rival job."""
    with Network(3) as net:
        target = net.addresses[0]
        recorder = _stranger(launcher, net, 1, "replay", target, seconds)
        recorder.wait_for("recording")
        job = start(launcher, "load", ranks=6, machines=3, net=net, seconds=seconds + 5, rest=0.001)
        job.await_work()
        before = footprint(job.groups[0])
        noise = _stranger(launcher, net, 2, "noise", target, seconds)
        key = net.key_file.read_text()
        command_lines = [
            Path(f"/proc/{pid}/cmdline").read_text() for pid in job.processes[0].pids()
        ]
        rival = _start_rival(launcher, net)
        noise.wait_for("holding")
        during = footprint(job.groups[0])
        sent = noise.wait(timeout=60).stdout + recorder.wait(timeout=60).stdout
        output = job.finish(rest=4.5, timeout=60)
        assert "has joined" not in rival.output, "a job with another key got to run"
        rival.kill()
    assert key not in output and all(key not in line for line in command_lines)
    growth = {"engine_growth_kib": during[0] - before[0], "engine_descriptors": during[1]}
    assert growth["engine_descriptors"] < 512, growth
    assert launcher.sanitizers or growth["engine_growth_kib"] < 32 << 10, growth
    counts = {name: int(count) for name, count in re.findall(r"(\w+)=(\d+)", sent)}
    assert counts and all(counts.values()), sent
    return {**figures_of(output, "load"), **growth, **counts}


def _start_rival(launcher, net):
    """A job with another key, whose hostfile names the same port on host 0."""
    hostfile, key_file = net.hostfile.with_name("rival-hosts"), net.key_file.with_name("rival-key")
    hostfile.write_text(f"{net.addresses[0]}\n{net.addresses[1]} port=7461\n{net.addresses[2]}\n")
    key_file.touch(mode=0o600)
    key_file.write_text(secrets.token_hex(32))
    options = ["--hostfile", hostfile, "--self", f"{net.addresses[1]}:7461", "--key-file", key_file]
    return launcher.start(PROGRAM, "idle", ranks=6, options=options, prefix=net.prefix(1))
