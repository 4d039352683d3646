"""Named points hold a real engine, and the delays follow their seed."""

import sys
import time

import pytest

from harness.points import Points
from harness.process import state

# Prints a 1 for each of its threads that is held up in its writes, and a 0 for the others.
WRITERS = """
import ctypes, os, threading
def write(slept):
    sink = os.open(os.devnull, os.O_WRONLY)
    for _ in range(300):
        os.write(sink, b"x")
    slept.append(ctypes.CDLL(None).delays_of_this_thread() > 0)
slept = []
for _ in range(16):
    (thread := threading.Thread(target=write, args=[slept])).start()
    thread.join()
print(*map(int, slept), sep="")
"""


def test_a_point_holds_the_chosen_arrival_until_it_is_released(mpi, points):
    end = points.hold("job_ended", skip=1)
    job = mpi.spawn(mpi.mpiexec, "-n", 2, "--machines", 2, "true")
    engine = end.wait()
    time.sleep(0.3)  # what is tested is that nothing happens
    assert engine in job.pids() and state(engine) != "Z"
    end.release()
    job.wait()
    assert end.arrivals() == [engine]


def test_a_point_that_is_never_reached_fails(tmp_path):
    (points := Points(tmp_path)).watch("nowhere")
    with pytest.raises(AssertionError, match="nowhere"):
        points.check_all_reached()


def test_the_seed_chooses_the_threads_that_are_delayed(mpi):
    def chosen(seed):
        settings = {"LD_PRELOAD": str(mpi.program("preload/libdelays.so")), "TEST_DELAYS": seed}
        return mpi.spawn(sys.executable, "-c", WRITERS, env=settings).wait().stdout.strip()

    first = chosen("1")
    assert set(first) == {"0", "1"}
    assert chosen("1") == first != chosen("2")
