"""A program's own end counts, whatever its wrapper makes of it, and whatever the kernel tells."""

import pytest

HIDING = '"$@" | cat'
PASSING = '"$@"; exit $?'
EXECS = ["execl", "execlp", "execle", "execv", "execvp", "execve", "execvpe", "fexecve"]


@pytest.fixture(params=["old_kernel", "this_kernel"])
def wrapped(mpi, request):
    prefix = [mpi.program("launch/without_pidfd")] if request.param == "old_kernel" else []

    def run(script, words):
        command = ["sh", "-c", script, "sh", mpi.program("launch/ends"), *words.split()]
        return mpi.spawn(*prefix, mpi.mpiexec, *command).wait(check=False)

    return run


@pytest.mark.parametrize("how", ["return", "_exit", "_Exit", "quick_exit"])
def test_an_exit_code_counts_under_a_script_that_hides_it(wrapped, how):
    for when, code, status in ("late", 0, 0), ("late", 3, 3), ("early", 3, 3), ("early", 0, 1):
        assert wrapped(HIDING, f"{when} {how} {code}").returncode == status


@pytest.mark.parametrize("when", ["early", "late"])
@pytest.mark.parametrize("signal", [9, 4])
def test_so_does_a_signal(wrapped, when, signal):
    result = wrapped(HIDING, f"{when} raise {signal}")
    assert result.returncode == 128 + signal and f"signal {signal}" in result.stderr


@pytest.mark.parametrize("how", ["children 9", "failed_exec 9", "destructor", "flush"])
def test_nothing_passes_for_the_end_before_it_has_come(wrapped, how):
    assert wrapped(HIDING, f"late {how}").returncode == 137


def test_a_program_may_become_another(wrapped):
    for how in EXECS:
        result = wrapped(HIDING, f"late {how}")
        assert (result.returncode, result.stdout) == (0, "became another\n"), how


def test_a_scripts_own_failure_counts_too(wrapped):
    assert wrapped('"$@"; exit 5', "late return 0").returncode == 5


def test_a_script_may_name_the_signal(wrapped):
    assert wrapped(PASSING, "early raise 15").returncode == 143


def test_a_script_that_is_slow_to_end_does_not_change_the_status(wrapped):
    assert wrapped('"$@"; exec sleep 600', "early _exit 3").returncode == 3


def test_a_program_may_outlive_its_parent(wrapped):
    orphan = 'until [ $(ps -o ppid= -p $$) = $0 ]; do sleep .02; done; exec "$@"'
    script = f"""(sh -c '{orphan}' $PPID "$@" &) | cat"""
    assert wrapped(script, "late _exit 0").returncode == 0
    assert wrapped(script, "late _exit 3").returncode == 3
