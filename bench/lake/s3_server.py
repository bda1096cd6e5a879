"""An S3 server on loopback with the latency, bandwidth and failures of the real service.

A bucket is a subdirectory of `--directory`. Signatures are not checked. A session token `expires-SECONDS` is refused
after that Unix time, and every request gets SlowDown while the file `.slow-down` exists in the directory.

    python -m lake.s3_server --directory DIR --port 9000 --latency-ms 50 --connection-mb-per-second 90
"""

import argparse
import multiprocessing
import os
import shutil
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from email.utils import formatdate
from functools import lru_cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import IO
from urllib.parse import parse_qsl, quote, unquote, urlsplit

CHUNK_BYTES = 1 << 20
PROCESS_COUNT = 6


@dataclass(frozen=True)
class ServerSettings:
    directory: Path
    latency_seconds: float = 0.05
    bytes_per_second: float = 90e6


class RequestError(Exception):
    def __init__(self, status: int, code: str) -> None:
        self.status = status
        self.code = code


def get_tag(status: os.stat_result) -> str:
    return f'"{status.st_mtime_ns:x}{status.st_size:x}"'


@lru_cache(maxsize=64)
def list_names(directory: Path, _modified_nanos: int) -> list[str]:
    """Return the sorted names, with a slash after those of directories."""
    with os.scandir(directory) as entries:
        return sorted(entry.name + "/" * entry.is_dir() for entry in entries)


def list_keys(bucket: Path, prefix: str, after: str, is_recursive: bool) -> Iterator[str]:
    parent = prefix[: prefix.rfind("/") + 1]
    with suppress(FileNotFoundError, NotADirectoryError):
        for name in list_names(bucket / parent, (bucket / parent).stat().st_mtime_ns):
            key = parent + name
            if key.startswith(prefix) and is_recursive and key.endswith("/"):
                yield from list_keys(bucket, key, after, is_recursive)
            elif key.startswith(prefix) and key > after:
                yield key


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    settings: ServerSettings

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def handle(self) -> None:
        with suppress(ConnectionError):
            super().handle()

    def handle_request(self) -> None:
        url = urlsplit(self.path)
        self.parameters = dict(parse_qsl(url.query, keep_blank_values=True))
        self.uploads = self.settings.directory / ".uploads"
        body = self.receive_body()
        time.sleep(self.settings.latency_seconds)
        try:
            token = self.headers.get("x-amz-security-token", "")
            if (self.settings.directory / ".slow-down").exists():
                raise RequestError(503, "SlowDown")
            if token.startswith("expires-") and float(token.removeprefix("expires-")) < time.time():
                raise RequestError(400, "ExpiredToken")
            self.route_request(self.resolve_path(url.path), body)
        except FileNotFoundError:
            self.send_text("<Error><Code>NoSuchKey</Code></Error>", 404)
        except RequestError as error:
            self.send_text(f"<Error><Code>{error.code}</Code></Error>", error.status)
        finally:
            body.unlink(missing_ok=True)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request

    def resolve_path(self, encoded_path: str) -> Path:
        relative_path = Path(unquote(encoded_path).lstrip("/"))
        if ".." in relative_path.parts:
            raise RequestError(400, "InvalidURI")
        return self.settings.directory / relative_path

    def route_request(self, path: Path, body: Path) -> None:
        upload = self.uploads / Path(self.parameters.get("uploadId", "none")).name
        if "list-type" in self.parameters:
            self.send_listing(path)
        elif self.command in ("GET", "HEAD"):
            self.send_object(path)
        elif "uploads" in self.parameters:
            upload_id = uuid.uuid4().hex
            (self.uploads / upload_id).mkdir()
            self.send_text(f"<Result><UploadId>{upload_id}</UploadId></Result>")
        elif "partNumber" in self.parameters:
            self.send_text("", tag=get_tag(body.rename(upload / self.parameters["partNumber"].zfill(5)).stat()))
        elif "uploadId" in self.parameters:
            if self.command == "POST":
                os.truncate(body, sum(part.stat().st_size for part in upload.iterdir()))
                upload.rename(self.get_parts_directory(body.stat()))
                self.store_object(body, path)
            else:
                shutil.rmtree(upload)
            self.send_text("<Result/>")
        elif self.command == "DELETE":
            status = path.stat()
            self.check_version(status)
            path.unlink()
            if status.st_nlink == 1:
                shutil.rmtree(self.get_parts_directory(status), ignore_errors=True)
            with suppress(OSError):
                for parent in path.parents[: -len(self.settings.directory.parts) - 1]:
                    parent.rmdir()
            self.send_text("", 204)
        elif "x-amz-copy-source" in self.headers:
            source_path = self.resolve_path(self.headers["x-amz-copy-source"])
            time.sleep(source_path.stat().st_size / self.settings.bytes_per_second)
            body.unlink()
            body.hardlink_to(source_path)
            self.store_object(body, path)
            self.send_text("<CopyObjectResult/>")
        else:
            self.store_object(body, path)
            self.send_text("", tag=get_tag(path.stat()))

    def get_parts_directory(self, status: os.stat_result) -> Path:
        """As on S3, completing an upload copies nothing: its object is a sparse file, and its bytes stay here."""
        return self.uploads / f"parts-{status.st_ino}-{status.st_mtime_ns}"

    def store_object(self, content: Path, path: Path) -> None:
        # A concurrent deletion may remove the empty parent.
        while content.exists():
            with suppress(FileNotFoundError):
                path.parent.mkdir(parents=True, exist_ok=True)
                if "If-None-Match" not in self.headers:
                    content.rename(path)
                    return
                try:
                    path.hardlink_to(content)
                    return
                except FileExistsError:
                    raise RequestError(412, "PreconditionFailed") from None

    def check_version(self, status: os.stat_result) -> None:
        if self.headers.get("If-Match", get_tag(status)) != get_tag(status):
            raise RequestError(412, "PreconditionFailed")

    def pace_chunks(self, length: int) -> Iterator[tuple[int, int]]:
        """Yield each chunk's offset and size at the time when the connection would have carried it."""
        start_time = time.monotonic()
        for offset in range(0, length, CHUNK_BYTES):
            size = min(CHUNK_BYTES, length - offset)
            time.sleep(max(0, start_time + (offset + size) / self.settings.bytes_per_second - time.monotonic()))
            yield offset, size

    def receive_body(self) -> Path:
        path = self.uploads / uuid.uuid4().hex
        if self.command in ("PUT", "POST"):
            with path.open("wb") as content:
                for _, size in self.pace_chunks(int(self.headers.get("Content-Length", 0))):
                    content.write(self.rfile.read(size))
        return path

    def send_text(self, text: str, status: int = 200, tag: str = '""') -> None:
        content = text.encode()
        self.send_response(status)
        self.send_header("ETag", tag)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    def send_object(self, path: Path) -> None:
        if path.is_dir():
            raise FileNotFoundError(path)
        with path.open("rb") as content:
            status = os.fstat(content.fileno())
            self.check_version(status)
            first, _, last = self.headers.get("Range", "bytes=0-").removeprefix("bytes=").partition("-")
            start, end = int(first), min(status.st_size, int(last or status.st_size) + 1)
            self.send_response(206 if "Range" in self.headers else 200)
            self.send_header("ETag", get_tag(status))
            self.send_header("Last-Modified", formatdate(status.st_mtime, usegmt=True))
            self.send_header("Content-Range", f"bytes {start}-{end - 1}/{status.st_size}")
            self.send_header("Content-Length", str(end - start))
            self.end_headers()
            if self.command == "GET":
                self.send_range(content, start, end)

    def send_range(self, content: IO[bytes], start: int, end: int) -> None:
        parts_directory = self.get_parts_directory(os.fstat(content.fileno()))
        parts = sorted(parts_directory.iterdir()) if parts_directory.exists() else [Path(content.name)]
        part_start = 0
        for part in parts:
            part_end = part_start + part.stat().st_size
            first = max(start, part_start)
            for offset, size in self.pace_chunks(min(end, part_end) - first):
                with part.open("rb") as source:
                    self.connection.sendfile(source, first - part_start + offset, size)
            part_start = part_end

    def send_listing(self, bucket: Path) -> None:
        max_count = int(self.parameters.get("max-keys", 1000))
        after = unquote(self.parameters.get("continuation-token", ""))
        elements: list[str] = []
        tail = "<IsTruncated>false</IsTruncated>"
        for key in list_keys(bucket, self.parameters.get("prefix", ""), after, "delimiter" not in self.parameters):
            if len(elements) == max_count:
                tail = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{quote(after)}</NextContinuationToken>"
                break
            after = key
            with suppress(FileNotFoundError):
                status = (bucket / key).stat()
                modified = datetime.fromtimestamp(status.st_mtime, UTC).strftime("%Y-%m-%dT%H:%M:%S.000Z")
                elements.append(
                    f"<CommonPrefixes><Prefix>{quote(key)}</Prefix></CommonPrefixes>"
                    if key.endswith("/")
                    else f"<Contents><Key>{quote(key)}</Key><LastModified>{modified}</LastModified>"
                    f"<ETag>{get_tag(status)}</ETag><Size>{status.st_size}</Size></Contents>"
                )
        self.send_text(
            f"<ListBucketResult><EncodingType>url</EncodingType>{tail}{''.join(elements)}</ListBucketResult>"
        )


class Server(ThreadingHTTPServer):
    request_queue_size = 4096


@contextmanager
def run_server(settings: ServerSettings, port: int = 0) -> Iterator[str]:
    """Yield the endpoint. Several processes share the socket, because one cannot serve 1 GB/s."""
    (settings.directory / ".uploads").mkdir(parents=True, exist_ok=True)
    RequestHandler.settings = settings
    with Server(("127.0.0.1", port), RequestHandler) as server:
        context = multiprocessing.get_context("fork")
        processes = [context.Process(target=server.serve_forever, daemon=True) for _ in range(PROCESS_COUNT)]
        for process in processes:
            process.start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            for process in processes:
                process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--latency-ms", type=float, default=50)
    parser.add_argument("--connection-mb-per-second", type=float, default=90)
    arguments = parser.parse_args()
    settings = ServerSettings(
        arguments.directory.resolve(), arguments.latency_ms / 1000, arguments.connection_mb_per_second * 1e6
    )
    with run_server(settings, arguments.port) as endpoint, suppress(KeyboardInterrupt):
        print(endpoint, flush=True)
        while True:
            time.sleep(3600)


if __name__ == "__main__":
    main()
