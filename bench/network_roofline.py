#!/usr/bin/env python3
"""Measures the raw TCP rate of a set of machines, with both directions busy.

Run it on every machine with the same HOST list. Each one sends to the next --fan-out machines
and prints the MB/s that it received.
"""

import argparse
import contextlib
import socket
import threading
import time

BLOCK_BYTES = 1 << 18
WARM_UP_SECONDS = 3.0


def send_until(host: str, port: int, deadline: float) -> None:
    block = bytes(BLOCK_BYTES)
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection((host, port), 5) as connection:
            while time.monotonic() < deadline:
                connection.sendall(block)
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
    parser.add_argument("hosts", metavar="HOST", nargs="+")
    parser.add_argument("--index", type=int, required=True, help="this machine's index in HOST")
    parser.add_argument("--port", type=int, default=7499)
    parser.add_argument("--fan-out", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=8.0)
    options = parser.parse_args()

    byte_counts: list[int] = []
    listener = socket.create_server(("", options.port))
    threading.Thread(target=accept_all, args=(listener, byte_counts), daemon=True).start()
    deadline = time.monotonic() + options.seconds + 2 * WARM_UP_SECONDS
    for distance in range(1, min(options.fan_out + 1, len(options.hosts))):
        host = options.hosts[(options.index + distance) % len(options.hosts)]
        threading.Thread(
            target=send_until, args=(host, options.port, deadline), daemon=True
        ).start()

    time.sleep(WARM_UP_SECONDS)
    initial_byte_count = sum(byte_counts)
    time.sleep(options.seconds)
    print(round((sum(byte_counts) - initial_byte_count) / options.seconds / 1e6))
    time.sleep(WARM_UP_SECONDS)


if __name__ == "__main__":
    main()
