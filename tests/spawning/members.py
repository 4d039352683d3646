"""A job of member.cpp, whose ranks make the calls that a test orders, one file for each order."""

import json
import os
import re
import signal

from harness.faults import deliver
from harness.process import eventually, state
from launch.support import Tool

ERR_RANK, ERR_ARG, ERR_OTHER, ERR_SPAWN = 6, 13, 16, 53
PROC_FAILED, REVOKED, UNREACHABLE, NO_SPARE = 101, 103, 104, 108


def _pids_in(output):
    return [int(pid) for pid in re.findall(r"(?m)^(\d+) starts\n", output)]


class Member:
    def __init__(self, job, pid):
        self.job, self.pid, self.orders = job, pid, 0
        self._has_ended = False

    def _line(self, pattern):
        (launcher,) = (each for each in self.job.processes if self.pid in _pids_in(each.output))
        return launcher.wait_for(rf"^{self.pid}{pattern}\n", timeout=30)

    def __getitem__(self, fact):
        """From its latest description. Waits until it has left MPI_Init."""
        self._line(" is .*")
        return json.loads(re.findall(rf"(?m)^{self.pid} is (.*)\n", self.job.output)[-1])[fact]

    def begin(self, order):
        draft = self.job.folder / "draft"
        draft.write_text(order)
        draft.rename(self.job.folder / f"{self.pid}.{self.orders}")
        self.orders += 1

    def result(self):
        return int(self._line(rf"\.{self.orders - 1} gives (\d+)")[1])

    def _has_printed(self, start):
        """Process numbers wrap around, so one may be the end of another."""
        return any(line.startswith(f"{self.pid}{start}") for line in self.job.output.splitlines())

    def has_left_init(self):
        return self._has_printed(" is ")

    def is_busy(self):
        return not self._has_printed(f".{self.orders - 1} gives")

    def has_ended(self):
        """That is final, whoever gets its number."""
        self._has_ended |= state(self.pid) == "Z"
        return self._has_ended

    def do(self, order):
        return together([self], order)

    def release(self):
        (self.job.folder / f"release.{self.pid}").touch()

    def strike(self, fault):
        number = {"kill": signal.SIGKILL, "crash": signal.SIGKILL}.get(fault, signal.SIGSTOP)
        target = self.pid if fault in ("kill", "pause") else -self["machine"]
        assert not deliver(number, [target], [self.pid])
        self._has_ended |= number == signal.SIGKILL

    def wake(self):
        assert self.pid not in deliver(signal.SIGCONT, [-self["machine"]], [self.pid])

    def await_end(self):
        eventually(self.has_ended, timeout=30, story=lambda: self.job.output)

    def await_reaping(self):
        eventually(lambda: not os.path.exists(f"/proc/{self.pid}"), timeout=30)


def begin(members, order):
    for member in members:
        member.begin(order)


def result(members):
    """The one result that all of them get."""
    results = [member.result() for member in members]
    assert len(set(results)) == 1, results
    return results[0]


def together(members, order):
    begin(members, order)
    return result(members)


class Job:
    def __init__(self, mpi, folder, *words, ranks, spare=0, options=(), net=None, **settings):
        options = [*options, *(["--spare-machines", spare] if spare else [])]
        self.tool, self.folder, self.seen = Tool(mpi), folder, set()
        self.prefix = net.prefix(net.hosts[-1]) if net else ()
        command = ["spawning/member", *words]
        settings |= {"ranks": ranks, "options": options, "cwd": folder}
        self.processes = (
            net.start(mpi, *command, **settings) if net else [mpi.start(*command, **settings)]
        )
        self.process = self.processes[0]
        self.first = self.joined(ranks + words.count(":"))

    @property
    def output(self):
        return "".join(process.output for process in self.processes)

    def _unseen(self):
        return [pid for pid in _pids_in(self.output) if pid not in self.seen]

    def started(self, count):
        """The next so many processes, which may not have reached MPI_Init."""
        eventually(lambda: len(self._unseen()) >= count, timeout=30, story=lambda: self.output)
        pids = self._unseen()[:count]
        self.seen.update(pids)
        return [Member(self, pid) for pid in pids]

    def joined(self, count):
        return sorted(self.started(count), key=lambda member: member["rank"])

    def hold(self, is_held=True):
        """Keeps new processes from MPI_Init until they are released."""
        (self.folder / "hold").touch() if is_held else (self.folder / "hold").unlink()

    def await_status(self, rank, suits):
        def is_so():
            found = self.tool.json("status", prefix=self.prefix)["rank_states"]
            return any(each["rank"] == rank and suits({"awaited": []} | each) for each in found)

        eventually(is_so, timeout=30, story=lambda: self.tool("status", prefix=self.prefix).stdout)

    def await_wait(self, rank, awaited):
        """Until one rank waits for just these others, all by their numbers in the job."""
        self.await_status(rank, lambda found: found["awaited"] == awaited)

    def await_wait_for_one(self, rank):
        """Until it waits for one new rank alone."""
        self.await_status(
            rank, lambda found: [r >= len(self.first) for r in found["awaited"]] == [True]
        )

    def finish(self, members):
        """Ends the job, which must have started no process that the test has not seen."""
        assert together(members, "finalize") == 0
        self.process.wait()
        assert not self._unseen()
