import json
import shutil
from pathlib import Path

import pytest

from harness.cases import everyone, passed
from harness.faults import Job
from harness.process import eventually

EVERY_OFFER = ["--checkpoint-every", 0]


def events(job, kind):
    lines = job.events.read_text().split("\n")[:-1] if job.events.exists() else []
    return [record for record in map(json.loads, lines) if record["event"] == kind]


@pytest.mark.parametrize("options", [[], ["--checkpoint-every", 0.2]], ids=["paced", "fixed"])
def test_offers_become_whole_saves(mpi, options):
    words = ["offers_become_whole_saves", f"saves={5 if options else 1}"]
    result = mpi.run("state/offers", *words, ranks=3, machines=2, options=options, timeout=120)
    assert passed(result) == everyone(3)


def test_an_offered_save_needs_no_further_call_and_is_an_event(mpi, tmp_path):
    words = ["an_offered_save_needs_no_further_call", f"cue={tmp_path}/cue"]
    job = mpi.start("state/offers", *words, ranks=2, machines=2, options=EVERY_OFFER)
    [save] = eventually(lambda: events(job, "save"))
    assert (save["name"], save["step"], save["rank"]) == ("run", 5, 0)
    assert 24e6 < save["bytes"] < 24.01e6 and save["pause"] > 0 and save["seconds"] > 0
    (tmp_path / "cue").touch()
    result = job.wait()
    assert passed(result) == everyone(2) and result.stderr == ""


def test_later_jobs_go_on_from_the_last_offer(mpi, tmp_path):
    options = [*EVERY_OFFER, "--checkpoint-dir", tmp_path / "saves"]
    for words, ranks in [
        (["the_last_offer_is_followed_by_the_end"], 3),
        (["a_later_job_goes_on"], 3),
        (["a_later_job_of_another_size_reads_it", "had=3"], 2),
    ]:
        result = mpi.run("state/offers", *words, ranks=ranks, machines=2, options=options)
        assert passed(result) == everyone(ranks)


@pytest.mark.unsanitized
def test_an_offer_that_finds_no_memory_is_reported_and_ends_nothing(mpi):
    case = "an_offer_that_finds_no_memory_leaves_the_last_save"
    job = mpi.start("state/offers", case, options=EVERY_OFFER)
    result = job.wait()
    assert passed(result) == [0, 1] and "short of memory" in result.stderr
    assert [event["step"] for event in events(job, "checkpoint_put_off")] == [2]


@pytest.mark.unsanitized
def test_groups_take_turns_where_memory_is_short(mpi):
    case = "groups_take_turns_where_memory_is_short"
    job = mpi.start("state/offers", case, ranks=6, options=EVERY_OFFER)
    assert passed(job.wait()) == everyone(6) and not events(job, "checkpoint_put_off")


def test_a_save_that_was_lost_is_not_taken_for_none(mpi):
    case = "a_save_that_was_lost_is_not_taken_for_none"
    job = Job(mpi, "state/offers", case, ranks=6, machines=6)
    job.strike("freeze", 0, 3)
    job.strike("crash", 0, 3)
    assert passed(job.processes[0].wait()) == [1, 2, 4, 5]


def test_the_first_format_of_a_saved_state_still_opens(mpi, tmp_path):
    folder = shutil.copytree(Path(__file__).with_name("sample-1"), tmp_path / "saves")
    words = ["a_later_job_goes_on", "words=20"]
    assert passed(mpi.run("state/offers", *words, options=["--checkpoint-dir", folder])) == [0, 1]


def test_a_damaged_save_is_named_and_changes_nothing(mpi, folder):
    shutil.copytree(Path(__file__).with_name("sample-1"), folder.path)
    pack = max(folder.path.glob("pack-*"))
    damaged = bytearray(pack.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    pack.write_bytes(damaged)
    files = folder.files()
    options = ["--checkpoint-dir", folder.path]
    result = mpi.run("state/offers", "a_damaged_save_changes_nothing", options=options)
    assert passed(result) == [0, 1] and f"{pack} is damaged" in result.stderr
    assert folder.files() == files


def test_a_full_disk_leaves_the_last_offer_and_ends_nothing(mpi, folder, mount, tmp_path):
    mount("-t", "tmpfs", "-o", "size=1m", "tmpfs")
    options = [*EVERY_OFFER, "--checkpoint-dir", folder.path]
    mpi.run("state/offers", "the_last_offer_is_followed_by_the_end", "words=20", options=options)
    with pytest.raises(OSError, match="No space"):
        (folder.path / "filler").write_bytes(bytes(2 << 20))
    words = ["offers_go_on_while_the_disk_is_full", f"cue={tmp_path}/cue"]
    job = mpi.start("state/offers", *words, options=options)
    job.wait_for("No space left")
    assert folder.steps() == {"run": 3}
    (folder.path / "filler").unlink()
    eventually(lambda: folder.steps()["run"] > 3)
    (tmp_path / "cue").touch()
    result = job.wait()
    assert f"ended at step {folder.steps()['run']}\n" in result.stdout


@pytest.mark.unsanitized
def test_most_offers_and_protects_take_under_a_microsecond(mpi):
    result = mpi.run("state/offers", "most_offers_and_protects_take_under_a_microsecond")
    assert passed(result) == everyone(2)
