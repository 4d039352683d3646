"""The programs that recover by themselves compile, and print what the manual says."""

import re
import shlex
import shutil

import pytest

from harness.launcher import ROOT

PAGES = "".join((ROOT / "docs" / page).read_text() for page in ("new-ranks.md", "repairing.md"))
SESSIONS = re.findall(r"```console\n\$ (.*)\n\$ (.*)\n([^`]*)```", PAGES)


@pytest.fixture
def shell(mpi, tmp_path):
    for example in "channel", "stations":
        shutil.copytree(ROOT / "examples" / example, tmp_path, dirs_exist_ok=True)

    def run(line, check=True):
        tool, *arguments = shlex.split(line)
        return mpi.spawn(mpi.build / "bin" / tool, *arguments, cwd=tmp_path).wait(check=check)

    return run


@pytest.mark.parametrize("session", range(4))
def test_the_page_s_output(mpi, shell, session):
    build, launch, output = SESSIONS[session]
    if build.startswith("mpifort") and not list((mpi.build / "lib").glob("*fortran*")):
        pytest.skip("needs the Fortran bindings")
    shell(build + " -Wall -Werror")
    assert sorted(shell(launch).stdout.splitlines()) == sorted(output.splitlines())


def test_the_ordinary_program_ends_at_a_death(shell):
    build, launch, _ = SESSIONS[2]
    shell(build)
    result = shell(launch + " die", check=False)
    assert result.returncode != 0
    assert "rank 2" in result.stderr
    assert "stations" not in result.stdout


def test_a_death_just_before_the_last_output_is_made_good(mpi, shell, tmp_path):
    build, launch, _ = SESSIONS[1]
    if not list((mpi.build / "lib").glob("*fortran*")):
        pytest.skip("needs the Fortran bindings")
    model = tmp_path / "channel.f90"
    # No checkpoint follows this last step, so only the agreement can notice.
    source = model.read_text().replace("steps = 200", "steps = 210")
    death = "if (me == 0 .and. step == steps) call kill(getpid(), 9)\n"
    model.write_text(source.replace("if (err /= 0) return\n", f"if (err /= 0) return\n{death}"))
    shell(build)
    result = shell(launch.removesuffix(" die"))
    assert "rank 0" in result.stderr and "highest water" in result.stdout, result


@pytest.mark.parametrize("before", ["MPI_Win_create", "MPIX_Win_restore", "MPIX_Comm_agree"])
def test_a_death_at_the_start_or_the_end_is_made_good(mpi, shell, tmp_path, before):
    build, launch, output = SESSIONS[1]
    if not list((mpi.build / "lib").glob("*fortran*")):
        pytest.skip("needs the Fortran bindings")
    program, call = tmp_path / "resilient.f90", f"call {before}("
    death = "if (me == 1) call kill(getpid(), 9)\n"
    program.write_text(program.read_text().replace(call, death + call))
    shell(build)
    result = shell(launch.removesuffix(" die"))
    assert "rank 1" in result.stderr and output.splitlines()[-1] in result.stdout, result
