"""One bucket of an S3 server on loopback, in which a case can fail or hold any request, and move the clock."""

import calendar
import os
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

PLACE = "s3://backups/rankfs"
LOCK = "rankfs/rankfs-backup.lock"

Answer = tuple[int, bytes]


@dataclass
class Request:
    method: str
    key: str
    query: dict[str, str]
    headers: dict[str, str]
    body: bytes


def error(status: int, code: str) -> Answer:
    return status, f"<Error><Code>{code}</Code></Error>".encode()


class Bucket:
    """`before` sees each request first. It may wait, and it may give the answer."""

    def __init__(self, objects: dict[str, bytes] | None = None) -> None:
        self.objects, self.quota, self.seconds_ahead = dict(objects or {}), 1 << 60, 0
        self.before: Callable[[Request], Answer | None] = lambda _: None
        self.server = Server(("127.0.0.1", 0), Handler)
        self.server.bucket = self
        threading.Thread(target=self.server.serve_forever, args=[0.02], daemon=True).start()
        own = {name: it for name, it in os.environ.items() if not name.startswith("AWS_")}
        self.address = f"http://127.0.0.1:{self.server.server_port}"
        self.environment = own | {"AWS_ENDPOINT_URL": self.address}
        self.environment |= {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}

    def close(self) -> None:
        self.server.shutdown()
        self.server.server_close()

    def start(self, command: list, *words: object) -> subprocess.Popen:
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        return subprocess.Popen([*command, *map(str, words)], env=self.environment, text=True, **output)

    def run(self, command: list, *words: object) -> tuple[int, str]:
        process = self.start(command, *words)
        said = process.communicate(timeout=170)[0]
        return process.returncode, said

    def must(self, command: list, *words: object) -> str:
        status, said = self.run(command, *words)
        assert status == 0, f"{words}: {said}"
        return said

    def keys(self, part: str) -> list[str]:
        return sorted(key for key in self.objects.copy() if part in key)

    def now(self) -> float:
        return time.time() + self.seconds_ahead

    def carry_out(self, request: Request) -> Answer:
        method, key, query = request.method, request.key, request.query
        signed = calendar.timegm(time.strptime(query["X-Amz-Date"], "%Y%m%dT%H%M%SZ"))
        if self.now() >= signed + int(query["X-Amz-Expires"]):
            return error(403, "AccessDenied")
        # A backup asks this while it waits for earlier requests to expire, so the time may as well pass quickly.
        self.seconds_ahead += 10 * ((method, key) == ("HEAD", LOCK))
        if not key:
            return 200, self.listing(query.get("prefix", ""), "delimiter" in query)
        if method == "PUT":
            if "if-none-match" in request.headers and key in self.objects:
                return error(412, "PreconditionFailed")
            if sum(map(len, self.objects.copy().values())) + len(request.body) > self.quota:
                return error(403, "QuotaExceeded")
            self.objects[key] = request.body
            return 200, b""
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, b""
        if (data := self.objects.get(key)) is None:
            return error(404, "NoSuchKey")
        if "range" not in request.headers:
            return 200, data
        first, last = request.headers["range"].removeprefix("bytes=").split("-")
        part = data[int(first) : int(last) + 1 if last else None]
        return (206, part) if part else error(416, "InvalidRange")

    def listing(self, prefix: str, has_folders: bool) -> bytes:
        entries = set()
        for key in (key for key in self.objects.copy() if key.startswith(prefix)):
            name, slash, _ = key.removeprefix(prefix).partition("/")
            rest = "<LastModified>2020-01-01T00:00:00.000Z</LastModified><ETag>x</ETag><Size>1</Size>"
            folder = f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>"
            entries.add(folder if slash and has_folders else f"<Contents><Key>{key}</Key>{rest}</Contents>")
        space = "http://s3.amazonaws.com/doc/2006-03-01/"
        return f'<ListBucketResult xmlns="{space}">{"".join(sorted(entries))}</ListBucketResult>'.encode()


class Server(ThreadingHTTPServer):
    request_queue_size = 128
    bucket: Bucket

    def handle_error(self, *_: object) -> None:
        """Commands are killed in the middle of their requests."""


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Server

    def log_message(self, *_: object) -> None:
        pass

    def date_time_string(self, _: float | None = None) -> str:
        return super().date_time_string(self.server.bucket.now())

    def serve(self) -> None:
        url, length = urlsplit(self.path), int(self.headers.get("Content-Length", 0))
        key = unquote(url.path).removeprefix("/backups").lstrip("/")
        headers = {name.lower(): value for name, value in self.headers.items()}
        request = Request(self.command, key, dict(parse_qsl(url.query)), headers, self.rfile.read(length))
        if len(request.body) < length:
            return
        status, body = self.server.bucket.before(request) or self.server.bucket.carry_out(request)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_PUT = do_HEAD = do_DELETE = serve
