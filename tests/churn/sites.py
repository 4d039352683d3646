"""Jobs that replace their lost machines: on stand-ins, or on hosts in network namespaces."""

import json
import re
import signal
import subprocess
import time

from churn.job import GONE, Job, is_engine
from harness.process import eventually


class StandIns(Job):
    FAULTS = ("crash", "crash", "crash", "freeze", "freeze", "silence", "silence", "drain")
    STATUSES = {"finalize": [0], "sigterm": [75]}
    MACHINES = 6

    def __init__(self, launcher, folder, random):
        super().__init__(launcher, folder, random)
        self.options += ["--expel-after", 8]
        self.processes = []

    def launch(self, words):
        machines = ["--machines", self.MACHINES]
        self.start(self.launcher.mpiexec, *machines, *self.options, *words)
        self.processes = [self.process]

    def running(self):
        return any(process.running() for process in self.processes)

    def seen(self, *kinds):
        self.records.fresh()
        return [each for kind in kinds for each in self.records.by[kind]]

    def members(self):
        """The hosts of the job's machines, by number."""
        hosts = dict(enumerate(self.seen("job_started")[0].machines))
        hosts |= {each.machine: each.host for each in self.seen("machine_joined")}
        gone = {each.machine for each in self.seen(*GONE) if each.seen_by != each.host}
        return {number: host for number, host in hosts.items() if number not in gone}

    def domain(self, host):
        return [host]

    def find_engines(self):
        status = self.tool("status", "--json", "--interval", 0, check=False)
        listing = subprocess.check_output(["ss", "-Htlnp"], text=True).splitlines()
        ours = set(filter(is_engine, self.process.pids()))
        self.groups = {}
        for machine in json.loads(status.stdout or "{}").get("machines", []):
            for line in listing:
                pids = set(map(int, re.findall(r"pid=(\d+)", line))) & ours
                if pids and machine["state"] == "live" and f" {machine['address']} " in line:
                    self.groups[machine["name"]] = pids.pop()

    def replace_lost(self):
        if len(self.members()) < self.MACHINES:
            self.tool("add", check=False)

    def signal_process(self, pid, number):
        for self.process in self.processes[::-1]:
            super().signal_process(pid, number)

    def terminate(self):
        for process in self.processes:
            self.signal_process(process.pid, signal.SIGTERM)

    def kill_all(self):
        for process in self.processes:
            process.signal_all(signal.SIGSTOP)
        for process in self.processes:
            process.kill()

    def statuses(self):
        return [self.process.wait(check=False).returncode]


class Hosts(StandIns):
    """Each has its own mpiexec. With `paired`, two hosts share each failure domain."""

    FAULTS = ("crash",) * 4 + ("freeze", "cut", "cut", "deaf", "mute", "pair", "resets")

    def __init__(self, launcher, folder, random, net, paired):
        super().__init__(launcher, folder, random)
        self.net, self.paired, self.shares, self.missed = net, paired, {}, {}
        lines = [
            f"{address} slots=3" + f" domain=rack{host // 2}" * paired
            for host, address in enumerate(net.addresses)
        ]
        net.hostfile.write_text("\n".join(lines) + "\n")

    def start_share(self, host, *words):
        prefix = self.net.prefix(self.net.addresses.index(host))
        share = ["--hostfile", self.net.hostfile, "--self", host, "--key-file", self.net.key_file]
        command = [*prefix, self.launcher.mpiexec, *share, *words]
        self.shares[host] = self.process = self.launcher.spawn(*command, env=self.env)
        self.processes.append(self.process)

    def launch(self, words):
        for host in self.net.addresses:
            self.start_share(host, *self.options, *words)
        eventually(lambda: self.seen("begin") or not self.running())

    def story(self):
        return "".join(process.output[-1500:] for process in self.processes)

    def domain(self, host):
        first = self.net.addresses.index(host) // 2 * 2
        return self.net.addresses[first : first + 2] if self.paired else [host]

    def find_engines(self):
        self.groups = {
            host: pid
            for host, share in self.shares.items()
            for pid in filter(is_engine, share.pids())
        }

    def replace_lost(self):
        """A host that lives has 6 s to join again by itself."""
        members = list(self.members().values())
        self.missed = {
            host: self.missed.get(host, time.time()) for host in self.shares if host not in members
        }
        for host, since in self.missed.items():
            if time.time() > since + 6 or not self.shares[host].running():
                self.shares[host].kill()
                events = ["--events", self.folder / "events.record"]
                self.start_share(host, "--join", self.random.choice(members), *events)
                self.missed[host] = time.time()

    def cut(self, kind, hosts):
        these = [self.net.addresses.index(host) for host in hosts]
        others = [host for host in self.net.hosts if host not in these]
        if kind == "resets":
            self.net.reset_connections(these[0], one_in=30)
        elif kind == "pair":
            self.net.cut(these[:1], these[1:])
        else:
            sides = (others, these) if kind == "deaf" else (these, others)
            self.net.cut(*sides, one_way=kind != "cut")

    def statuses(self):
        """Of the machines that stayed to the end."""
        ends = [each for each in self.seen("job_ended") if each.majority or each.status == 75]
        stayed = {each.seen_by for each in ends} & set(self.members().values())
        return sorted({self.shares[host].wait(check=False).returncode for host in stayed}) or [-1]
