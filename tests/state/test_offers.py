import json

import pytest

from harness.cases import everyone, passed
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
def test_most_offers_and_protects_take_under_a_microsecond(mpi):
    result = mpi.run("state/offers", "most_offers_and_protects_take_under_a_microsecond")
    assert passed(result) == everyone(2)
