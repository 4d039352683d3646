"""A started command: its output so far, and an end for everything that it left behind."""

import contextlib
import fcntl
import os
import re
import shlex
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path


@dataclass
class Result:
    command: str
    returncode: int
    stdout: str
    stderr: str
    seconds: float

    @property
    def output(self):
        return self.stdout + self.stderr

    def __str__(self):
        return (
            f"{self.command}\nstatus {self.returncode} after {self.seconds:.1f} s\n"
            f"--- stdout\n{self.stdout[-6000:]}\n--- stderr\n{self.stderr[-6000:]}"
        )


# A failed CHECK, or a sanitizer's finding, fails a test even where a rank is expected to die.
DEFECT = re.compile(r"CHECK failed|ERROR: \w+Sanitizer|WARNING: ThreadSanitizer|runtime error: ")


def _fields_after_name(pid):
    """A stranger's name may be any bytes."""
    text = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].decode()
    return text.replace("X", "Z").split()  # a zombie shows an X while it is being reaped


def _living_processes():
    """Yields (pid, parent, session) for each process that is not a zombie."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            state, parent, _, session = _fields_after_name(pid)[:4]
            if state != "Z":
                yield int(pid), int(parent), int(session)


def _is_unused(number):
    """Whether no process, group or session has it. Only this call asks about all three."""
    with open(os.devnull) as file:
        try:
            fcntl.fcntl(file, fcntl.F_SETOWN, number)
        except ProcessLookupError:
            return True
    return False


def eventually(probe, timeout=60, story=str):
    """Returns the first result of `probe` that is true. `story` explains a failure."""
    deadline = time.monotonic() + timeout
    while not (result := probe()):
        assert time.monotonic() < deadline, f"it never happened {story()}"
        time.sleep(0.02)
    return result


def state(pid):
    """The letter for a process's state. A process that is gone counts as a zombie."""
    try:
        return _fields_after_name(pid)[0]
    except OSError:
        return "Z"


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Process:
    """Runs in a session of its own, so that its descendants can be told from everyone else's."""

    def __init__(self, command, env=None, cwd=None, stdin=""):
        words = [str(word) for word in command]
        self.command = shlex.join(words)
        self.is_checked = False
        self.events = None  # a job's event log
        self._has_left_nothing = False
        self._stdout = tempfile.TemporaryFile("a+b")
        self._stderr = tempfile.TemporaryFile("a+b")
        self._started = time.monotonic()
        with tempfile.TemporaryFile("w+") as source:
            source.write(stdin)
            source.seek(0)
            self._popen = subprocess.Popen(
                words,
                stdin=source,
                stdout=self._stdout,
                stderr=self._stderr,
                env={**os.environ, **(env or {})},
                cwd=cwd,
                start_new_session=True,
            )
        self.pid = self._popen.pid

    @staticmethod
    def _read(file):
        size = os.fstat(file.fileno()).st_size
        return os.pread(file.fileno(), size, 0).decode(errors="replace")

    @property
    def output(self):
        return self._read(self._stdout) + self._read(self._stderr)

    def _poll(self):
        """By the test's end, another test's session may have this number."""
        status = self._popen.poll()
        self._has_left_nothing |= status is not None and _is_unused(self.pid)
        return status

    def running(self):
        return self._poll() is None

    def pids(self):
        """This process and all that it started, as far as they still live, oldest first."""
        if self._has_left_nothing:
            return []
        table = list(_living_processes())
        if self._popen.returncode is not None and Path(f"/proc/{self.pid}").exists():
            return []  # the number has gone to a stranger, so nothing is left of its session
        found = {pid for pid, _, session in table if session == self.pid}
        while more := {pid for pid, parent, _ in table if parent in found} - found:
            found |= more
        return sorted(found, key=lambda pid: (pid < self.pid, pid))  # the numbers wrap around

    def signal_all(self, number):
        send_signal(self.pids(), number)

    def _result(self):
        seconds = time.monotonic() - self._started
        stdout, stderr = self._read(self._stdout), self._read(self._stderr)
        return Result(self.command, self._poll(), stdout, stderr, seconds)

    def wait_for(self, pattern, timeout=60):
        """Returns the first match of a regular expression in the output, once there is one."""
        deadline = time.monotonic() + timeout
        while True:
            hopeless = not self.running() or time.monotonic() > deadline
            if match := re.search(pattern, self.output, re.MULTILINE):
                return match
            assert not hopeless, f"never printed {pattern!r}: {self._result()}"
            time.sleep(0.01)

    def wait(self, timeout=60, check=True):
        """Waits for the end. With `check`, the status must be 0."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._popen.wait(timeout)
        result = self._result()
        assert result.returncode is not None, f"still running: {result}"
        self.check_for_defects()
        assert not check or result.returncode == 0, str(result)
        return result

    def check_for_defects(self):
        self.is_checked = True
        defect = DEFECT.search(output := self.output)
        assert not defect, f"{output[defect.start():][:3000]}\n{self._result()}"

    def kill(self):
        while pids := self.pids():
            send_signal(pids, signal.SIGKILL)
            time.sleep(0.01)
        self._popen.wait()
        self._has_left_nothing = True
