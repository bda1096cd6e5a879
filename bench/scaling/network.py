"""Measure a host's network: the limit of plain TCP, and the rate while a job shuffles.

Start the same subcommand on all hosts at once. Each prints what its own host received, as a JSON line.
"""

import argparse
import json
import math
import socket
import threading
import time
from contextlib import suppress

import psutil

BUFFER_BYTES = 1 << 20
SAMPLE_INTERVAL_SECONDS = 0.05
# The transfer period excludes this fraction of the bytes at each end, which covers the control traffic.
EDGE_FRACTION = 0.01
LISTEN_DELAY_SECONDS = 3


def read_received_bytes(interface: str) -> int:
    return int(psutil.net_io_counters(pernic=True)[interface].bytes_recv)


def measure_transfer(interface: str, duration_seconds: float) -> dict[str, float]:
    """Return the size, duration and mean rate of the one transfer within the next `duration_seconds`."""
    first_bytes = read_received_bytes(interface)
    deadline = time.monotonic() + duration_seconds
    samples = []
    while time.monotonic() < deadline:
        samples.append((time.monotonic(), read_received_bytes(interface) - first_bytes))
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    total_bytes = samples[-1][1]
    start_time, start_bytes = max(sample for sample in samples if sample[1] <= EDGE_FRACTION * total_bytes)
    end_time, end_bytes = min(sample for sample in samples if sample[1] >= (1 - EDGE_FRACTION) * total_bytes)
    return {
        "received_megabytes": round(total_bytes / 1e6),
        "seconds": round(end_time - start_time, 2),
        "megabytes_per_second": round((end_bytes - start_bytes) / (end_time - start_time) / 1e6),
    }


def discard_input(server: socket.socket) -> None:
    buffer = bytearray(BUFFER_BYTES)
    with server.accept()[0] as connection, suppress(ConnectionError):
        while connection.recv_into(buffer):
            pass


def send_bytes(host: str, port: int, remaining_bytes: float) -> None:
    buffer = bytes(BUFFER_BYTES)
    with socket.create_connection((host, port)) as connection, suppress(ConnectionError):
        while remaining_bytes > 0:
            connection.sendall(buffer)
            remaining_bytes -= len(buffer)


def start_all_to_all(host: str, peers: list[str], port: int, stream_count: int, total_bytes: float) -> None:
    """Send each peer an equal part of `total_bytes` over `stream_count` connections, and receive theirs."""
    server = socket.create_server((host, port))
    time.sleep(LISTEN_DELAY_SECONDS)
    stream_bytes = total_bytes / len(peers) / stream_count
    for peer in peers * stream_count:
        threading.Thread(target=discard_input, args=(server,), daemon=True).start()
        threading.Thread(target=send_bytes, args=(peer, port, stream_bytes), daemon=True).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, choices=sorted(psutil.net_if_stats()))
    parser.add_argument("--seconds", type=float, default=10)
    subcommands = parser.add_subparsers(dest="subcommand", required=True)
    subcommands.add_parser("observe", help="measure the shuffle of a job that runs meanwhile")
    limit_parser = subcommands.add_parser("limit", help="measure all-to-all TCP without encryption")
    limit_parser.add_argument("--host", required=True, help="this host's address")
    limit_parser.add_argument("--hosts", required=True, nargs="+", help="all hosts' addresses")
    limit_parser.add_argument("--port", type=int, default=9000)
    limit_parser.add_argument("--streams", type=int, default=2, help="connections to each peer")
    limit_parser.add_argument(
        "--megabytes", type=float, default=math.inf, help="stop after this volume, equal on all links as in a shuffle"
    )
    arguments = parser.parse_args()
    if arguments.subcommand == "limit":
        peers = [host for host in arguments.hosts if host != arguments.host]
        start_all_to_all(arguments.host, peers, arguments.port, arguments.streams, arguments.megabytes * 1e6)
    print(json.dumps(measure_transfer(arguments.interface, arguments.seconds)))


if __name__ == "__main__":
    main()
