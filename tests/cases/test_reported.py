"""Runs each line of each folder's cases.txt. See README.md here."""

import os
import re
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

import pytest

from harness.launcher import Launcher

HERE = Path(__file__).parent
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


@dataclass
class Case:
    folder: str
    program: str
    set_up: str
    options: list
    arguments: list

    @property
    def name(self):
        return "-".join([f"{self.folder}/{self.program.removesuffix('.sh')}", *self.arguments])


def lines_of(pattern):
    for path in sorted(HERE.glob(pattern)):
        for line in path.read_text().splitlines():
            if line.strip() and not line.startswith("#"):
                yield path, line


def all_cases():
    """By name. A line that differs from an earlier one only in its options gets a plus."""
    cases = {}
    for path, line in lines_of("*/cases.txt"):
        program, set_up, options, arguments = map(str.strip, line.split("|"))
        case = Case(path.parent.name, program, set_up, options.split(), arguments.split())
        cases[case.name + "+" * (case.name in cases)] = case
    return cases


CASES = all_cases()
OPEN = {line.strip() for _, line in lines_of("open/*.txt")}


# These time something short.
WHOLE_CORES = {
    "epochs/held_by_third",
    "epochs/pscw_pipeline",
    "epochs/starve",
    "launch/piped_by_stdio",
}
# These read the memory or the processes of the whole host.
WHOLE_HOST = {"windows/freed_pages", "signals/term_twice_behind_env"}


def parameter(name):
    marks = []
    if name in OPEN:
        marks.append(pytest.mark.xfail(reason="a known issue", raises=Broken, strict=True))
    if name.partition("-")[0] in WHOLE_CORES | WHOLE_HOST:
        marks.append(pytest.mark.whole_cores)
    if name in WHOLE_HOST:
        marks.append(pytest.mark.cores(os.cpu_count()))
    return pytest.param(CASES[name], id=name, marks=marks)


class Broken(AssertionError):
    """The case ran, and the system was wrong."""


@pytest.fixture(scope="session")
def installed(pytestconfig):
    """The commands of an installed copy, which every user can read."""
    with tempfile.TemporaryDirectory(prefix="tidelock-cases-") as prefix:
        os.chmod(prefix, 0o755)
        build = Launcher(pytestconfig.option.build).build
        command = ["cmake", "--install", build, "--prefix", prefix]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        yield Path(prefix, "bin")


@pytest.fixture
def scratch():
    with tempfile.TemporaryDirectory(prefix="case-") as folder:
        os.chmod(folder, 0o777)
        yield Path(folder)


def test_every_open_bug_names_a_case():
    assert not OPEN - CASES.keys()


@pytest.mark.unsanitized
@pytest.mark.parametrize("case", map(parameter, CASES))
def test_case(mpi, installed, scratch, case):
    if os.geteuid() != 0:
        pytest.skip("the cases need root, for their hosts and users")
    if case.program.startswith("python_") and "MPI4PY_PYTHON" not in os.environ:
        pytest.skip("needs MPI4PY_PYTHON")
    source = HERE / case.folder / case.program
    if case.program.endswith(".sh"):
        command = [160, source, installed]
    else:
        flags = ["-O2", "-w", "-fopenmp", "-pthread"]
        mpi.spawn(installed / "mpicc", *flags, f"{source}.c", "-o", scratch / case.program).wait()
        command = [75, *AS_NOBODY, installed / "mpiexec", *case.options, f"./{case.program}"]
    settings = {
        "ENSEMBLE": str(mpi.build / "tests/mending/ensemble"),
        "PATH": f"{installed}:{os.environ['PATH']}",
        "TIDELOCK_RUN_DIR": str(scratch / "jobs"),
    }
    shell = ["bash", "-c", f'ulimit -Sc 0\n{case.set_up}\nexec timeout -k 5 "$@"', "case"]
    job = mpi.spawn(*shell, *command, *case.arguments, cwd=scratch, env=settings)
    result = job.wait(timeout=180, check=False)
    if result.returncode != 0 or set(re.findall(r" ok=([01])", result.output)) != {"1"}:
        raise Broken(str(result))
