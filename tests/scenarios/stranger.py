"""Bad input for one engine of a test job, from inside one of that test's network namespaces.

    stranger.py noise|replay ADDRESS SECONDS
"""

import contextlib
import random
import resource
import socket
import struct
import sys
import time
from collections import defaultdict

PORT = 7460
IDLE_CONNECTIONS = 1500


def send_stream(address, data):
    with contextlib.suppress(OSError), socket.create_connection(address, timeout=0.2) as stream:
        stream.sendall(data)
        stream.recv(4096)
        return True


def noise(address, seconds):
    """Random datagrams and streams, and connections that say nothing."""
    choose = random.Random(1)
    resource.setrlimit(resource.RLIMIT_NOFILE, (IDLE_CONNECTIONS + 100,) * 2)
    idle = [socket.socket() for _ in range(IDLE_CONNECTIONS)]
    for stream in idle:
        stream.setblocking(False)
        stream.connect_ex(address)
    time.sleep(0.5)
    print("holding", flush=True)
    datagrams = socket.socket(type=socket.SOCK_DGRAM)
    rounds, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        for _ in range(100):
            datagrams.sendto(choose.randbytes(choose.choice([0, 1, 24, 64, 200, 1400])), address)
        opening = choose.choice([b"", b"TLad", b"\xff" * 8, b"\0" * 8])
        send_stream(address, opening + choose.randbytes(1 << choose.randrange(17)))
        rounds += 1
        time.sleep(0.01)
    print(f"random_datagrams={100 * rounds} random_streams={rounds} idle_streams={len(idle)}")


def record(address, seconds):
    """Returns what this host sends to the address: its datagrams, and the start of each stream."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    tap.bind(("eth0", 3))
    tap.settimeout(0.1)
    print("recording", flush=True)
    datagrams, streams = [], defaultdict(bytes)
    end = None
    while end is None or time.monotonic() < end:
        with contextlib.suppress(TimeoutError):
            packet = tap.recv(1 << 16)
            if packet[0] != 0x45 or packet[16:20] != socket.inet_aton(address[0]):
                continue
            ports = struct.unpack("!HH", packet[20:24])
            if packet[9] == socket.IPPROTO_UDP and PORT in ports:
                datagrams.append(packet[20:])
            elif (
                packet[9] == socket.IPPROTO_TCP and PORT in ports and len(streams[ports]) < 1 << 16
            ):
                streams[ports] += packet[20 + (packet[32] >> 4) * 4 :]
                end = end or time.monotonic() + seconds
    return datagrams, [stream for stream in streams.values() if stream]


def replay(address, seconds):
    """Sends this host's own traffic again, as it was and with one bit changed."""
    choose = random.Random(1)
    datagrams, streams = record(address, seconds / 3)
    raw = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP)  # keeps the source port
    rounds, end = 0, time.monotonic() + seconds / 2
    while time.monotonic() < end:
        datagram = bytearray(choose.choice(datagrams))
        datagram[6:8] = b"\0\0"  # no checksum
        raw.sendto(datagram, address)
        datagram[choose.randrange(8, len(datagram))] ^= 1 << choose.randrange(8)
        raw.sendto(datagram, address)
        if rounds % 50 == 0:
            send_stream(address, choose.choice(streams))
        rounds += 1
        time.sleep(0.001)
    print(f"replayed_datagrams={2 * rounds} replayed_streams={(rounds + 49) // 50}")


if __name__ == "__main__":
    mode, host, duration = sys.argv[1:]
    {"noise": noise, "replay": replay}[mode]((host, PORT), float(duration))
