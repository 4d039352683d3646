"""The wait for a cancelled send needs no MPI call of the receiver's."""

import pytest

from harness.cases import everyone, passed


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("threads", [0, 1])
def test_the_wait_for_a_cancelled_send_is_local(mpi, tmp_path, machines, threads):
    program = "messaging/cancellations"
    result = mpi.run(program, "all", f"threads={threads}", ranks=2, machines=machines, cwd=tmp_path)
    assert passed(result) == everyone(2)
