"""Nothing of a dropped queue reaches a new one of that name, whatever its takers are doing."""

import signal

import pytest

from harness.cases import passed
from harness.faults import deliver
from harness.process import eventually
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


@pytest.mark.parametrize("on_disk", [False, True])
def test_the_saves_of_workers_belong_to_the_queue_of_their_master(mpi, tmp_path, on_disk):
    options = ["--checkpoint-dir", tmp_path] * on_disk
    result = mpi.run(PROGRAM, "workers_save", ranks=3, machines=3, options=options)
    assert passed(result) == [0, 1, 2]


def test_only_a_loop_over_the_dropped_queue_gets_no_task(mpi):
    assert passed(mpi.run(PROGRAM, "takes_after_a_drop", ranks=3, machines=3)) == [0, 1, 2]


def test_results_that_were_read_ahead_end_with_their_queue(mpi, tmp_path):
    job = mpi.start(PROGRAM, "reads_across_a_drop", f"cues={tmp_path}", ranks=5, machines=5)
    (tmp_path / "all").touch()
    reader, group = map(int, job.wait_for(r"^process (\d+) in group (\d+) has read\n").groups())
    assert not deliver(signal.SIGSTOP, [-group], [reader])
    (tmp_path / "drop").touch()
    job.wait_for("^dropped")
    (tmp_path / "read").touch()
    assert not deliver(signal.SIGCONT, [reader])
    eventually((tmp_path / "reading").exists)
    assert not deliver(signal.SIGCONT, [-group])
    assert passed(job.wait()) == [0, 1, 2, 3, 4]


def start_late_drop(mpi, cues, *words):
    options = ["--checkpoint-dir", cues / "folder"]
    return mpi.start(PROGRAM, "drops_late", f"cues={cues}", *words, options=options, **LAYOUT)


def finish_late_drop(job, cues):
    job.wait_for("^saved")
    (cues / "all").touch()
    assert passed(job.wait()) == [0, 1]


def test_a_pending_drop_neither_leaves_the_old_save_nor_takes_the_new(mpi, tmp_path):
    job = start_late_drop(mpi, tmp_path)
    (tmp_path / "record").touch()
    job.wait_for("^recorded")
    (tmp_path / "drop").touch()
    finish_late_drop(job, tmp_path)


@pytest.mark.parametrize("saver", ["holder", "stranger"])
def test_a_drop_that_begins_during_the_queues_spares_the_new_save(mpi, points, tmp_path, saver):
    cleared = points.hold("queue_cleared")
    job = start_late_drop(mpi, tmp_path, "unseen=1", f"{saver}=1")
    (tmp_path / "drop").touch()
    cleared.wait()
    (tmp_path / "record").touch()
    job.wait_for("^recorded")
    cleared.release()
    finish_late_drop(job, tmp_path)


@pytest.mark.parametrize(
    "words", [[], ["holds=1"], ["opens=1"]], ids=["stranger", "holder", "opened"]
)
def test_the_slower_of_two_drops_spares_a_later_save(mpi, points, tmp_path, words):
    options = ["--checkpoint-dir", tmp_path / "folder"]
    mpi.run(PROGRAM, "leaves_early", "after=2", "saves=1", options=options, check=False)
    closed = points.hold("queue_closed")
    cleared = points.hold("queue_cleared", skip=1)
    job = mpi.start(PROGRAM, "drops_twice", f"cues={tmp_path}", *words, options=options, **LAYOUT)
    closed.wait()
    (tmp_path / "drop").touch()
    job.wait_for("^saved")
    closed.release()
    cleared.wait()
    (tmp_path / "restore").touch()
    job.wait_for("^restored")
    assert "restored 77" in job.output
    cleared.release()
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
