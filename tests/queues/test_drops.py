"""Nothing of a dropped queue reaches a new one of that name, whatever its takers are doing."""

from harness.cases import passed
from queues.support import PROGRAM, await_take

LAYOUT = {"ranks": 2, "machines": 3}


def test_a_holder_neither_saves_nor_records_for_the_next_queue(mpi):
    assert passed(mpi.run(PROGRAM, "drops_under_a_holder", **LAYOUT)) == [0, 1]


def test_a_save_that_has_begun_is_overtaken_by_the_drop(mpi, points, tmp_path):
    saving = points.hold("joining_save")
    job = mpi.start(PROGRAM, "drops_under_a_holder", "at_once=1", f"cues={tmp_path}", **LAYOUT)
    saving.wait()
    for cue in ("all", "drop"):
        (tmp_path / cue).touch()
    job.wait_for("^dropped")
    saving.release()
    assert passed(job.wait()) == [0, 1]


def test_a_queue_hands_out_nothing_during_its_drop(mpi, points, tmp_path):
    cleared = points.hold("queue_cleared")
    job = mpi.start(PROGRAM, "takes_during_a_drop", f"cues={tmp_path}", **LAYOUT)
    cleared.wait()
    (tmp_path / "take").touch()
    assert await_take(job, rank=1).task == -1
    cleared.release()
    assert passed(job.wait()) == [0, 1]


def test_a_restore_refuses_the_name_of_a_queue_or_a_window(mpi):
    assert passed(mpi.run(PROGRAM, "a_queue_is_no_state", **LAYOUT)) == [0, 1]
