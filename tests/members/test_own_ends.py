"""A member is not done if its model or a background step has failed, whatever its script says."""

import pytest

from members.conftest import Ensemble
from members.test_attempts import causes, shell
from members.test_proof import ONE


@pytest.mark.parametrize(
    "words, wanted",
    [
        ("late _exit 0", [None]),
        ("late execvp", [None]),
        ("late return 2", ["program", None]),
        ("late raise 4", ["program", None]),
        ("late raise 9", ["killed", None]),
        ("early raise 9", ["killed", None]),
    ],
)
@pytest.mark.parametrize("rest", ["| tee log", "|| exit 1"], ids=["tee", "exit"])
def test_the_models_own_end_gives_the_cause_on_an_old_kernel(
    ensemble: Ensemble, words: str, wanted: list, rest: str
) -> None:
    model = shell(f"{ensemble.mpi.program('launch/ends')} {words} {rest}")
    old_kernel = [ensemble.mpi.program("launch/without_pidfd")]
    ensemble.run(f"{ONE} --max-retries 1", command=model, prefix=old_kernel)
    assert causes(ensemble) == {"0": wanted}


def test_a_step_that_fails_at_once_is_named(ensemble: Ensemble) -> None:
    script = "(while [ -e /proc/$$ ]; do sleep .01; done; exec gzip missing) &"
    result = ensemble.run(ONE, command=shell(script), status=1)
    assert causes(ensemble) == {"0": ["program"]} and "status 1: gzip" in result.stderr


def test_a_filter_that_finds_nothing_has_not_failed(ensemble: Ensemble) -> None:
    ensemble.run(ONE, command=["bash", "-c", "exec > >(exec grep WARNING); echo all is well"])
    assert ensemble.done() == {"0": 1}


def test_a_ranks_own_failure_is_told_before_its_steps(ensemble: Ensemble) -> None:
    script = "(while [ -e /proc/$$ ]; do sleep .01; done; exit 4) & exit 3"
    assert "status 3" in ensemble.run(ONE, command=shell(script), status=1).stderr


@pytest.mark.parametrize("rest", ["| tee log", "; exit $?"], ids=["tee", "exit"])
@pytest.mark.parametrize("words, status", [("return 2", 2), ("raise 9", 0), ("_exit 0", 0)])
def test_a_team_starts_again_only_if_its_model_was_killed(
    mpi, tmp_path, words: str, status: int, rest: str
) -> None:
    model = f"{mpi.program('launch/ends')} late {words} {rest}"
    script = f"export TIDELOCK_ATTEMPT=$(echo >> starts; wc -l < starts); {model}"
    command = [mpi.mpiexec, "-n", 1, "--team-size", 1, *shell(script)]
    job = mpi.spawn(mpi.program("launch/without_pidfd"), *command, cwd=tmp_path)
    assert job.wait(check=False).returncode == status
    assert (tmp_path / "starts").read_text().count("\n") == (2 if words == "raise 9" else 1)
