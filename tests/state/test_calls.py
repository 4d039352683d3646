import pytest

from harness.cases import everyone, passed


@pytest.mark.parametrize("size, machines", [(2, 1), (4, 3)])
def test_every_call_does_what_the_manual_says(mpi, size, machines):
    assert passed(mpi.run("state/calls", "all", ranks=size, machines=machines)) == everyone(size)
