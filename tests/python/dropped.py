"""Rank 2 dies. Rank 0's exceptions free the buffers of messages that rank 1 completes later."""

import os
import signal

from mpi4py import MPI

LONG = 3 << 20


def fails(call, *arguments, **options):
    try:
        call(*arguments, **options)
    except MPI.Exception:
        return True
    return False


def numbered(size):
    return bytearray(range(256)) * (size // 256)


def leave_messages_behind():
    dropped, kept, gappy = bytearray(LONG), bytearray(LONG + 1), bytearray(b"......")
    every_other = MPI.BYTE.Create_vector(3, 1, 2).Commit()
    pending = [world.Irecv(kept, 1, tag=3), world.Irecv([gappy, 1, every_other], 1, tag=4)]
    assert fails(MPI.Request.Waitall, [world.Irecv(dropped, 1, tag=2), world.irecv(source=2)])
    assert fails(world.sendrecv, numbered(LONG), dest=1, sendtag=1, source=2)
    litter = [bytearray(b"x") * LONG for _ in range(4)]
    world.send("go", 1)
    assert world.recv(source=1, tag=5), "rank 1 got other bytes than were sent"
    assert dropped == bytes(LONG), "the buffer of a dropped request was written"
    assert all(block == b"x" * LONG for block in litter)
    MPI.Request.Waitall(pending)
    assert kept == numbered(LONG) + b"\0"
    assert gappy == b"a.b.c."
    print("intact")


def complete_them():
    world.recv(source=0, tag=0)
    intact = world.recv(source=0, tag=1) == numbered(LONG)
    world.Send(numbered(LONG), 0, tag=2)
    world.Send(numbered(LONG), 0, tag=3)
    world.Send(b"abc", 0, tag=4)
    world.send(intact, 0, tag=5)


def die():
    world.recv(source=0)
    world.recv(source=1)
    os.kill(os.getpid(), signal.SIGKILL)


world = MPI.COMM_WORLD
if world.rank < 2:
    world.send("ready", 2)
[leave_messages_behind, complete_them, die][world.rank]()
