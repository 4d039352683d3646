# A second thread does plain Python work, and no MPI. The main thread writes a file for each task.
import sys
import threading
import traceback
from mpi4py import MPI
import tidelock

comm, errors, over = MPI.COMM_WORLD, [], False


def helper():
    while not over:
        try:
            tuple(x * 0.5 for x in range(3000))
        except Exception:
            errors.append(traceback.format_exc().splitlines()[-1])


thread = threading.Thread(target=helper)
if len(sys.argv) < 2:
    thread.start()
table = [[i] for i in range(200000)]
while (task := tidelock.take_task(comm, "q", 20, 0)) != -1:
    if task < 0:
        continue
    with open(f"task{task}.txt", "w") as log:
        print("result", file=log)
        tidelock.finish_task(comm, "q", task, None)
over = True
print("errors", len(errors), *errors[:1])
