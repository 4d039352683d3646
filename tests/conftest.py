"""What every test gets: cores of its own, `mpi` and `network`, and a report when it fails."""

import contextlib
import os
import re
import shlex
import time

import pytest

from harness import evidence
from harness.cores import own_cores
from harness.launcher import ROOT, Launcher
from harness.network import Network
from harness.selection import changed_files, touched_by
from harness.stalls import StallMeter


def pytest_addoption(parser):
    parser.addoption("--build", help="the build folder (default: $TIDELOCK_BUILD, or build)")
    parser.addoption("--only", default="", help="run the tests whose full name holds this text")
    parser.addoption("--touched-since", help="run the tests that changed since this commit")
    parser.addoption("--no-skips", action="store_true", help="fail a test that would be skipped")


def pytest_configure(config):
    if config.option.build:  # a test may change the directory
        config.option.build = os.path.abspath(config.option.build)


def _name(item):
    """Without the number of its repeat."""
    name = item.nodeid
    if item.config.getoption("count", 1) > 1:
        name = re.sub(r"\[\d+-\d+\]$", "", re.sub(r"-\d+-\d+\]$", "]", name))
    return name


def _cores_wanted(item):
    """Ranks that share cores take other paths, so a parameter `ranks` gets a core for each."""
    marker = item.get_closest_marker("cores")
    parameters = item.callspec.params if hasattr(item, "callspec") else {}
    return max(marker.args[0] if marker else 4, parameters.get("ranks", 1))


def pytest_collection_modifyitems(config, items):
    since, sanitized = config.option.touched_since, Launcher(config.option.build).sanitizers
    touched = touched_by(changed_files(since)) if since else ""  # every name starts with ""
    items[:] = [
        item
        for item in items
        if config.option.only in _name(item)
        and item.nodeid.startswith(touched)
        and not (sanitized and item.get_closest_marker("unsanitized"))
    ]
    # Cores stand idle while a test waits for the other kind to end, or for many smaller ones.
    items.sort(key=lambda item: (not item.get_closest_marker("computing"), -_cores_wanted(item)))


@pytest.fixture(autouse=True)
def stall_meter(request):
    """Runs the test on cores of its own, and watches them."""
    computing = bool(request.node.get_closest_marker("computing"))
    with own_cores(_cores_wanted(request.node), computing), StallMeter() as meter:
        yield meter


@pytest.fixture(autouse=True)
def mpi(request, stall_meter):
    """mpi.run("area/program", "argument", ranks=4, machines=2) returns a Result."""
    with Launcher(request.config.option.build) as launcher:
        yield launcher


@pytest.fixture
def network():
    """network(3) returns a Network of three hosts."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **settings: stack.enter_context(Network(*arguments, **settings))


def _explanation(item):
    launcher, stall = item.funcargs["mpi"], item.funcargs["stall_meter"].longest
    found = evidence.gather(launcher)
    title = re.sub(r"\W+", "-", item.name)[:100].strip("-")
    folder = launcher.build / "failures" / f"{title}-{time.time_ns()}"
    evidence.keep(found, folder)
    build = f"BUILD={os.path.relpath(launcher.build, ROOT)}"
    sanitize = [f"SANITIZE={launcher.sanitizers}"] if launcher.sanitizers else []
    return (
        f"{evidence.excerpt(found)}"
        f"Cores {sorted(os.sched_getaffinity(0))}; the host's longest stall: {stall:.2f} s\n"
        f"Kept in {folder}\n"
        f"Run it again: {shlex.join(['make', 'test', build, *sanitize, f'T={_name(item)}'])}"
    )


def _forbid_skip(report, config):
    # pytest counts an expected failure as a skip, though the test ran.
    if report.skipped and config.option.no_skips and not hasattr(report, "wasxfail"):
        report.outcome, report.longrepr = "failed", f"may not be skipped: {report.longrepr}"


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report(collector):
    _forbid_skip((yield).get_result(), collector.config)


@pytest.hookimpl(hookwrapper=True, tryfirst=True)  # so that it sees the verdict on an xfail mark
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.failed and report.when != "teardown" and "mpi" in item.funcargs:
        report.sections.append(("Evidence", _explanation(item)))
    _forbid_skip(report, item.config)
