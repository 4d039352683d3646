"""The fixture `case`, which runs one case of this folder's program as the contract's does."""

import tempfile
from pathlib import Path

import pytest

from contract.stagehand import Cues, run_case


@pytest.fixture
def case(mpi, request, tmp_path):
    def network(count):
        return request.getfixturevalue("network")(count)

    def run(*words, options=(), **settings):
        cues = Cues(Path(tempfile.mkdtemp(dir=tmp_path)))
        options = ["--events", cues.folder / "events", *options]
        settings |= {"options": options, "network": network, "program": "mirrors/cases"}
        return run_case(mpi, cues, *words, **settings)

    return run
