"""What the launcher's tests share."""

import json
import os
import re
import signal
import time
from pathlib import Path

from harness.process import eventually, state

SUBJECT = "launch/subject"
GREETING_AND_PROOF = 52 + 4 + 16  # the bytes that each end of a connection sends to anyone


def reports(output, word):
    """The subject's lines that start with `word`, as {rank: {"host", "pid", "group", "size"}}."""
    pattern = rf"^{word} rank (\d+) of (\d+) on (\S+) pid (\d+) group (\d+)$"
    return {
        int(rank): {"size": int(size), "host": host, "pid": int(pid), "group": int(group)}
        for rank, size, host, pid, group in re.findall(pattern, output, re.MULTILINE)
    }


def hosts_by_rank(output):
    return [report["host"] for _, report in sorted(reports(output, "done").items())]


def times_of_ending(hosts, timeout=30):
    """Waits for each of the launchers, and returns when it ended."""
    ended, deadline = {}, time.monotonic() + timeout
    while running := [host for host in hosts if host not in ended]:
        assert time.monotonic() < deadline, [host.output for host in running]
        ended |= {host: time.monotonic() for host in running if not host.running()}
        time.sleep(0.01)
    return [ended[host] for host in hosts]


def ready(job, count):
    """Waits until `count` of the subject's ranks are ready, and returns their reports."""
    eventually(lambda: len(reports(job.output, "ready")) >= count or not job.running())
    found = reports(job.output, "ready")
    assert len(found) >= count, job.output
    return found


def agent_of(rank):
    """For a rank from reports()."""
    return int(Path(f"/proc/{rank['group']}/stat").read_text().split()[3])


def stop(pid):
    os.kill(pid, signal.SIGSTOP)
    eventually(lambda: state(pid) == "T")


def stop_machine(rank):
    """Stops the engine and all ranks of the machine of a rank from reports()."""
    os.killpg(rank["group"], signal.SIGSTOP)
    eventually(lambda: state(rank["group"]) == state(rank["pid"]) == "T")


def only_message(result):
    """Checks that a command failed with one line, and returns that."""
    lines = result.stderr.splitlines()
    assert result.returncode != 0 and len(lines) == 1, str(result)
    return lines[0]


class Tool:
    """Runs the tidelock command."""

    def __init__(self, mpi):
        self._mpi = mpi

    def __call__(self, *arguments, prefix=(), check=True, **settings):
        command = [*prefix, self._mpi.build / "bin/tidelock", *arguments]
        return self._mpi.spawn(*command, **settings).wait(check=check)

    def json(self, *arguments, **settings):
        return json.loads(self(*arguments, "--json", **settings).stdout)
