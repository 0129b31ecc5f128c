"""Runs SeaweedFS, a real S3 server that checks signatures, on loopback."""

import contextlib
import json
import socket
import subprocess
from pathlib import Path

from local_cluster import REPOSITORY, wait_until

WEED = REPOSITORY / "build" / "s3-server" / "bin" / "weed"
ACCESS_KEY = "test-access-key"
SECRET_KEY = "test/secret+key"
BUCKET = "surveys"


def allocate_ports(count):
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [server.getsockname()[1] for server in servers]


class S3Server:
    def __init__(self, directory):
        self.directory = Path(directory)
        names = [
            f"{role}.port{suffix}"
            for role in ("master", "volume", "filer", "s3")
            for suffix in ("", ".grpc")
        ]
        self._ports = dict(zip(names, allocate_ports(len(names)), strict=True))
        self.endpoint = f"http://127.0.0.1:{self._ports['s3.port']}"
        self._process = None

    def get_environment(self):
        return {
            "AWS_ENDPOINT_URL_S3": self.endpoint,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        }

    def start(self):
        identity = {
            "name": "test",
            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
            "actions": ["Admin", "Read", "Write", "List"],
        }
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        options = {
            **self._ports,
            "dir": self.directory,
            "ip": "127.0.0.1",
            "master.peers": "none",
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 4096,
            "volume.max": 100,
            "volume.minFreeSpace": "100MiB",
            "filer.localSocket": "filer.socket",
            "s3": "true",
            "s3.config": "s3.json",
            "s3.localSocket": "s3.socket",
            "s3.port.iceberg": 0,
        }
        command = [WEED, "server", *(f"-{name}={value}" for name, value in options.items())]
        with (self.directory / "log").open("a") as log:
            self._process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
        wait_until(lambda: self.send("PUT", "")[0] in (200, 409))
        wait_until(lambda: self.send("PUT", "probe", b"x" * 100_000)[0] == 200)

    def kill(self):
        self._process.kill()
        self._process.wait()

    def send(self, method, key, body=None):
        """Returns the HTTP status and the body, as a program other than SeamFS sees them."""
        command = [
            *("curl", "--silent", "--noproxy", "*", "--request", method),
            *("--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"),
            *("--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"),
            *("--write-out", "%{stderr}%{http_code}", f"{self.endpoint}/{BUCKET}/{key}"),
        ]
        if body is not None:
            command += ["--header", "Content-Type: application/octet-stream", "--data-binary", "@-"]
        result = subprocess.run(command, input=body, capture_output=True, check=False)
        return int(result.stderr), result.stdout

    def read_object(self, key):
        status, body = self.send("GET", key)
        assert status in (200, 404), body
        return body if status == 200 else None
