"""Saves and restores beside a machine that is silent, and is not expelled."""

import time

import pytest

from harness.faults import Job

BOUND = 5


class Bystanders(Job):
    def __init__(self, mpi, home, machines, has_folder=False):
        self.cue = home / "cue"
        self.cue.write_text("0")
        self.rounds = 0
        options = ["--expel-after", "600"] + has_folder * ["--checkpoint-dir", home / "saves"]
        shape = {"ranks": machines, "machines": machines, "options": options}
        super().__init__(mpi, "state/bystanders", f"cue={self.cue}", **shape)

    def longest_call(self, without=()):
        """Of each other rank, since it was last asked."""
        self.rounds += 1
        self.cue.write_text(str(self.rounds))
        ranks = [rank for rank in self.ranks if rank not in without]
        lines = self.await_lines(rf"round {self.rounds} took (\S+)", ranks)
        return max(float(line[2]) for line in lines)

    def finish(self):
        self.cue.unlink()
        return self.wait(60)


@pytest.mark.parametrize("has_folder", [False, True])
def test_machines_that_are_silent_in_turn_hold_up_no_other(mpi, tmp_path, has_folder):
    """Machine 0 begins as the cataloguer."""
    job = Bystanders(mpi, tmp_path, 3, has_folder)
    for victim in (0, 1):
        job.strike("freeze", victim)
        assert job.longest_call(without=[victim]) < BOUND
        job.wake("freeze", victim)
        # The second round begins after every call that had met the silence.
        job.longest_call()
        job.longest_call()
    assert "lost" not in job.finish()


def test_a_crash_during_a_silence_loses_no_checkpoint(mpi, tmp_path):
    """Machines 1 and 3 have the two copies of each other's saves."""
    job = Bystanders(mpi, tmp_path, 5)
    job.strike("freeze", 1)
    assert job.longest_call(without=[1]) < BOUND
    job.longest_call(without=[1])
    job.strike("crash", 3)
    job.longest_call(without=[1, 3])
    job.wake("freeze", 1)
    job.longest_call(without=[3])
    job.finish()


@pytest.mark.parametrize("silence", ["freeze", "cut"])
def test_a_silent_machine_outlives_all_the_others_and_restores_nothing_stale(
    mpi, tmp_path, network, silence
):
    cue = tmp_path / "cue"
    net = network(3) if silence == "cut" else None
    job = Job(mpi, "state/last_survivor", f"cue={cue}", ranks=3, machines=3, net=net)
    net.isolate(1) if net else job.strike("freeze", 1)
    cue.write_text("1")
    job.await_lines("has saved", [0])
    job.strike("crash", 0, 2)
    cue.write_text("2")
    net.heal() if net else job.wake("freeze", 1)
    assert "rank 1 passed" in job.wait(60, lost=[0, 2])


@pytest.mark.unsanitized
@pytest.mark.parametrize("names", [0, 12], ids=["left_out", "set_aside"])
def test_a_holder_that_slept_with_its_clock_through_all_crashes_serves_no_old_copy(
    mpi, tmp_path, monkeypatch, network, names
):
    monkeypatch.setenv("LD_PRELOAD", str(mpi.program("preload/libstill_clock.so")))
    cue = tmp_path / "cue"
    words = f"cue={cue}", "mirror=1", f"names={names}"
    net = network(3)
    job = Job(mpi, "state/last_survivor", *words, ranks=3, machines=3, net=net)
    job.strike("freeze", 1)
    net.isolate(1)  # a paused host takes no packets
    cue.write_text("1")
    job.await_lines("has saved", [0])
    job.strike("crash", 0, 2)
    cue.write_text("2")
    net.heal()
    time.sleep(3.1)  # the closes come again, and the preloaded clock skips only a gap of over 3 s
    job.wake("freeze", 1)
    assert "rank 1 passed" in job.wait(60, lost=[0, 2])


def test_the_crash_of_a_machine_that_is_aside_is_final_at_once(mpi, tmp_path):
    job = Bystanders(mpi, tmp_path, 3)
    job.strike("freeze", 1)
    job.longest_call(without=[1])
    job.strike("crash", 1)
    job.finish()
