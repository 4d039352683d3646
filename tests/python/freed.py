"""Rank 0 has many errors while many receives are pending, and then frees one of them."""

import time

from mpi4py import MPI

MANY = 25_000

comm = MPI.COMM_WORLD.Dup()
if comm.rank == 0:
    data = bytearray(5)
    request = comm.Irecv(data, 1, 0)
    others = [comm.Irecv(bytearray(1), 1, 1 + tag) for tag in range(MANY)]
    began = time.process_time()
    for _ in range(MANY):
        try:
            comm.Recv(data, comm.size)
        except MPI.Exception:
            pass
    assert time.process_time() - began < 3
    for other in others:
        other.Cancel()
    MPI.Request.Waitall(others)
    request.Free()
    comm.Barrier()
    comm.Disconnect()
    print(data.decode())
else:
    comm.Barrier()
    comm.Ssend(b"hello", 0, 0)
    comm.Disconnect()
