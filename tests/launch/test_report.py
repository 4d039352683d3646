"""tidelock report, of event files."""

import json
from html.parser import HTMLParser
from pathlib import Path

import pytest

from harness.process import eventually
from launch.support import SUBJECT, only_message, ready

EPOCH = 1_800_000_000


def line(second, event, host, seen_by="a", job="0123abcd", **fields):
    record = {"time": EPOCH + second, "event": event, "host": host, "seen_by": seen_by}
    return json.dumps(record | fields | ({"job": job} if job else {})) + "\n"


def start(second, host="a", **fields):
    fields = {"command": ["model"], "size": 3, "machines": ["a", "b", "c"]} | fields
    return line(second, "job_started", host, host, **fields)


@pytest.fixture
def report(tool):
    def of(*lines):
        Path("events").write_text("".join(lines))
        return tool.json("report", "events")

    return of


def losses(found):
    return [(each["event"], each["host"], each["ranks"]) for each in found["losses"]]


def test_a_job_is_reported_while_it_runs_and_afterwards(mpi, tool, go):
    job = mpi.start(SUBJECT, "wait", go, ranks=6, machines=3)
    ranks = ready(job, 6)
    tool("fault", "kill", "--rank", 1)
    job.wait_for("rank 1 .* was killed")
    tool("fault", "kill", "--machine", 2)
    found = eventually(lambda: (now := tool.json("report", job.events))["losses"][1:] and now)
    assert losses(found) == [
        ("rank_failed", ranks[1]["host"], [1]),
        ("machine_crashed", ranks[4]["host"], [4, 5]),
    ]
    assert [(each["job"], each["status"]) for each in found["jobs"]] == [
        (tool.json("jobs")[0]["job"], None)
    ]
    go.touch()
    job.wait()
    assert tool.json("report", job.events)["jobs"][0]["status"] == 0
    text = tool("report", job.events).stdout
    assert "rank 1 was killed by signal 9" in text and "crashed, with 2 ranks (4-5)" in text


def test_what_several_machines_tell_counts_once(report):
    slow = {"machine": 2, "cause": "loss", "reason": "it loses packets"}
    failure = line(3, "rank_failed", "b", "b", rank=1, cause="was killed")
    found = report(
        *(start(0.1, "b"), start(0), failure, failure),
        *(line(4, "machine_slow", "c", **slow), line(5, "machine_slow", "c", "b", **slow)),
        *(
            line(9 + i, "machine_crashed", "c", by, machine=2, ranks=[2])
            for i, by in enumerate("ab")
        ),
        line(20, "job_ended", "a", status=0, majority=True),
        line(21, "job_ended", "c", "c", status=1, majority=False),
    )
    assert losses(found) == [("rank_failed", "b", [1]), ("machine_crashed", "c", [2])]
    assert [(each["host"], each["end"] - each["start"]) for each in found["slow_machines"]] == [
        ("c", 5)
    ]
    assert [(each["start"], each["status"]) for each in found["jobs"]] == [(EPOCH, 0)]


def test_an_expelled_machine_is_no_witness_until_its_host_joins_again(report):
    found = report(
        *(start(0), start(0, "c")),
        line(1, "machine_unreachable", "a", "c", machine=0),
        line(1, "machine_unreachable", "c", machine=2),
        line(6, "machine_expelled", "c", machine=2, ranks=[2], seconds=5),
        line(7, "machine_crashed", "b", "c", machine=1, ranks=[1]),
        line(7, "job_ended", "c", "c", status=1, majority=False),
        line(8, "machine_joined", "c", "c", machine=3),
        line(9, "rank_failed", "c", "c", rank=3),
    )
    assert losses(found) == [("machine_expelled", "c", [2]), ("rank_failed", "c", [3])]
    assert found["unreachable_machines"] == [] and found["jobs"][0]["end"] is None


def test_jobs_that_share_a_file_are_kept_apart(report):
    def crash(second, **job):
        return line(second, "machine_crashed", "c", machine=2, **job)

    found = report(
        *(crash(0, job=None), start(1), start(2, job="ffff0000"), crash(3)),
        *(crash(4, job="ffff0000"), start(5), crash(6)),
    )
    ids = ["", "0123abcd", "ffff0000", "0123abcd"]
    assert (
        [each["job"] for each in found["jobs"]] == [each["job"] for each in found["losses"]] == ids
    )


def test_torn_lines_cost_only_themselves(report):
    crash = line(1, "machine_crashed", "c", machine=2, ranks=[2])
    for cut in 1, 30, len(crash) - 2:
        found = report("\ufeff", start(0).replace("\n", "\r\n\r\n"), crash[:cut])
        assert (len(found["jobs"]), found["losses"], found["damaged_lines"]) == (1, [], 0)
    found = report(start(0)[:40], "\0\0", crash, '{"time": "x", "event": 1}\n', "[]\n")
    assert (losses(found), found["damaged_lines"]) == ([("machine_crashed", "c", [2])], 3)
    assert report("")["jobs"] == []


def test_ranks_that_die_together_share_a_sentence(report, tool):
    report(*(line(1, "rank_failed", "b", rank=rank, cause="was killed") for rank in (1, 2)))
    assert "2 ranks (1-2) were killed" in tool("report", "events").stdout


@pytest.mark.parametrize("depth, end", [(1, ""), (100_000, "\n")], ids=["unended", "deep"])
def test_other_json_is_not_taken_for_a_run_without_losses(tool, depth, end):
    Path("other").write_text('{"a":' * depth + "1" + "}" * depth + end)
    assert "not a file" in only_message(tool("report", "other", check=False))


class Page(HTMLParser):
    def __init__(self, html):
        super().__init__()
        self.tags, self.attributes, self.text = set(), set(), ""
        self.feed(html)

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.attributes.update(dict(attributes))

    def handle_data(self, data):
        self.text += data


def test_users_text_stays_text(report, tool):
    text = '</title></svg><script>x</script>"><img src=x> &lt; {} é'
    cause = text + "\x1b[2J\x9b\n"
    found = report(
        start(0, command=[text], job=text),
        line(1, "machine_slow", text, job=text, machine=1, reason=text),
        line(2, "rank_aborted", text, job=text, rank=0, cause=cause),
        line(3, text, text, job=text),
    )
    assert found["aborts"][0]["cause"] == cause
    path = Path("events").rename("<img src=x>")
    page = Page(tool("report", path, "--html").stdout)
    assert "rect" in page.tags and not page.tags & {"script", "img", "link"}
    assert not page.attributes & {"src", "href"}
    for shown in page.text, tool("report", path).stdout:
        assert text + r"\x1b[2J\x9b\x0a" in shown and "\x1b" not in shown


def test_a_wrong_path_gets_one_message(tool):
    Path("notes").write_text("not events\n")
    for path, saying in ("absent", "cannot read"), ("notes", "not a file"), (".", "no ensemble"):
        result = tool("report", path, check=False)
        assert saying in only_message(result) and result.returncode == 2
