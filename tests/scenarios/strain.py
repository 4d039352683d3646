"""What the host bore while a scenario ran."""

import os
import re
import threading
from pathlib import Path


class Strain(threading.Thread):
    """A context manager that notes the host's highest load and its lowest free memory."""

    def __enter__(self):
        self._over = threading.Event()
        self._loads, self._free = [], []
        self._sample()
        self.start()
        return self

    def __exit__(self, *_):
        self._over.set()
        self.join()

    def _sample(self):
        self._loads.append(os.getloadavg()[0])
        available = re.search(r"MemAvailable:\s*(\d+)", Path("/proc/meminfo").read_text())
        self._free.append(int(available[1]) / 2**20)

    def run(self):
        while not self._over.wait(0.5):
            self._sample()

    @property
    def figures(self):
        return {
            "load_before": self._loads[0],
            "highest_load": max(self._loads),
            "memory_gib": self._free[0] - min(self._free),
        }
