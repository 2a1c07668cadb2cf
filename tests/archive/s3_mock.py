"""A minimal S3 server on loopback, for the errors that a real one does not produce on demand."""

import os
import threading
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

import pytest


class S3Request(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def serve_request(self):
        url = urlsplit(self.path)
        self.key = unquote(url.path).split("/", 2)[2]
        self.query = dict(parse_qsl(url.query, keep_blank_values=True))
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        error = self.server.find_error(self)
        with self.server.lock:
            status, body = format_error(*error) if error else self.server.apply_request(self)
        with suppress(ConnectionError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = serve_request


def format_error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode()


class S3Mock(ThreadingHTTPServer):
    """Serves one bucket, and checks no signature."""

    request_queue_size = 256
    block_on_close = False

    def __init__(self):
        super().__init__(("127.0.0.1", 0), S3Request)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.lock = threading.Lock()
        # The content and the modification time of each key.
        self.objects = {}
        self.offline_keys = set()
        self.max_page_size = 1000
        self.sends_continuation_tokens = True
        # Returns the status and the code with which a request fails, or None.
        self.find_error = lambda request: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def apply_request(self, request):
        if request.command == "PUT":
            self.objects[request.key] = request.body, datetime.now(UTC).isoformat()
            self.offline_keys.discard(request.key)
            return 200, b""
        if request.command == "DELETE":
            self.objects.pop(request.key, None)
            return 204, b""
        if not request.key:
            return 200, self.format_list(request.query).encode()
        if request.key in self.offline_keys:
            return format_error(403, "InvalidObjectState")
        if request.key not in self.objects:
            return format_error(404, "NoSuchKey")
        return 200, self.objects[request.key][0]

    def format_list(self, query):
        start = query.get("continuation-token", query.get("start-after", ""))
        keys = sorted(key for key in self.objects if key.startswith(query["prefix"]) and key > start)
        page = keys[: min(int(query["max-keys"]), self.max_page_size)]
        text = f"<IsTruncated>{str(page != keys).lower()}</IsTruncated>"
        if page != keys and self.sends_continuation_tokens:
            text += f"<NextContinuationToken>{page[-1]}</NextContinuationToken>"
        for key in page:
            content, time = self.objects[key]
            storage_class = "GLACIER" if key in self.offline_keys else "STANDARD"
            text += f"<Contents><Key>{key}</Key><LastModified>{time}</LastModified>"
            text += f"<Size>{len(content)}</Size><StorageClass>{storage_class}</StorageClass></Contents>"
        return f"<ListBucketResult>{text}</ListBucketResult>"


@contextmanager
def run_s3_mock():
    """Run a server, and point the S3 variables of this process at it."""
    with pytest.MonkeyPatch.context() as monkeypatch, S3Mock() as server:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "id")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        yield server
        server.shutdown()
