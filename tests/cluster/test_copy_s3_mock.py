"""`seamfs copy` with keys and replies that S3 allows, and that SeaweedFS does not produce."""

import hashlib
import http.server
import os
import threading
import time
import urllib.parse
from xml.sax.saxutils import escape

import pytest
from local_cluster import run_seamfs
from test_copy import expect_failure, run_copy


class RequestHandler(http.server.BaseHTTPRequestHandler):
    """Serves one bucket with Object Lock, and without multipart uploads."""

    def log_message(self, *_):
        pass

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        key = urllib.parse.unquote(url.path).removeprefix("/bucket/")
        query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        objects = self.server.objects
        if "list-type" in query:
            self.send_reply(200, self.list_objects(query["prefix"]))
        elif self.command == "PUT" and "Content-MD5" in self.headers:
            objects[key] = body
            self.send_reply(200)
        elif self.command not in ("GET", "HEAD"):
            self.send_reply(400)
        elif key not in objects:
            self.send_reply(404)
        elif "Range" in self.headers:
            self.server.send_range(self, objects[key])
        else:
            self.send_reply(200, objects[key])

    do_GET = do_HEAD = do_PUT = do_POST = handle_request  # noqa: N815

    def list_objects(self, prefix):
        elements = set()
        for key in list(self.server.objects):
            name, slash, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and slash:
                text = escape(prefix + name + slash)
                elements.add(f"<CommonPrefixes><Prefix>{text}</Prefix></CommonPrefixes>")
            elif key.startswith(prefix):
                elements.add(f"<Contents><Key>{escape(key)}</Key></Contents>")
        return f"<ListBucketResult>{''.join(elements)}</ListBucketResult>".encode()

    def send_reply(self, status, body=b"", byte_interval=None):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", hashlib.md5(body).hexdigest())
        self.end_headers()
        if self.command == "HEAD":
            return
        for part in [bytes([byte]) for byte in body] if byte_interval else [body]:
            time.sleep(byte_interval or 0)
            self.wfile.write(part)


@pytest.fixture
def server(monkeypatch, tmp_path):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as mock:
        mock.objects = {}
        mock.send_range = lambda request, data: request.send_reply(206, data)
        mock.endpoint = f"http://127.0.0.1:{mock.server_port}"
        for name in os.environ:
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                monkeypatch.delenv(name)
        monkeypatch.setenv("HOME", str(tmp_path))
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", mock.endpoint)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test")
        threading.Thread(target=mock.serve_forever).start()
        yield mock
        mock.shutdown()


@pytest.mark.parametrize(
    ("objects", "named_key"),
    [
        ({"x": b"object", "x/y": b"below"}, "x"),
        ({"x": b"", "x/y": b"below"}, "x"),
        ({"raw//shot": b"shot"}, "raw//"),
        ({"../shot": b"shot"}, "../"),
        ({"notes/": b"notes"}, "notes/"),
        ({"a\\b": b"first", "a%5Cb": b"second"}, "a\\\\b"),
    ],
)
def test_key_that_is_no_path_fails_alone(server, tmp_path, objects, named_key):
    server.objects = {f"tree/{key}": data for key, data in {**objects, "plain": b"plain"}.items()}
    expect_failure(f'the key "tree/{named_key}"', "copy", "s3://bucket/tree", tmp_path / "copy")
    assert (tmp_path / "copy" / "plain").read_bytes() == b"plain"


def test_final_slash_selects_the_prefix(server, tmp_path):
    server.objects = {"x": b"object", "x/": b"", "x/y": b"below"}
    run_copy("s3://bucket/x/", tmp_path / "copy")
    assert (tmp_path / "copy" / "y").read_bytes() == b"below"
    assert run_seamfs("copy", "s3://bucket/x", "-").stdout == "object"


@pytest.mark.parametrize("key", ["a//b", "a/./b", "c/../a/b", "/a/b"])
def test_location_does_not_name_another_key(server, key):
    server.objects = {"a/b": b"other", key: b"expected"}
    expect_failure("component in its key", "copy", f"s3://bucket/{key}", "-")


def test_keys_with_unprintable_characters_are_copied(server, tmp_path):
    names = ["line\u3000notes", "day\u00a01/a\\b", "plain"]
    server.objects = {f"tree/{name}": name.encode() for name in names}
    run_copy("s3://bucket/tree", tmp_path / "copy")
    for name in names:
        assert (tmp_path / "copy" / name).read_text() == name
        assert run_seamfs("copy", f"s3://bucket/tree/{name}", "-").stdout == name


def test_empty_file_is_stored_under_object_lock(server, tmp_path):
    (tmp_path / "empty").touch()
    run_copy(tmp_path / "empty", "s3://bucket/empty")
    assert server.objects["empty"] == b""


def test_only_silence_ends_a_request(server, monkeypatch):
    """The first reply never comes. The second takes longer than the timeout, below 1 byte/s."""
    requests = []

    def send_range(request, data):
        requests.append(request)
        if len(requests) == 1:
            request.rfile.read()  # Returns at the disconnect.
        else:
            request.send_reply(206, data, byte_interval=1.1)

    server.objects, server.send_range = {"line": b"record"}, send_range
    monkeypatch.setenv("SEAMFS_S3_IDLE_TIMEOUT_SECONDS", "4")
    assert run_seamfs("copy", "s3://bucket/line", "-", timeout=60).stdout == "record"
    assert len(requests) == 2


def test_endpoint_of_a_services_section(server, tmp_path, monkeypatch):
    """The other endpoints are the same mock, so that no request can leave this machine."""
    server.objects = {"line": b"record"}
    (tmp_path / ".aws").mkdir()
    profile = f"[default]\nservices = shore\nendpoint_url = {server.endpoint}/profile\n"
    (tmp_path / ".aws" / "config").write_text(
        f"{profile}[services shore]\nsqs =\n  endpoint_url = {server.endpoint}/sqs\n"
        f"s3 =\n  endpoint_url = {server.endpoint}\n"
    )
    monkeypatch.delenv("AWS_ENDPOINT_URL_S3")
    assert run_seamfs("copy", "s3://bucket/line", "-").stdout == "record"
    (tmp_path / ".aws" / "config").write_text(profile)
    expect_failure('services="shore"', "copy", "s3://bucket/line", "-")
