"""A real object store on loopback, and a front for it that a test can spoil."""
import http.client
import json
import shutil
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from .basics import ROOT, free_port, need, run, run_to_end, wait_for

SEAWEED = ROOT / "build-checks/seaweedfs"
KEY, SECRET = "archive", "not-a-secret"


def install_store():
    """Call it before isolate(), which leaves no network."""
    if not shutil.which("micromamba"):
        pytest.skip("this needs micromamba on the PATH")
    run(ROOT / "tools/conda-env", SEAWEED, "seaweedfs=4.18")


class Store:
    """SeaweedFS, with the bucket `logs`. An archive uses it if its config has `self.table`.
    While `fault` is set, the front calls it with each request's method, and it may return a status
    and a code to answer with."""

    def __init__(self, site):
        self.site, self.fault = site, None
        self.ports = {name + grpc: free_port() for grpc in ("", ".grpc")
                      for name in ("master.port", "volume.port", "filer.port", "s3.port")}
        (site.folder / "store").mkdir()
        site.write("store.json", json.dumps({"identities": [
            {"name": name, "credentials": [{"accessKey": name, "secretKey": SECRET}],
             "actions": actions}
            for name, actions in [("admin", ["Admin"]), (KEY, ["Read", "Write", "List"])]]}))
        site.write("credentials",
                   f"[default]\naws_access_key_id = {KEY}\naws_secret_access_key = {SECRET}\n")
        self.start()
        need(wait_for(lambda: self.ask("PUT", "") in (200, 409) and self.ask("PUT", "/up") == 200,
                      90), f"the store did not start: {site.said('store')[-2000:]}")
        front = ThreadingHTTPServer(("127.0.0.1", free_port()), Front)
        front.store, front.handle_error = self, lambda *_: None
        threading.Thread(target=front.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{front.server_port}/logs/yard"
        self.table = f'[bucket]\nurl = "{self.url}"\ncredentials = "credentials"\n'

    def start(self):
        self.process = self.site.spawn(
            "store", "nice", SEAWEED / "bin/weed", "server", "-dir=store", "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64",
            "-master.electionTimeout=200ms", "-volume.max=100", "-s3", "-s3.config=store.json",
            "-s3.port.iceberg=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
            *(f"-{name}={port}" for name, port in self.ports.items()))

    def ask(self, method, key, body=""):
        """As the store's owner. `key` follows the bucket's name. Gives the status."""
        return int(run_to_end(
            "curl", "-s", "--noproxy", "*", "-m", 20, "-o", "/dev/null", "-w", "%{http_code}",
            "--aws-sigv4", "aws:amz:us-east-1:s3", "-u", f"admin:{SECRET}", "-X", method,
            "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", "content-type: text/plain",
            "--data-raw", body, f"http://127.0.0.1:{self.ports['s3.port']}/logs{key}").stdout)


class Front(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def pass_on(self):
        store = self.server.store
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if refusal := (store.fault or (lambda _: None))(self.command):
            status, text = refusal[0], f"<Error><Code>{refusal[1]}</Code></Error>".encode()
            headers = [("content-length", len(text))]
        else:
            back = http.client.HTTPConnection("127.0.0.1", store.ports["s3.port"])
            back.request(self.command, self.path, body, dict(self.headers))
            reply = back.getresponse()
            status, text, headers = reply.status, reply.read(), reply.getheaders()
            if reply.chunked:
                headers = [one for one in headers if one[0].lower() != "transfer-encoding"]
                headers.append(("content-length", len(text)))
            back.close()
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(text * (self.command != "HEAD"))

    do_GET = do_HEAD = do_PUT = pass_on


FAULTS = {
    "slow": lambda method: time.sleep(8),
    "full": lambda method: method == "PUT" and (507, "InsufficientStorage"),
    "down": lambda method: 1 / 0,  # The front hangs up.
    "refusing": lambda method: (403, "AccessDenied"),
}
