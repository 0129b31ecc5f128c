#!/usr/bin/env python3
"""Measures the raw TCP rate of a set of machines.

Run it on all of them at once. Each one sends to the --fan-out hosts that follow --index in its HOST
list, and prints the MB/s that it received and sent. With the same list of all machines, both
directions are busy. A machine without HOST only receives.
"""

import argparse
import contextlib
import socket
import threading
import time

BLOCK_BYTES = 1 << 18
WARM_UP_SECONDS = 3.0


def send_until(host: str, port: int, deadline: float, byte_counts: dict[str, int]) -> None:
    block = bytes(BLOCK_BYTES)
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection((host, port), 5) as connection:
            while time.monotonic() < deadline:
                connection.sendall(block)
                byte_counts[host] += BLOCK_BYTES
        time.sleep(0.2)


def receive_all(connection: socket.socket, byte_counts: list[int], index: int) -> None:
    block = bytearray(BLOCK_BYTES)
    while byte_count := connection.recv_into(block):
        byte_counts[index] += byte_count


def accept_all(listener: socket.socket, byte_counts: list[int]) -> None:
    while True:
        connection, _ = listener.accept()
        byte_counts.append(0)
        arguments = (connection, byte_counts, len(byte_counts) - 1)
        threading.Thread(target=receive_all, args=arguments, daemon=True).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", metavar="HOST", nargs="*")
    parser.add_argument("--index", type=int, required=True, help="this machine's position in HOST")
    parser.add_argument("--port", type=int, default=7499)
    parser.add_argument("--fan-out", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=8.0)
    options = parser.parse_args()

    byte_counts: list[int] = []
    listener = socket.create_server(("", options.port))
    threading.Thread(target=accept_all, args=(listener, byte_counts), daemon=True).start()
    deadline = time.monotonic() + options.seconds + 2 * WARM_UP_SECONDS
    sent_counts = {
        options.hosts[(options.index + distance) % len(options.hosts)]: 0
        for distance in range(1, min(options.fan_out + 1, len(options.hosts)))
    }
    for host in sent_counts:
        arguments = (host, options.port, deadline, sent_counts)
        threading.Thread(target=send_until, args=arguments, daemon=True).start()

    time.sleep(WARM_UP_SECONDS)
    initial_totals = sum(byte_counts), sum(sent_counts.values())
    time.sleep(options.seconds)
    totals = sum(byte_counts), sum(sent_counts.values())
    increases = (total - initial for total, initial in zip(totals, initial_totals, strict=True))
    print(*(round(increase / options.seconds / 1e6) for increase in increases))
    time.sleep(WARM_UP_SECONDS)


if __name__ == "__main__":
    main()
