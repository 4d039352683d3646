"""MPIX_Comm_agree, with a death between its two sweeps."""

import time

from harness.known_issues import KNOWN_ISSUE, require
from spawning.members import begin, result


@KNOWN_ISSUE
def test_a_result_reaches_a_rank_although_those_that_have_it_make_no_more_calls(start):
    job = start(ranks=10, machines=2)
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
    deadline = time.monotonic() + 5
    while (was_stuck := child.is_busy()) and time.monotonic() < deadline:
        time.sleep(0.05)
    root.release()
    assert root.result() == child.result() == 0
    job.finish([root, *leaves, child])
    require(not was_stuck, "the call waited for the root's next one")
