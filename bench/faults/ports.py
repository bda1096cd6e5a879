"""Checks that every port of the harness's own nodes refuses bad credentials and oversized input."""

import hmac
import socket
import ssl
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from faults.deployment import Deployment
from faults.rest_client import RestClient

PROTOCOL_ID = b"WLW\x04"  # Must equal Authenticator.PROTOCOL_ID.
# A nonce and a range with every feature level, so that a node never closes for lack of a common one.
CLIENT_HELLO = bytes(16) + struct.pack(">ii", 1, 2**31 - 1)
PROOF_BYTES = 32
TCP_LISTEN_STATE = "0A"
OVERSIZED_FRAME_LENGTHS = ((8 << 20) + 1, 2**31 - 1, -1)
OVERSIZED_REQUEST_BYTES = (64 << 20) + 1
# Shorter than a node's read timeout, so a node that waits for more input fails the check.
CLOSE_TIMEOUT_SECONDS = 15


def list_listening_ports(pid: int) -> list[int]:
    """Read the socket tables of the process's own network namespace, which psutil cannot."""
    descriptors = {path.resolve().name for path in Path(f"/proc/{pid}/fd").iterdir()}
    rows = [line.split() for table in Path(f"/proc/{pid}/net").glob("tcp*") for line in table.read_text().splitlines()]
    return [int(row[1][-4:], 16) for row in rows if row[3] == TCP_LISTEN_STATE and f"socket:[{row[9]}]" in descriptors]


def read_until_closed(connection: socket.socket) -> bytes:
    received = b""
    with suppress(ConnectionResetError):
        while chunk := connection.recv(1 << 16):
            received += chunk
    return received


def send_proof(connection: socket.socket, token: str) -> bool:
    """Perform the node protocol's handshake, and return whether the node accepted `token`."""
    with connection.makefile("rb") as stream:
        connection.sendall(PROTOCOL_ID + CLIENT_HELLO)
        server_hello = stream.read(len(PROTOCOL_ID + CLIENT_HELLO))[len(PROTOCOL_ID) :]
        connection.sendall(hmac.digest(token.encode(), b"\x01" + CLIENT_HELLO + server_hello, "sha256"))
        return any(stream.read(PROOF_BYTES))


class PortChecker:
    def __init__(self, deployment: Deployment, client: RestClient) -> None:
        self.deployment = deployment
        self.client = client

    def check_ports(self) -> None:
        """Record an "error" event for each failed check."""
        for node in self.deployment.nodes:
            for port in list_listening_ports(node.read_pid()):
                address = (node.address, port)
                is_http = any(url.endswith(f"//{node.address}:{port}") for url in self.client.urls)
                for failure in self.check_http_port(address) if is_http else self.check_node_port(address):
                    self.client.history.record_event("error", message=f"{node.id} at {address} {failure}")
                self.client.history.record_event("port", node=node.id, address=address, is_http=is_http)

    def open_connection(self, address: tuple[str, int]) -> socket.socket:
        connection = socket.create_connection(address, CLOSE_TIMEOUT_SECONDS)
        context: ssl.SSLContext | None = self.client.tls_context
        # The cluster's one certificate names only the coordinators' hosts.
        certified_host = self.deployment.list_coordinators()[0].address
        return connection if context is None else context.wrap_socket(connection, server_hostname=certified_host)

    def check_node_port(self, address: tuple[str, int]) -> Iterator[str]:
        with self.open_connection(address) as connection:
            connection.sendall(struct.pack(">i", 16) + bytes(16))
            if read_until_closed(connection):
                yield "answered a frame without a handshake"
        for token in ("", self.client.token[:-1]):
            with self.open_connection(address) as connection:
                if send_proof(connection, token) or read_until_closed(connection):
                    yield "accepted a wrong token"
        for length in OVERSIZED_FRAME_LENGTHS:
            with self.open_connection(address) as connection:
                if not send_proof(connection, self.client.token):
                    yield "refused the cluster's token"
                connection.sendall(struct.pack(">i", length))
                read_until_closed(connection)

    def check_http_port(self, address: tuple[str, int]) -> Iterator[str]:
        for header, body_bytes, expected_status in [
            ("Accept: */*", 0, 401),
            (f"Authorization: Bearer {self.client.token[:-1]}", 0, 401),
            (f"Authorization: Bearer {self.client.token}", OVERSIZED_REQUEST_BYTES, 413),
        ]:
            with self.open_connection(address) as connection, connection.makefile("rb") as stream:
                headers = f"Host: {address[0]}:{address[1]}\r\n{header}\r\nContent-Length: {body_bytes}"
                request = f"POST /api/v1/runs HTTP/1.1\r\n{headers}\r\n\r\n"
                connection.sendall(request.encode() + bytes(body_bytes))
                status = int(stream.readline().split()[1])
                if status != expected_status:
                    yield f"answered with status {status}, expected {expected_status}"
