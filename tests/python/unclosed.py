"""Ends with a window that keeps the script's globals, and with files that only those hold."""

import atexit
import gzip
import os
import sys
import threading

from mpi4py import MPI


class Cells(bytearray):
    log = open("of_class", "w")

    def first(self):
        return self[0]


class Counter(MPI.Win):
    def bump(self):
        pass


class Report:
    """Writes at its end, as the files of HDF5 do."""

    def __del__(self):
        os.write(os.open(REPORT, os.O_WRONLY | os.O_CREAT), b"42")


def make():
    windows.append(Counter.Create(bytearray(8), comm=MPI.COMM_SELF))


windows = []
if sys.argv[1] == "memory":
    windows.append(MPI.Win.Create(Cells(8), comm=MPI.COMM_SELF))
elif sys.argv[1] == "thread":
    thread = threading.Thread(target=make)
    thread.start()
    thread.join()
elif sys.argv[1] == "many":
    windows += map(Counter.Create, [bytearray(8) for _ in range(40)])
else:
    request = MPI.COMM_SELF.Recv_init(Cells(8), 0)

REPORT = "report"
report, plain, packed = Report(), open("plain", "w"), gzip.open("packed", "wt")
for file in plain, packed, Cells.log:
    file.write("4")
    atexit.register(file.write, "2")
