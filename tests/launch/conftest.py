"""Fixtures for the launcher's tests."""

import contextlib
import secrets
import socket

import pytest

from launch.support import Tool


@pytest.fixture(autouse=True)
def run_dir(tmp_path, monkeypatch):
    """Keeps each test's jobs apart, so that `tidelock` finds no others."""
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    monkeypatch.chdir(tmp_path)
    return tmp_path / "run"


@pytest.fixture
def tool(mpi):
    return Tool(mpi)


@pytest.fixture
def go(tmp_path):
    """The file whose appearance lets the subject finish."""
    return tmp_path / "go"


@pytest.fixture
def key_file(tmp_path):
    (tmp_path / "key").touch(mode=0o600)
    (tmp_path / "key").write_text(secrets.token_hex(32) + "\n")
    return tmp_path / "key"


@pytest.fixture
def loopback():
    """Four loopback addresses that no other test uses, so that their ports are all free."""
    with socket.socket(socket.AF_UNIX) as claim:
        while not claim.getsockname():
            subnet = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}"
            with contextlib.suppress(OSError):  # another test has it
                claim.bind(f"\0tidelock-test-{subnet}")
        yield [f"{subnet}.{host}" for host in range(1, 5)]


@pytest.fixture
def mpiexec(mpi):
    """Runs mpiexec with exactly these arguments."""

    def run(*arguments, check=True, **settings):
        return mpi.spawn(mpi.mpiexec, *arguments, **settings).wait(check=check)

    return run
