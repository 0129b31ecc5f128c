"""Usage: check_tls_trust.py ROOT PROGRAM

Checks that PROGRAM, in the root file system ROOT, resolves an S3 server's name, and trusts it only
if its certificate is in a distribution's CA bundle.
"""

import http.server
import os
import shutil
import ssl
import subprocess
import sys
import threading
from pathlib import Path

HOST_NAME = "storage.test"  # check_packages.sh maps it to loopback in ROOT.
CA_BUNDLES = [
    "etc/ssl/certs/ca-certificates.crt",
    "etc/pki/tls/certs/ca-bundle.crt",
    "etc/ssl/ca-bundle.pem",
]


class DenyingHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(403)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_HEAD = do_GET

    def log_message(self, *_):
        self.server.request_count += 1


def start_server():
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", f"/CN={HOST_NAME}"]
        + ["-keyout", "s3.key", "-out", "s3.crt"],
        check=True,
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("s3.crt", "s3.key")
    server = http.server.HTTPServer(("127.0.0.1", 0), DenyingHandler)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    server.request_count = 0
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def check_tls_trust(root, program):
    server = start_server()
    environment = {
        "PATH": os.environ["PATH"],
        "AWS_ENDPOINT_URL": f"https://{HOST_NAME}:{server.server_port}",
        "AWS_ACCESS_KEY_ID": "key",
        "AWS_SECRET_ACCESS_KEY": "secret",
    }

    def read_bucket():
        server.request_count = 0
        command = ["chroot", root, program, "verify", "s3://bucket/survey"]
        return subprocess.run(command, env=environment, capture_output=True, text=True).stderr

    message = read_bucket()
    assert server.request_count == 0 and "certificate" in message, message
    for bundle in CA_BUNDLES:
        (root / bundle).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy("s3.crt", root / bundle)
        message = read_bucket()
        assert server.request_count > 0, f"{bundle}: {message}"
        (root / bundle).unlink()


if __name__ == "__main__":
    check_tls_trust(Path(sys.argv[1]), sys.argv[2])
