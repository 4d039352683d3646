"""The fixture `case`, which runs one case of this folder's program as the contract's does."""

import pytest

from contract.stagehand import Cues, run_case


@pytest.fixture
def case(mpi, request, tmp_path):
    def network(count):
        return request.getfixturevalue("network")(count)

    def run(*words, options=(), **settings):
        options = ["--events", tmp_path / "events", *options]
        settings |= {"options": options, "network": network, "program": "mirrors/cases"}
        return run_case(mpi, Cues(tmp_path), *words, **settings)

    return run
