"""One rule judges the end of a job, of a team and of a member, also after an earlier restart."""

import itertools
import os
from pathlib import Path

import pytest

from harness.launcher import ROOT

each = pytest.mark.parametrize

KINDS = ["job", "team", "team-again", "member", "member-again"]
HIDING = '"$@" | cat'
PASSING = '"$@"; exit $?'
BARE = 'exec "$@"'
AFTER_SCRIPT = "while [ -e /proc/$$ ]; do sleep .02; done"


@pytest.fixture
def run(mpi):
    """Checks the status of a script in one kind of world. A failed member gives its run 1."""

    def check(kind, status, script, *command, ranks=1, env=None):
        world, _, again = kind.partition("-")
        first = "sleep 600 & if mkdir first; then kill -9 $$; fi; kill $!; " if again else ""
        script = (
            f"unset TIDELOCK_ATTEMPT; {first.replace('first', str(Path.cwd() / 'first'))}{script}"
        )
        start = {
            "job": [mpi.mpiexec],
            "team": [mpi.mpiexec, "--team-size", ranks, "--max-restarts", 1],
            "member": [mpi.build / "bin/tidelock", "ensemble", "--state", "runs", "--members", 1]
            + ["--max-retries", 0, "--max-restarts", 1, "--slots", ranks],
        }[world]
        words = ["-n", ranks, "--linger", 2, *["--"] * (world == "member"), "bash", "-c", script]
        result = mpi.spawn(*start, *words, "bash", *command, env=env).wait(check=False)
        assert result.returncode == (min(status, 1) if world == "member" else status), str(result)
        return result

    return check


# The program's own ends, under a script that passes them on, hides them or has gone.
ENDS = [
    (BARE, "late return 0", 0),
    (HIDING, "late return 0", 0),
    (PASSING, "late return 3", 3),
    (HIDING, "late _exit 3", 3),
    (HIDING, "early _exit 0", 1),
    (BARE, "early _exit 3", 3),
    (BARE, "early abort 7", 7),
    (HIDING, "early abort 0", 1),
    (HIDING, "early raise 4", 132),
    (PASSING, "late raise 4", 132),
    (BARE, "early raise 9", 137),
    (HIDING, "late raise 9", 137),
    (PASSING, "early raise 15", 143),
    ('"$@"; exit 5', "late return 0", 5),
    ('"$@"; exec sleep 600', "early _exit 3", 3),
]


def dealt(ends, kinds_each):
    """Each end in so many kinds of world, which take turns."""
    kinds = itertools.cycle(KINDS)
    return [(next(kinds), *end) for end in ends for _ in range(kinds_each)]


@each(("kind", "script", "end", "status"), dealt(ENDS, 3))
def test_a_programs_end(mpi, run, kind, script, end, status):
    run(kind, status, script, mpi.program("launch/ends"), *end.split())


@pytest.mark.unsanitized
@each(
    ("kind", "script", "end", "status"),
    dealt([*ENDS, (HIDING, "early throw 0", 1), (BARE, "early exit 3", 3)], 2),
)
def test_a_python_scripts_end(mpi, run, kind, script, end, status):
    if "MPI4PY_PYTHON" not in os.environ:
        pytest.skip("needs MPI4PY_PYTHON")
    env = {"PYTHONPATH": str(ROOT / "python"), "LD_LIBRARY_PATH": str(mpi.build / "lib")}
    command = os.environ["MPI4PY_PYTHON"], "-B", Path(__file__).with_name("ends.py")
    run(kind, status, script, *command, *end.split(), env=env)


@each("kind", KINDS)
@each(
    ("script", "status"),
    [
        (f"({AFTER_SCRIPT}; exit 3) &", 1),
        (f"({AFTER_SCRIPT}; sh -c 'kill -ILL $$') &", 1),
        ("sleep 600 &", 1),
        (f"({AFTER_SCRIPT}; sleep .5) &", 0),
        ("sleep 600 & kill $!", 0),
        ("sleep 600 & kill -9 $!", 0),
        ("(exit 3) & wait", 0),
        ("exec > >(exec grep WARNING); echo all is well", 0),
        ("exec > >(cat > /dev/full); echo lost", 1),
    ],
    ids=["fails", "crashes", "stays", "slow", "term", "kill", "awaited", "grep", "full"],
)
def test_a_background_steps_end(mpi, run, kind, script, status):
    run(kind, status, f'"$@"; {script}', mpi.program("launch/ends"), "late", "return", "0")


@each(
    ("kind", "call", "status"),
    [
        *(("job", call, 139) for call in ("team", "state", "queue", "window", "drop")),
        ("job", "failed", 0),
        ("team", "queue", 139),
        ("team", "failed", 139),
        ("member", "failed", 139),
    ],
)
def test_only_a_call_for_failures_excuses_a_crash_and_only_in_a_job(mpi, run, kind, call, status):
    run(kind, status, BARE, mpi.program("launch/bereft"), call, ranks=2)
