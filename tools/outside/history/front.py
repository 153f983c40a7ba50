"""Stands before an object store on loopback, and spoils its answers as the file MOOD says.

  front.py ADDRESS PORT STORES_PORT MOOD

It prints each object that the store has taken: when, its checksum without trailing zeros, its key.
"""

import hashlib
import http.client
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote


class Front(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def answer(self, status: int, text: bytes, headers: list[tuple[str, str]]) -> None:
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("transfer-encoding", "content-length"):
                self.send_header(name, value)
        length = dict(headers).get("Content-Length", "0") if self.command == "HEAD" else len(text)
        self.send_header("content-length", str(length))
        self.end_headers()
        self.wfile.write(text * (self.command != "HEAD"))

    def pass_on(self) -> None:
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        mood, puts = Path(sys.argv[4]).read_text(), self.command == "PUT"
        time.sleep(8 * (mood == "slow"))
        if mood == "down":
            self.close_connection = True
        elif mood == "refusing" or puts and mood in ("full", "pretending"):
            self.answer(dict(refusing=403, full=507, pretending=200)[mood], b"", [])
        else:
            store = http.client.HTTPConnection("127.0.0.1", int(sys.argv[3]))
            store.request(self.command, self.path, body, dict(self.headers))
            reply = store.getresponse()
            if puts and reply.status == 200:
                sys.stdout.write(
                    f"put {time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000} "
                    f"{hashlib.sha256(body.rstrip(bytes(1))).hexdigest()} {unquote(self.path)}\n")
                sys.stdout.flush()
            self.answer(500 if puts and mood == "denying" else reply.status, reply.read(),
                        reply.getheaders())
            store.close()

    do_GET = do_HEAD = do_PUT = pass_on


front = ThreadingHTTPServer((sys.argv[1], int(sys.argv[2])), Front)
setattr(front, "handle_error", lambda *_: None)  # The archive hangs up whenever it is killed.
front.serve_forever()
