"""A reduction or scan gives the same bits wherever its ranks lie."""

import pytest

from harness.cases import everyone, passed


# Over 8 machines, or 16 ranks on one, the algorithms have a second level. The longest vector is
# reduced in pieces. With a core for each rank, small totals cross the network in one step.
@pytest.mark.parametrize(
    "size, machines, rounds, longest",
    [
        (3, 1, 2, 600_001),
        (4, 2, 4, 70_001),
        (7, 3, 4, 600_001),
        (13, 2, 7, 40_001),
        (19, 1, 3, 20_001),
        (21, 21, 3, 20_001),
        (35, 11, 4, 40_001),
        (70, 70, 1, 9_001),
    ],
)
def test_every_form_has_the_documented_brackets(mpi, size, machines, rounds, longest):
    words = ("placements", f"rounds={rounds}", f"longest={longest}")
    result = mpi.run("collectives/brackets", *words, ranks=size, machines=machines)
    assert passed(result) == everyone(size)


@pytest.mark.parametrize("ranks, machines", [(6, 2), (7, 2), (8, 3)])
def test_so_has_the_single_step_between_uneven_machines(mpi, ranks, machines):
    words = ("placements", "rounds=7", "longest=100")
    result = mpi.run("collectives/brackets", *words, ranks=ranks, machines=machines)
    assert passed(result) == everyone(ranks)
