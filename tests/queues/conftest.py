"""Jobs whose takers wait for cues."""

import pytest

from queues.support import PROGRAM


@pytest.fixture
def cued(mpi, tmp_path):
    """Starts a job whose takers hold each task until finish() is called for it, or for all."""

    def start(*words, **layout):
        job = mpi.start(PROGRAM, "works", f"cues={tmp_path}", *words, **layout)
        job.finish = lambda task="all": (tmp_path / str(task)).touch()
        return job

    return start
