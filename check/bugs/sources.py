"""What reproductions need that attach files on a cluster from plain.py, or use an object store."""
import hashlib
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

from plain import Plain


def configure(c: Plain, settings: dict[str, str]) -> None:
    """Restarts these nodes, each with more lines in its configuration."""
    c.stop(*settings)
    for node, lines in settings.items():
        with open(c.folder(node) / "node.yaml", "a") as config:
            config.write(lines)
        c.start(node)
    c.settle()


def attachable_folder(c: Plain) -> Path:
    (folder := c.root / "shared").mkdir()
    configure(c, dict.fromkeys(c.nodes, f"attach:\n  folders: [{folder}]\n"))
    return folder


class Request(BaseHTTPRequestHandler):
    """As much of S3 as it takes to list, read and write small objects in one bucket."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_: object) -> None:
        pass

    def answer(self, body: bytes) -> tuple[int, bytes]:
        objects = self.server.objects
        if refusal := self.server.refuse(self):
            return error(*refusal)
        if "location" in self.query:
            return 200, b"<LocationConstraint/>"
        if "list-type" in self.query:
            found = "".join(f"<Contents><Key>{key}</Key><ETag>{etag(data)}</ETag><Size>{len(data)}</Size></Contents>"
                            for key, data in sorted(objects.items()) if key.startswith(self.query.get("prefix", "")))
            return 200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{found}</ListBucketResult>".encode()
        if self.command == "DELETE":
            objects.pop(self.key, None)
            return 204, b""
        if self.key in objects and (self.headers["If-None-Match"] == "*" or self.headers["If-Match"] not in (None, etag(objects[self.key]))):
            return error(412, "PreconditionFailed")
        if self.command == "PUT":
            # A signed upload comes in chunks, and a small one has just one.
            size = self.headers["X-Amz-Decoded-Content-Length"]
            objects[self.key] = body.partition(b"\r\n")[2][:int(size)] if size else body
            return 200, b""
        return (200, objects[self.key]) if self.key in objects else error(404, "NoSuchKey")

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        self.key, self.query = unquote(url.path[1:]).partition("/")[2], dict(parse_qsl(url.query, keep_blank_values=True))
        status, body = self.answer(self.rfile.read(int(self.headers["Content-Length"] or 0)))
        self.send_response(status)
        self.send_header("ETag", etag(self.server.objects.get(self.key, b"")))
        self.send_header("Last-Modified", self.date_time_string(0))
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_DELETE = do_HEAD = do_PUT = do_GET


def error(status: int, code: str) -> tuple[int, bytes]:
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


def etag(data: bytes) -> str:
    return f'"{hashlib.md5(data).hexdigest()}"'


class Store(ThreadingHTTPServer):
    """A bucket on loopback. `refuse` may give the status and the code of an error to answer a request with."""

    def __init__(self, objects: dict[str, bytes]) -> None:
        super().__init__(("127.0.0.1", 0), Request)
        self.objects, self.url = objects, f"http://127.0.0.1:{self.server_port}"
        self.refuse: Callable[[Request], tuple[int, str] | None] = lambda _: None
        self.settings = f"attach:\n  stores:\n  - {{prefix: 's3://logs', endpoint: '{self.url}', region: us-east-1, access_key: none, secret_key: none}}\n"
        threading.Thread(target=self.serve_forever, daemon=True).start()
