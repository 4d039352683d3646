import re

import pytest

from harness.cases import everyone, passed


@pytest.mark.parametrize("size, machines", [(2, 1), (4, 3)])
def test_every_call_does_what_the_manual_says(mpi, size, machines):
    assert passed(mpi.run("state/calls", "all", ranks=size, machines=machines)) == everyone(size)


def test_a_state_may_be_large_sparse_strided_or_of_structs(mpi):
    assert passed(mpi.run("state/shapes", "all", ranks=2, machines=2)) == everyone(2)


@pytest.mark.unsanitized
@pytest.mark.whole_cores
def test_padded_structs_are_restored_nearly_as_fast_as_one_block(mpi):
    """They take 3 times as long, and over 100 times by system calls."""
    result = mpi.run("state/shapes", "padded_structs_take_no_memory_for_each_element", ranks=1)
    block, *padded = map(float, re.findall(r"([0-9.]+) s", result.stderr))
    assert len(padded) == 2 and max(padded) < 15 * block
