"""What every test gets: cores of its own, `mpi` and `network`, and a report when it fails."""

import contextlib
import math
import os
import re
import shlex
import tempfile
import time

import pytest
from xdist.scheduler import LoadScheduling

from harness import costs, evidence
from harness.cores import WHOLE, own_cores
from harness.launcher import ROOT, Launcher
from harness.network import Network
from harness.points import Points
from harness.processor_time import ProcessorTime
from harness.selection import changed_files, touched_by
from harness.stalls import StallMeter

MOST_LOAD_TO_SHARE = 0.5
# These folders' tests get the marker `core`.
CORE = "accounts contract disk fuzz mirrors queues simulator state teams unit".split()


def pytest_addoption(parser):
    parser.addoption("--build", help="the build folder (default: $TIDELOCK_BUILD, or build)")
    parser.addoption("--only", default="", help="run the tests whose full name holds this text")
    parser.addoption("--touched-since", help="run the tests that changed since this commit")
    parser.addoption("--no-skips", action="store_true", help="fail a test that would be skipped")
    parser.addoption("--record-costs", help="add each test's times to this file")
    parser.addoption("--delays", action="store_true", help="hold up threads at random")
    parser.addoption("--delay-seed", default="1", help="for --delays; each repeat varies it")


def pytest_configure(config):
    if config.option.build:  # a test may change the directory
        config.option.build = os.path.abspath(config.option.build)


class InOrder(LoadScheduling):
    """Keeps tests in one queue. A worker needs to know only its next one."""

    dealt = False

    def _deal(self):
        """Each worker begins with two. If they were neighbours, one would get the two longest."""
        count = len(self.nodes)
        if len(self.pending) >= 2 * count:
            pairs = zip(self.pending[:count], reversed(self.pending[count : 2 * count]))
            self.pending[: 2 * count] = [test for pair in pairs for test in pair]
        self.dealt = True

    def _send_tests(self, node, num):
        if not self.dealt:
            self._deal()
        super()._send_tests(node, min(num, 2 - len(self.node2pending[node])))


def pytest_xdist_make_scheduler(config, log):
    return InOrder(config, log)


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


def _kind_of_build(config):
    return "sanitized" if Launcher(config.option.build).sanitizers else "plain"


def _shares_wanted(item):
    """Enough even if all its load falls on one core, as mpiexec binds ranks to the first."""
    if item.get_closest_marker("whole_cores"):
        return WHOLE
    return max(1, math.ceil(item.cost.load * WHOLE))


def _turn(item):
    """Cores stand idle while a test waits for the other kind to end, or for many smaller ones."""
    whole_cores = _cores_wanted(item) if item.get_closest_marker("whole_cores") else 0
    return not item.get_closest_marker("computing"), -whole_cores, -item.cost.seconds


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
    recorded = costs.recorded(_kind_of_build(config))
    for item in items:
        item.cost = recorded[_name(item)]
        if item.path.parent.name in CORE:
            item.add_marker("core")
        if item.cost.load > MOST_LOAD_TO_SHARE or item.get_closest_marker("computing"):
            item.add_marker("whole_cores")
    items.sort(key=_turn)


@contextlib.contextmanager
def _recording(item):
    started = time.monotonic()
    with ProcessorTime() as used:
        yield
    names = item.config.option.record_costs, _kind_of_build(item.config), _name(item)
    costs.record(*names, time.monotonic() - started, used.seconds)


@pytest.fixture(autouse=True)
def stall_meter(request):
    """Runs the test on the cores that it was lent, and watches them."""
    item = request.node
    computing = bool(item.get_closest_marker("computing"))
    with (
        own_cores(_cores_wanted(item), computing, _shares_wanted(item)),
        _recording(item) if item.config.option.record_costs else contextlib.nullcontext(),
        StallMeter() as meter,
    ):
        yield meter


def _preload(launcher, monkeypatch, name):
    """Into every program that the test starts."""
    library = launcher.program(f"preload/lib{name}.so")
    assert library.exists(), f"the target {name} has not been built"
    monkeypatch.setenv("LD_PRELOAD", str(library), prepend=":")
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")


@pytest.fixture(autouse=True)
def mpi(request, stall_meter, monkeypatch):
    """mpi.run("area/program", "argument", ranks=4, machines=2) returns a Result."""
    option = request.config.option
    with Launcher(option.build) as launcher:
        if option.delays:
            _preload(launcher, monkeypatch, "delays")
            monkeypatch.setenv("TEST_DELAYS", f"{option.delay_seed} {request.node.name}")
        yield launcher


@pytest.fixture
def preload(mpi, monkeypatch):
    """preload("name") loads that library of preload/ into every program that the test starts."""
    return lambda name: _preload(mpi, monkeypatch, name)


@pytest.fixture
def points(mpi, monkeypatch):
    """points.hold("name") returns a Point. The test fails if one is never reached."""
    with tempfile.TemporaryDirectory(prefix="tidelock-points-") as folder:
        os.chmod(folder, 0o755)
        _preload(mpi, monkeypatch, "points")
        monkeypatch.setenv("TEST_POINTS", folder)
        yield (asked := Points(folder))
        asked.check_all_reached()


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
