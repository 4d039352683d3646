"""MPIX_Comm_agree, with a death between its two sweeps."""

import pytest

from spawning.members import begin, result


@pytest.mark.parametrize("machines", [1, 2])
def test_a_result_reaches_a_rank_although_those_that_have_it_make_no_more_calls(start, machines):
    job = start(ranks=10, machines=machines)
    root, *leaves, parent, child = job.first
    begin([parent, child], "agree")
    job.await_wait(8, [0])
    parent.strike("pause")
    begin([root, *leaves], "agree")
    assert result([root, *leaves]) == 0
    job.hold()
    root.begin("rest")
    job.process.wait_for("resting")
    parent.strike("kill")
    assert child.result() == 0
    assert root.is_busy()
    root.release()
    assert root.result() == 0
    job.finish([root, *leaves, child])
