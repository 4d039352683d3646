"""Ways to hold a process still without a signal."""

import contextlib
import ctypes
import os
import re
import secrets
from pathlib import Path

import pytest

from harness.process import eventually


class Debugger:
    """Stops one thread as a debugger does, which the thread's parent is not told of."""

    CONTINUE, DETACH, SEIZE, INTERRUPT, ANY_THREAD = 7, 17, 0x4206, 0x4207, 0x40000000

    def __init__(self, thread):
        self._thread = thread

    def _request(self, request):
        return ctypes.CDLL(None).ptrace(request, self._thread, None, None)

    def _stop(self):
        assert self._request(self.INTERRUPT) == 0
        os.waitpid(self._thread, self.ANY_THREAD)

    def step(self):
        self._request(self.CONTINUE)
        self._stop()

    def __enter__(self):
        if self._request(self.SEIZE) != 0:
            pytest.skip("may not trace processes")
        self._stop()
        return self

    def __exit__(self, *_):
        if self._request(self.DETACH) != 0:
            os.waitpid(self._thread, self.ANY_THREAD)


@contextlib.contextmanager
def frozen(pid, kind):
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    roots = [m[1] for m in mounts if m[2] == kind and (kind == "cgroup2" or "freezer" in m[3])]
    if not roots or not os.access(roots[0], os.W_OK):
        pytest.skip("may not make control groups of this kind")
    file, on, off = {
        "cgroup": ("freezer.state", "FROZEN", "THAWED"),
        "cgroup2": ("cgroup.freeze", "1", "0"),
    }[kind]
    hierarchy = "freezer" if kind == "cgroup" else ""
    own = re.search(rf"^\d+:{hierarchy}:/(.*)", Path("/proc/self/cgroup").read_text(), re.M)[1]
    group = Path(roots[0], own, f"tidelock-{secrets.token_hex(4)}")
    group.mkdir()
    try:
        (group / "cgroup.procs").write_text(str(pid))
        (group / file).write_text(on)
        sign = {"cgroup": file, "cgroup2": "cgroup.events"}[kind]
        eventually(lambda: re.search("FROZEN|frozen 1", (group / sign).read_text()))
        yield
    finally:
        (group / file).write_text(off)
        with contextlib.suppress(ProcessLookupError):
            (group.parent / "cgroup.procs").write_text(str(pid))
        eventually(lambda: not (group / "cgroup.procs").read_text())
        group.rmdir()
