"""Measures how long the host kept a thread from running, to tell its faults from the product's."""

import threading
import time

PERIOD = 0.02


class StallMeter:
    """A context manager. It watches the cores of the thread that enters it."""

    def __enter__(self):
        self._longest, self._last = 0, time.monotonic()
        self._over = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._over.set()
        self._thread.join()

    def _watch(self):
        while not self._over.wait(PERIOD):
            self._longest, self._last = self.longest, time.monotonic()

    @property
    def longest(self):
        """In seconds."""
        return max(self._longest, time.monotonic() - self._last - PERIOD)
