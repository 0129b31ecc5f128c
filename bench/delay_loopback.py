#!/usr/bin/env python3
"""Runs a command in a private network namespace whose loopback traffic has a given round trip.

The packets pass through a TUN device, so the kernel needs no netem. Needs root.
"""

import argparse
import ctypes
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import sys
import time
from collections import deque

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
TUN_FLAGS = 0x0001 | 0x1000 | 0x0100  # IFF_TUN, IFF_NO_PI and IFF_MULTI_QUEUE.
QUEUE_COUNT = 8
SETUP_SCRIPT = """
ip link set lo up
ip link set delay up mtu 65000 txqueuelen 10000
cd /proc/sys/net/ipv4/conf
echo 1 | tee delay/route_localnet delay/accept_local
echo 0 | tee delay/rp_filter all/rp_filter
ip route add 127.0.0.0/8 dev delay src 127.0.0.1 table 1
ip rule add priority 1 iif lo table 1
ip rule add priority 2 table local
ip rule delete priority 0
"""


def open_queue() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"delay", TUN_FLAGS))
    return descriptor


def forward_packets(descriptor: int, delay_seconds: float) -> None:
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        timeout = max(0.0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([descriptor], [], [], timeout)[0]:
            packets.append((time.monotonic() + delay_seconds, os.read(descriptor, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("round_trip_ms", type=float)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("a private network namespace needs root")
    descriptors = [open_queue() for _ in range(QUEUE_COUNT)]
    subprocess.run(["sh", "-ec", SETUP_SCRIPT], stdout=subprocess.DEVNULL, check=True)
    for descriptor in descriptors:
        parameters = (descriptor, arguments.round_trip_ms / 2000)
        multiprocessing.Process(target=forward_packets, args=parameters, daemon=True).start()
    sys.exit(subprocess.run(arguments.command, check=False).returncode)


if __name__ == "__main__":
    main()
