from functools import partial

import pytest

from spawning.members import Job


@pytest.fixture
def start(mpi, tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    return partial(Job, mpi, tmp_path)
