"""Counts the processor time of this thread and all that it starts, even orphans that are killed."""

import ctypes
import os
import platform
import struct

PERF_EVENT_OPEN = {"x86_64": 298, "aarch64": 241}
SOFTWARE, TASK_CLOCK, INHERIT, CLOSE_ON_EXEC = 1, 1, 2, 8


class ProcessorTime:
    """A context manager."""

    def __enter__(self):
        settings = struct.pack("IIQ24xQ16x", SOFTWARE, 64, TASK_CLOCK, INHERIT)
        libc, call = ctypes.CDLL(None, use_errno=True), PERF_EVENT_OPEN[platform.machine()]
        self._counter = libc.syscall(call, settings, 0, -1, -1, CLOSE_ON_EXEC)
        if self._counter < 0:
            raise OSError(ctypes.get_errno(), "perf_event_open")
        return self

    def __exit__(self, *_):
        self.seconds = struct.unpack("Q", os.read(self._counter, 8))[0] / 1e9
        os.close(self._counter)
