"""Short runs through overlapping faults, and forged records that the checker must reject."""

import pytest

from audit import faults
from audit.limits import Limits
from audit.run import run
from audit.tickets.check import Book, examine, violations
from audit.trials import tickets

PATIENT = Limits(longest=30, one_clock=True)  # the list of faults holds a wait to 5 s from its own


@pytest.mark.parametrize(
    "machines, window, struck",
    [
        (1, "allocate", "kill+nap pause+kill nap+kill"),
        (5, "malloc", "pause+kill freeze+nap crash"),
        (5, "allocate", "pause+kill isolate+nap kill"),
    ],
)
@pytest.mark.cores(10)
def test_tickets_keep_the_promises(mpi, tmp_path, request, machines, window, struck):
    hosts = "isolate" in struck
    if hosts:
        request.getfixturevalue("network")  # skips where namespaces cannot be made
    trial = tickets(window, 10, machines, 20, struck, hosts=hosts)
    assert not run(mpi, trial, seed=1, folder=tmp_path).missed
    _, _, broken, tally = examine(tmp_path, trial.limits)
    assert not broken, broken[:3]
    assert tally["cells compared"] > 1000, tally

    (tmp_path / faults.FILE).write_text("")
    broken = examine(tmp_path, PATIENT).broken
    assert any("no fault explains" in problem for _, _, problem in broken)

    # As on real machines: no list of faults, clocks that differ, and a record that is lost.
    (tmp_path / faults.FILE).unlink()
    (tmp_path / "3.audit").unlink()
    broken = examine(tmp_path, Limits(PATIENT.longest)).broken
    assert not broken, broken[:3]


def change_a_read(batch):
    batch.reads[min(batch.reads)] += 1


def draw_a_ticket_twice(batch):
    batch.ticket = (batch.ticket - 1) % 2**64


@pytest.mark.parametrize("forge", [change_a_read, draw_a_ticket_twice])
def test_a_forged_record_is_rejected(mpi, tmp_path, forge):
    mpi.run("audit/tickets", f"folder={tmp_path}", "seconds=0.5", ranks=4, machines=2)
    assert not examine(tmp_path, PATIENT).broken
    book = Book(tmp_path, PATIENT)
    forge(next(batch for epoch in book.epochs for batch in epoch.batches))
    assert violations(book)
