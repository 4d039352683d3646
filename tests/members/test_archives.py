"""A done member that was archived stays done, and one that a backup lacks does not."""

import shutil

import pytest

from harness.process import eventually
from members.conftest import Ensemble
from members.test_attempts import causes, read, shell

ONE = "--members 1 -n 1 --slots 1"
TWO = "--members 2 -n 1 --slots 1"
MODEL = {"command": shell("echo result")}


@pytest.mark.parametrize("copied", ["nothing", "its empty attempt"])
def test_a_backup_that_spans_two_runs_vouches_for_no_member_that_it_lacks(
    ensemble: Ensemble, copied: str
) -> None:
    ensemble.run(ONE, **MODEL)
    backup = shutil.copytree(ensemble.state, ensemble.home / "backup", symlinks=True)
    if copied != "nothing":
        (backup / "1/1").mkdir(parents=True)
    for _ in range(2):
        ensemble.run(TWO, **MODEL)
    shutil.rmtree(backup / ".tidelock")
    (ensemble.state / ".tidelock").rename(backup / ".tidelock")
    shutil.rmtree(ensemble.state)
    backup.rename(ensemble.state)
    ensemble.run(TWO, **MODEL)
    assert causes(ensemble) == {"0": [None], "1": ["stopped", None]}
    assert read(ensemble, "1/done/stdout") == "result\n"


@pytest.mark.parametrize("runs", [1, 2])
def test_a_backup_that_took_the_hidden_files_last_gives_itself_away(
    ensemble: Ensemble, runs: int
) -> None:
    """Member 0 was archived before it began, 1 was running, and it never saw 2."""
    options = "--members 3 -n 1 --slots 1"
    wait = "[ $TIDELOCK_MEMBER != 1 ] || while [ -e $HOLD ]; do sleep 0.02; done"
    model = shell(f"echo start; {wait}; echo result")
    ensemble.run(ONE, command=model)
    ensemble.hold.touch()
    run = ensemble.start(options, command=model)
    eventually(lambda: read(ensemble, "1/1/stdout"))
    backup = shutil.copytree(ensemble.state / "1", ensemble.home / "backup")
    ensemble.hold.unlink()
    ensemble.end(run, 0)
    for _ in range(runs - 1):
        ensemble.run(options, command=model)
    for member in "012":
        shutil.rmtree(ensemble.state / member)
    backup.rename(ensemble.state / "1")
    ensemble.run(options, command=model)
    assert causes(ensemble) == {"0": [None], "1": ["stopped", None], "2": ["stopped", None]}
    assert read(ensemble, "2/done/stdout") == "start\nresult\n"


@pytest.mark.parametrize("runs", [1, 2])
@pytest.mark.parametrize("left", ["nothing", "a file", "folders", "empty things", "its first mark"])
def test_an_archived_member_stays_done(ensemble: Ensemble, left: str, runs: int) -> None:
    for _ in range(runs):
        ensemble.run(ONE, **MODEL)
    member = ensemble.state / "0"
    for path in [path for path in member.rglob("*") if path.is_symlink() or path.is_file()]:
        is_kept = {
            "empty things": path.lstat().st_size == 0,
            "its first mark": path.name == ".prepared-1",
        }
        if not is_kept.get(left):
            path.unlink()
    if left == "its first mark":
        (member / "1").rmdir()
    if left in ("nothing", "a file"):
        shutil.rmtree(member)
    if left == "a file":
        member.write_text("on tape")
    ensemble.run(ONE, **MODEL)
    assert causes(ensemble) == {"0": [None]} and not ensemble.done()


def test_a_note_in_a_members_place_does_not_hold_up_the_next_leader(ensemble: Ensemble) -> None:
    ensemble.hold.touch()
    model = shell(f"[ $TIDELOCK_MEMBER = 0 ] || exec {ensemble.model}")
    run = ensemble.start("--members 4 -n 1 --machines 3 --slots 1", command=model)
    eventually(lambda: (ensemble.state / "0/done").is_symlink())
    ensemble.await_running("1/1", "2/1", "3/1")
    (ensemble.state / "0").rename(ensemble.home / "archive")
    (ensemble.state / "0").write_text("on tape")
    ensemble.tool("fault", "kill", "--machine", "0")
    run.wait_for("crashed")
    ensemble.hold.unlink()
    ensemble.end(run, 0)
    assert ensemble.done().keys() == set("123") and causes(ensemble)["0"] == [None]


def test_an_attempt_that_was_renamed_to_a_number_makes_no_other_folders(ensemble: Ensemble) -> None:
    model = shell("[ $TIDELOCK_ATTEMPT != 1 ]")
    ensemble.run(ONE, command=model, status=1)
    (ensemble.state / "0/1").rename(ensemble.state / "0/2027")
    ensemble.run(ONE, "--retry-failed", command=model)
    assert ensemble.attempts() == {"0": 2}


def test_a_remnant_of_one_member_runs_no_other_again(ensemble: Ensemble) -> None:
    ensemble.run(TWO, **MODEL)
    for member in "01":
        shutil.rmtree(ensemble.state / member)
    (ensemble.state / "0/1").mkdir(parents=True)
    (ensemble.state / "0/1/core").write_text("left out")
    ensemble.run(TWO, **MODEL)
    assert causes(ensemble)["1"] == [None]


def test_a_copy_of_the_records_alone_knows_what_had_been_archived(ensemble: Ensemble) -> None:
    for _ in range(2):
        ensemble.run(ONE, **MODEL)
    shutil.rmtree(ensemble.state / "0")
    ensemble.run(ONE, **MODEL)
    [stamp] = ensemble.state.glob(".run-*")
    stamp.unlink()
    ensemble.run(ONE, **MODEL)
    assert causes(ensemble) == {"0": [None]}


def test_the_deleted_folder_of_a_failed_prepare_command_stays_away(ensemble: Ensemble) -> None:
    ensemble.run(ONE, "--prepare", "false", status=1, **MODEL)
    shutil.rmtree(ensemble.state / "0/1")
    ensemble.run(ONE, "--retry-failed", **MODEL)
    assert ensemble.done() == {"0": 2} and not (ensemble.state / "0/1").exists()


def test_a_check_may_print_after_it_has_removed_its_folder(ensemble: Ensemble) -> None:
    ensemble.run(ONE, "--check", "rm -r $PWD; echo archived", **MODEL)
    assert causes(ensemble) == {"0": [None]}
