"""A job on stand-in machines that records what is done to it, beside its ranks' own records."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
from collections import defaultdict
from types import SimpleNamespace

from harness.process import eventually
from launch.support import Tool

EXPEL_AFTER = 5
GONE = ("machine_crashed", "machine_expelled", "machine_retired")


class Records:
    """Follows the files of a folder. An event of the runtime's gets the fields of a record."""

    def __init__(self, folder):
        self._folder, self._read = folder, {}
        self.all, self.by = [], defaultdict(list)

    def fresh(self):
        found = []
        for entry in os.scandir(self._folder):
            read = self._read.get(entry.name, 0)
            if entry.name.endswith(".record") and entry.stat().st_size > read:
                with open(entry, "rb") as file:
                    file.seek(read)
                    lines = file.read().split(b"\n")[:-1]
                self._read[entry.name] = read + sum(len(line) + 1 for line in lines)
                # A busy host reuses process ids within seconds, so the file stands for the process.
                found += [json.loads(line) | {"process": entry.name} for line in lines]
        for each in found:
            if "event" in each:
                what = "save_event" if each["event"] == "save" else each["event"]  # not a call
                each.update(what=what, start=each["time"], end=each["time"])
            each["job"] = int(self._folder.name)
        found = sorted((SimpleNamespace(**each) for each in found), key=lambda each: each.end)
        self.all += found
        for each in found:
            self.by[each.what].append(each)
        return found


def read_all(folder):
    """The records of all the jobs of a run, by their ends."""
    found = [each for job in folder.glob("[0-9]*") for each in Records(job).fresh()]
    return sorted(found, key=lambda each: each.end)


class Job:
    """Its records go into `folder`, whose name is the job's number in its run."""

    def __init__(self, launcher, folder, random):
        folder.mkdir()
        self.launcher, self.folder, self.random = launcher, folder, random
        self.env = {"TIDELOCK_RUN_DIR": str(folder / "run"), "CHURN_JOB": folder.name}
        self.options = ["--expel-after", EXPEL_AFTER, "--events", folder / "events.record"]
        self.options += ["--bind-to", "none"]
        self.records = Records(folder)
        self.process = None
        self.groups = {}  # each machine's process group
        self.healthy = []  # the machines that have not been struck

    def start(self, *command):
        self.process = self.launcher.spawn(*command, env=self.env)
        self.await_record(lambda each: hasattr(each, "pid"), since=0)

    def tool(self, *arguments, check=True):
        return Tool(self.launcher)(*arguments, env=self.env, check=check)

    def story(self):
        return f"{self.process.output[-3000:]}\n{self.tool('status', check=False).output}"

    def note(self, what, start=None, **fields):
        fields.update(what=what, start=start or time.time(), end=time.time())
        with open(self.folder / "faults.record", "a") as file:
            print(json.dumps(fields), file=file)

    def await_record(self, wanted, since=None, timeout=60):
        """Returns a record that ended after `since` or this call, as soon as there is one."""
        deadline = time.time() + timeout
        self.records.fresh()
        batch = [] if since is None else [each for each in self.records.all if each.end >= since]
        while not (found := [each for each in batch if wanted(each)]):
            running = self.process.running()
            time.sleep(0.002)
            batch = self.records.fresh()
            assert time.time() < deadline and (running or batch), f"no progress: {self.story()}"
        return found[-1]

    def await_event(self, host, *events):
        return self.await_record(lambda each: each.what in events and each.host == host, since=0)

    def find_machines(self):
        machines = json.loads(self.tool("status", "--json", "--interval", 0).stdout)["machines"]
        for machine in machines:
            if machine["name"] not in self.groups:
                port = machine["address"].rpartition(":")[2]
                listing = subprocess.check_output(["ss", "-Htlnp", f"sport = :{port}"], text=True)
                pids = set(map(int, re.findall(r"pid=(\d+)", listing))) & set(self.process.pids())
                self.groups[machine["name"]] = os.getpgid(max(pids, key=is_engine))
                self.healthy.append(machine["name"])

    def add(self):
        start = time.time()
        host = re.search(r"added (\S+)", self.tool("add").stdout)[1]
        self.note("add", start, host=host)
        eventually(lambda: self.find_machines() or host in self.groups, story=self.story)
        return host

    def signal_process(self, pid, number):
        """Or a group, as with kill. Its id may have passed to a stranger, who is left alone."""
        with contextlib.suppress(ProcessLookupError):
            if os.getsid(abs(pid)) == self.process.pid:
                os.kill(pid, number)

    def signal(self, host, number):
        self.signal_process(-self.groups[host], number)

    def _strike(self, what, host, action):
        start = time.time()
        action()
        self.note(what, start, host=host)
        with contextlib.suppress(ValueError):
            self.healthy.remove(host)

    def crash(self, host):
        self._strike("crash", host, lambda: self.signal(host, signal.SIGKILL))

    @contextlib.contextmanager
    def expulsion(self, host):
        """A machine runs on in silence, or is frozen and wakes once it has been expelled."""
        if self.random.randrange(2):
            self._strike("silence", host, lambda: self.signal(host, signal.SIGSTOP))
        else:
            self._strike("silence", host, lambda: self.tool("fault", "silence", "--machine", host))
        yield
        self.await_event(host, *GONE)
        time.sleep(self.random.choice([0, 0.05, 0.5]))
        self.signal(host, signal.SIGCONT)

    def drain(self, host):
        self._strike("drain", host, lambda: self.tool("drain", host))

    def end(self, how):
        """By `finalize`, by `sigterm`, or by a `kill` of all its processes."""
        start = time.time()
        if how == "finalize":
            (self.folder / "stop").touch()
        elif how == "sigterm":
            self.signal_process(self.process.pid, signal.SIGTERM)
        else:
            for host in self.healthy:
                self.signal(host, signal.SIGSTOP)
            self.process.kill()
        eventually(lambda: not self.process.running(), 120, self.story)
        result = self.process.wait(check=False)
        self.note("end", start, how=how, status=result.returncode)
        (self.folder / "output").write_text(result.output)


def is_engine(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/comm") as name:
        return name.read().strip() == "tidelock-engine"
    return False
