"""Short histories under random faults, and forged ones that the checker must reject."""

import json

import pytest

from history.check import check
from history.run import run


@pytest.mark.parametrize(
    "machines, window, cuts", [(1, "allocate", False), (5, "malloc", False), (5, "allocate", True)]
)
def test_history_keeps_the_contract(mpi, tmp_path, request, machines, window, cuts):
    net = request.getfixturevalue("network")(machines) if cuts else None
    audit = run(mpi, tmp_path, seconds=20, ranks=10, machines=machines, window=window, net=net)
    assert not audit.violations, audit
    assert audit.tally["cells compared"] > 1000, audit

    # As on real machines: no list of faults, clocks that differ, and a record that is lost.
    (tmp_path / "faults.json").unlink()
    (tmp_path / "3.jsonl").unlink()
    audit = check(tmp_path, skew=0.2)
    assert not audit.violations, audit


def change_a_read(result):
    result["reads"][0][1][0] += 1


def draw_a_ticket_twice(result):
    result["ticket"] -= 1


@pytest.mark.parametrize("forge", [change_a_read, draw_a_ticket_twice])
def test_forged_history_is_rejected(mpi, tmp_path, forge):
    mpi.run("history/workload", f"folder={tmp_path}", "seconds=0.5", ranks=4, machines=2)
    assert not check(tmp_path).violations
    record = tmp_path / "0.jsonl"
    lines = [json.loads(line) for line in record.read_text().splitlines()]
    forge(next(line for line in lines if line["is"] == "result"))
    record.write_text("".join(json.dumps(line) + "\n" for line in lines))
    assert check(tmp_path).violations
