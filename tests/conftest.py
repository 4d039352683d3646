"""Fixtures for every test: `mpi` runs jobs, and `network` makes separate hosts."""

import contextlib
import os

import pytest

from harness.launcher import Launcher
from harness.network import Network


def pytest_addoption(parser):
    parser.addoption("--build", help="the build folder (default: $TIDELOCK_BUILD, or build)")


@pytest.fixture
def mpi(request):
    """mpi.run("area/program", "argument", ranks=4, machines=2) returns a Result."""
    with Launcher(request.config.getoption("--build")) as launcher:
        if request.node.get_closest_marker("unsanitized") and launcher.sanitizers:
            pytest.skip("needs a build without sanitizers")
        yield launcher


@pytest.fixture
def network():
    """network(3) returns a Network of three hosts."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **settings: stack.enter_context(Network(*arguments, **settings))
