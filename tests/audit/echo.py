"""Runs at a Network's bridge, and delivers some of its UDP packets a second time, up to 8 s later.

A copy meets the hosts' filters as they are when it arrives. So one whose original was lost, or was
sent into a cut, is a late packet.
"""

import heapq
import random
import socket
import time

EVERY_PROTOCOL, SOL_PACKET, PACKET_VNET_HDR = 3, 263, 15
PREFIX = 10  # bytes that keep a packet's unfinished checksum and segmentation
LONGEST_DELAYS = 0.001, 0.05, 1, 8


def is_udp(packet):
    frame = packet[PREFIX : PREFIX + 24]
    return frame[12:14] == b"\x08\x00" and frame[23] == socket.IPPROTO_UDP


def main():
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(EVERY_PROTOCOL))
    tap.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    tap.setblocking(False)
    waiting = []
    print("ready", flush=True)
    while True:
        time.sleep(0.001)
        now = time.monotonic()
        try:
            for _ in range(40):
                packet, (port, _, way, *_) = tap.recvfrom(1 << 17)
                if way == socket.PACKET_OUTGOING and is_udp(packet):
                    delay = random.uniform(0, random.choice(LONGEST_DELAYS))
                    heapq.heappush(waiting, (now + delay, port, packet))
        except BlockingIOError:
            pass
        while waiting and waiting[0][0] <= now:
            _, port, packet = heapq.heappop(waiting)
            try:
                tap.sendto(packet, (port, 0x0800))
            except BlockingIOError:
                pass


if __name__ == "__main__":
    main()
