"""Waits for the product's threads at the points of src/base/point.hpp, and holds them there."""

import struct
from pathlib import Path

from harness.process import eventually

EVERY = 2**30


class Point:
    """Counts the arrivals from now on. It lets `skip` of them pass, and holds the next `held`."""

    def __init__(self, folder, name, skip, held):
        self.name = name
        self._skip = skip
        self._hold = Path(folder, f"{name}.hold")
        self._hold.write_bytes(struct.pack("ii", skip, skip + held))
        self._arrivals = Path(folder, name)
        draft = Path(folder, f"{name}.draft")
        draft.touch()
        draft.chmod(0o666)  # some jobs run as another user
        draft.rename(self._arrivals)

    def arrivals(self):
        """The process of each arrival so far, but for those that were skipped."""
        records = struct.iter_unpack("i", self._arrivals.read_bytes())
        return [pid for (pid,) in records][self._skip :]

    def wait(self, count=1, timeout=60):
        """Returns the process of the count-th of those, once it has come."""
        eventually(lambda: len(self.arrivals()) >= count, timeout, lambda: f"(point {self.name})")
        return self.arrivals()[count - 1]

    def release(self):
        self._hold.unlink()


class Points:
    """A test can ask for each name once, before its job starts or while that runs."""

    def __init__(self, folder):
        self._folder = folder
        self._points = {}

    def hold(self, name, skip=0, count=1):
        assert name not in self._points, f"the point {name} is in use"
        self._points[name] = Point(self._folder, name, skip, count)
        return self._points[name]

    def watch(self, name):
        return self.hold(name, count=0)

    def check_all_reached(self):
        missed = [name for name, point in self._points.items() if not point.arrivals()]
        assert not missed, f"these points were never reached: {missed}"
