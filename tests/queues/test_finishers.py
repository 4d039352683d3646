"""A task's end and the drop of its checkpoint."""

from harness.faults import Job
from queues.support import holders


def test_a_task_is_done_while_its_checkpoint_cannot_be_dropped(mpi, tmp_path):
    """Checkpoints wait for two silent machines, and the queue has no copy on them."""
    cue = tmp_path / "cue"
    shape = {"ranks": 7, "machines": 7, "options": ["--expel-after", "600"]}
    job = Job(mpi, "queues/finishers", f"cue={cue}", **shape)
    held = holders(job.processes[0])
    victims = [rank for rank in job.ranks if rank not in held][:2]
    job.strike("freeze", *victims)
    cue.touch()
    job.await_lines("is done", [rank for rank in job.ranks if rank not in victims])
    job.wake("freeze", *victims)
    job.wait(60)
