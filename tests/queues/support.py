"""What the tests of queues share."""

import json
import re
import signal
from collections import Counter
from typing import NamedTuple

from harness.faults import deliver
from harness.process import eventually

PROGRAM = "queues/queues"
LAST = -2
UNFINISHED = "left queue 'storms' unfinished"


class Take(NamedTuple):
    team: int
    attempt: int
    rank: int
    task: int
    pid: int
    group: int

    def kill(self):
        assert not deliver(signal.SIGKILL, [self.pid])

    def crash(self):
        assert not deliver(signal.SIGKILL, [-self.group], [self.pid])


def takes(output):
    line = r"^team (\d+) attempt (\d+) rank (\d+) took (-?\d+) as process (\d+) in group (\d+)\n"
    return [Take(*map(int, found)) for found in re.findall(line, output, re.M)]


def tasks_taken(output):
    return Counter(take.task for take in takes(output))


def each_once(tasks):
    return Counter([*range(tasks), LAST])


def await_takes(job, count, **fields):
    """Returns the takes with those fields, once there are so many."""

    def found():
        running = job.running()
        wanted = [each for each in takes(job.output) if fields.items() <= each._asdict().items()]
        assert running or len(wanted) >= count, job.output
        return len(wanted) >= count and wanted

    return eventually(found, story=lambda: job.output)


def await_take(job, **fields):
    return await_takes(job, 1, **fields)[0]


def teams(size, *more):
    return ["--team-size", size, *more]


def events(job, kind):
    lines = job.events.read_text().split("\n")[:-1] if job.events.exists() else []
    return [event for event in map(json.loads, lines) if event["event"] == kind]


def holders(job):
    """The machines that hold the queue, its host first."""
    return eventually(lambda: events(job, "window_placed"))[-1]["holders"]
