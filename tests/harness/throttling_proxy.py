"""A loopback S3 proxy that answers SlowDown to the requests that a predicate selects."""

import threading
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlparse

SLOW_DOWN_BODY = b"<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>"


class ThrottlingHandler(BaseHTTPRequestHandler):
    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.server.should_throttle(self.command, self.path):
            self.server.has_throttled.set()
            status, headers, body = self.server.error_status, [("Content-Length", len(SLOW_DOWN_BODY))], SLOW_DOWN_BODY
        else:
            with closing(HTTPConnection(self.server.target_address)) as connection:
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                status, body = response.status, response.read()
                headers = [header for header in response.getheaders() if header[0] != "Transfer-Encoding"]
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    do_GET = do_HEAD = do_PUT = do_POST = forward_request  # noqa: N815


class ThrottlingProxy(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, target_endpoint: str) -> None:
        super().__init__(("127.0.0.1", 0), ThrottlingHandler)
        self.target_address = urlparse(target_endpoint).netloc
        self.throttle_requests(lambda method, path: False)

    def throttle_requests(self, predicate: Callable[[str, str], bool], error_status: int = 503) -> None:
        self.error_status = error_status
        self.has_throttled = threading.Event()
        self.should_throttle = predicate
