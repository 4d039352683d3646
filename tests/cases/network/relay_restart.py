"""A plain TCP relay, like a container's port forwarder. usage: relay_restart.py FROM_PORT TO_PORT
It passes a close on as a close, and a reset as a reset,
so it changes nothing until it is itself restarted."""
import select
import socket
import struct
import sys

listener = socket.create_server(("", int(sys.argv[1])))
other = {}
while True:
    source = select.select([listener, *other], [], [])[0][0]
    if source is listener:
        outer, inner = listener.accept()[0], socket.create_connection(
            ("127.0.0.1", int(sys.argv[2]))
        )
        other.update({outer: inner, inner: outer})
        continue
    try:
        if data := source.recv(65536):
            other[source].sendall(data)
            continue
    except OSError:
        for end in source, other[source]:
            end.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sink = other.pop(source)
    del other[sink]
    source.close(), sink.close()
