"""One binary on Tidelock and on MPICH 5, whose installation $MPICH_PREFIX names."""

import os
import re
from pathlib import Path

import pytest

SOURCE = Path(__file__).with_name("random_rma.c")
SEEDS = (0, 9)
pytestmark = pytest.mark.unsanitized


@pytest.fixture
def mpich():
    if "MPICH_PREFIX" not in os.environ:
        pytest.skip("needs MPICH_PREFIX")
    return Path(os.environ["MPICH_PREFIX"])


def test_header_agrees_with_mpichs(mpi, mpich, tmp_path):
    theirs = re.sub(r"/\*.*?\*/", "", (mpich / "include/mpi_abi.h").read_text(), flags=re.DOTALL)
    names = re.findall(r"^(?:#define| +) (MPI_[A-Z0-9_]+) +[=(\dM]", theirs, re.MULTILINE)
    prototypes = re.findall(r"^\w+ P?MPI_\w+\(.*\);", theirs, re.MULTILINE)
    assert len(names) > 350 and len(prototypes) > 1300
    # Taking each routine's address shows that it is declared, and declaring it again checks how.
    addresses = ",".join(re.split(r"[ (]", prototype)[1] for prototype in prototypes)
    prints = "".join(f'printf("{name} %ld\\n", (long){name});' for name in names)
    program = (
        f"#include <stdio.h>\n#include <mpi.h>\nvoid* all[] = {{{addresses}}};"
        f"{''.join(prototypes)} int main(void) {{ {prints} }}"
    )
    values = []
    for prefix, compiler in (mpich, "mpicc_abi"), (mpi.build, "mpicc"):
        settings = {"MPICH_CC": "gcc", "LD_LIBRARY_PATH": str(prefix / "lib")}
        command = [prefix / "bin" / compiler, "-xc", "-", "-o", tmp_path / "values"]
        mpi.spawn(*command, stdin=program, env=settings).wait()
        values.append(mpi.spawn(tmp_path / "values", env=settings).wait().stdout.splitlines())
    assert values[0] == values[1]


@pytest.mark.parametrize("built_with", ["MPICH", "Tidelock"])
def test_random_programs_give_the_same_results(mpi, mpich, network, tmp_path, built_with):
    compiler = {"MPICH": mpich / "bin/mpicc_abi", "Tidelock": mpi.build / "bin/mpicc"}[built_with]
    binary = tmp_path / "random_rma"
    mpi.spawn(compiler, "-O2", SOURCE, "-o", binary, env={"MPICH_CC": "gcc"}).wait()

    # MPICH listens on every interface that it finds, so it gets a host of its own.
    launcher = [*network(1).prefix(0), mpich / "bin/mpiexec", "-hosts", "127.0.0.1", "-n", 4]
    settings = {"LD_LIBRARY_PATH": str(mpich / "lib"), "MPIR_CVAR_CH4_PROGRESS_THROTTLE": "1"}
    library, *expected = mpi.spawn(*launcher, binary, *SEEDS, env=settings).wait(300).stdout.split()
    assert library == "MPICH" and len(set(expected[2::3])) == SEEDS[1]

    for machines in 1, 2, 4:
        settings = {"LD_LIBRARY_PATH": str(mpi.build / "lib")}
        result = mpi.run(binary, *SEEDS, ranks=4, machines=machines, env=settings)
        assert result.stdout.split() == ["Tidelock", *expected]


@pytest.mark.parametrize("compiler", ["mpicc", "mpicc_abi"])
def test_a_program_that_loads_mpich_is_not_run_as_separate_jobs(mpi, mpich, tmp_path, compiler):
    binary = tmp_path / "random_rma"
    mpi.spawn(mpich / "bin" / compiler, SOURCE, "-o", binary, env={"MPICH_CC": "gcc"}).wait()
    settings = {"LD_LIBRARY_PATH": str(mpich / "lib")}
    result = mpi.run(binary, 0, 1, ranks=4, machines=2, env=settings, check=False)
    assert result.returncode == 1 and result.stdout == ""
    assert "has started MPICH" in result.stderr and f"{mpi.build}/bin/mpicc" in result.stderr


def test_a_build_that_names_mpichs_folder_still_gets_tidelock(mpi, mpich, tmp_path):
    binary, folder = tmp_path / "random_rma", mpich / "lib"
    flags = [f"-L{folder}", f"-Wl,-rpath,{folder}"]
    mpi.spawn(mpi.build / "bin/mpicc", *flags, SOURCE, "-o", binary).wait()
    assert mpi.run(binary, 0, 1, ranks=4).stdout.startswith("Tidelock")
