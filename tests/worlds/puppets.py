"""Gives orders to the ranks of puppet.cpp, which it knows by their numbers in the whole job."""

import json
import os
import re
import signal
from collections import Counter

from harness.process import eventually, state
from launch.support import reports

PUPPET = "worlds/puppet"


class Puppets:
    def __init__(self, job, folder):
        self.job = job
        self._folder = folder
        self._orders = Counter()

    def __getitem__(self, rank):
        """Waits until the rank is ready, and returns its host, pid and process group."""
        self.job.wait_for(rf"ready rank {rank} of .*\n")
        return reports(self.job.output, "ready")[rank]

    def machine(self, rank):
        return int(self[rank]["host"].rpartition("-m")[2])

    def born(self, rank):
        """The rank's pid, even before MPI_Init."""
        return int(self.job.wait_for(rf"born {rank} pid (\d+)\n")[1])

    def order(self, ranks, text):
        for rank in ranks:
            self._orders[rank] += 1
            with open(self._folder / str(rank), "a") as file:
                file.write(text + "\n")

    def results(self, ranks):
        patterns = [rf"(?m)^{rank} did {self._orders[rank]}: (.*)\n" for rank in ranks]
        return [self.job.wait_for(pattern)[1] for pattern in patterns]

    def do(self, ranks, text, expected="ok"):
        self.order(ranks, text)
        assert self.results(ranks) == [expected] * len(ranks), self.job.output

    def kill(self, *ranks):
        for rank in ranks:
            os.kill(self[rank]["pid"], signal.SIGKILL)

    def crash(self, rank):
        os.killpg(self[rank]["group"], signal.SIGKILL)

    def await_end(self, rank):
        pid = self.born(rank)
        eventually(lambda: state(pid) == "Z", 10, lambda: self.job.output)

    def events(self, name):
        lines = self.job.events.read_text().split("\n")[:-1]
        return [record for record in map(json.loads, lines) if record["event"] == name]

    def finish(self, status=0):
        told = set()

        def has_ended():  # one machine's output may come later than another's
            born = set(re.findall(r"born (\d+)", self.job.output))
            self.order(born - told, "finalize 0")
            told.update(born)
            return not self.job.running()

        eventually(has_ended, story=lambda: self.job.output)
        result = self.job.wait(check=False)
        assert result.returncode == status, str(result)
        return result
