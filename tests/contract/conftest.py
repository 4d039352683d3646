"""The fixture `case`, which runs one case of the contract's program."""

from functools import partial

import pytest

from contract.stagehand import Cues, run_case


@pytest.fixture
def case(mpi, request, tmp_path):
    """case("name", layout, setting=value) passes only if every rank that should finish does."""

    def network(count):
        return request.getfixturevalue("network")(count)

    return partial(run_case, mpi, Cues(tmp_path), network=network)
