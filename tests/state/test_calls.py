import pytest

from harness.cases import everyone, passed


@pytest.mark.parametrize("size, machines", [(2, 1), (4, 3)])
def test_every_call_does_what_the_manual_says(mpi, size, machines):
    assert passed(mpi.run("state/calls", "all", ranks=size, machines=machines)) == everyone(size)


def test_a_state_may_be_large_sparse_strided_or_of_structs(mpi):
    assert passed(mpi.run("state/shapes", "all", ranks=2, machines=2)) == everyone(2)
