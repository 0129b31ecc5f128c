"""Sends arbitrary bytes as file names, link targets and node names through every interface.

SEAMFS_SEEDS=1..50 selects other seeds.
"""

import codecs
import ctypes
import errno
import json
import os
import random
import re
import unicodedata

import c_library
import pytest
import seamfs
from local_cluster import expect_errno, run_seamfs, wait_until

pytestmark = pytest.mark.loads_library

FIRST_SEED, _, LAST_SEED = os.environ.get("SEAMFS_SEEDS", "1").partition("..")
NAME_COUNT = 12
# Invalid UTF-8, line ends, terminal escapes, delimiters, and text that looks like an escape.
FRAGMENTS = [
    *(b"a\xf1o", b"\xe2\x82", b"\xc0\xaf", b"\xed\xb3\xb1", b"\xf4\x90\x80\x80", b"\xff"),
    *(b"\n", b"\r", b"\x1b[2J", b"\x7f", b'"', b"\\", b"\\xf1", b"\\udcf1", b"{:?}", b"%s"),
    *(character.encode() for character in "\u009b\u2028\u202e\ufffd\u00f1\U0001f30d"),
]
QUOTED_TEXT = re.compile(r'"((?:[^"\\\n]|\\.)*)"')


def generate_names(seed):
    """Returns distinct names that together contain all FRAGMENTS. A mount option has no comma."""
    generator = random.Random(seed)
    fragments = generator.sample(FRAGMENTS, len(FRAGMENTS))
    names = []
    for index in range(NAME_COUNT):
        parts = [*fragments[index::NAME_COUNT], generator.randbytes(generator.choice([0, 4, 200]))]
        generator.shuffle(parts)
        names.append(b"%02d" % index + b"".join(parts).translate(None, b"\0/,"))
    return names


def check_printable(text):
    """Returns `text`, which a strict UTF-8 decoder has produced."""
    categories = {unicodedata.category(character) for character in text.replace("\n", "")}
    assert not categories & {"Cc", "Cs", "Zl", "Zp"}, text
    assert "\u202e" not in text
    return text


def decode_escapes(text):
    return codecs.escape_decode(text.encode())[0]


def list_quoted_names(text):
    return [decode_escapes(name) for name in QUOTED_TEXT.findall(check_printable(text))]


def run_command(*arguments, check=True):
    texts = [os.fsdecode(each) if isinstance(each, bytes) else each for each in arguments]
    result = run_seamfs(*texts, check=check)
    return check_printable(result.stdout + result.stderr)


def list_json_values(key, *arguments):
    lines = run_command(*arguments, "--json").splitlines()
    return [os.fsencode(json.loads(line)[key]) for line in lines]


@pytest.fixture(params=range(int(FIRST_SEED), int(LAST_SEED or FIRST_SEED) + 1))
def names(request, private_cluster):
    """Starts `private_cluster`, and afterwards checks its managers and their logs."""
    private_cluster.start("--capacity-mib", 512)
    yield generate_names(request.param)
    assert not [text for text in private_cluster.get_status()["problems"] if "manager" in text]
    for log_path in private_cluster.directory.glob("manager-*/log"):
        for line in check_printable(log_path.read_bytes().decode()).splitlines():
            assert re.match(r"\d{4}-\d\d-\d\dT", line), line


def test_file_names_and_link_targets_pass_through_mount_and_commands(private_cluster, names):
    client_file, admin_file = private_cluster.client_file, private_cluster.admin_file
    mount, other_mount = (bytes(private_cluster.mount()) for _ in range(2))
    paths = [b"/" + name for name in names]
    for path in paths:
        with expect_errno(errno.ENOENT):
            os.stat(mount + path)
        os.symlink(path * 3, mount + path)
        assert os.readlink(other_mount + path) == path * 3
        os.unlink(mount + path)
        with open(mount + path, "wb") as file:
            file.write(path)
    assert sorted(os.listdir(other_mount)) == names

    for command in ("holes", "extents", "layout", "protect", "seal", "protection", "unreserve"):
        path = paths[len(command)] + b".missing"
        assert list_quoted_names(run_command(command, client_file, path, check=False)) == [path]
    assert "not expected" in run_command("layout", client_file, *paths, check=False)
    survey = ("bench", "survey", client_file, "--bytes", "1MB", "--writers", 1, "--readers", 0)
    for options in ((), ("--json",)):
        run_command(*survey, "--file", b"survey" + b"".join(FRAGMENTS), *options)
    for path in paths:
        run_command("reserve", client_file, path, "1MB")
    assert list_quoted_names(run_command("reservations", client_file)) == paths
    run_command("protect", client_file, *paths)
    assert list_quoted_names(run_command("protection", client_file, *paths)) == paths
    for path in paths:
        with expect_errno(errno.EPERM):
            os.unlink(mount + path)
    assert path in list_quoted_names(run_command("unreserve", client_file, path, check=False))
    run_command("unprotect", admin_file, *paths)

    for path in paths:
        os.unlink(mount + path)
    for listing in (("trash", "list", client_file), ("audit", admin_file)):
        assert list_json_values("path", *listing)[-NAME_COUNT:] == paths
        lines = run_command(*listing).splitlines()[-NAME_COUNT:]
        assert [list_quoted_names(line)[0] for line in lines] == paths
    assert list_quoted_names(run_command("trash", "restore", client_file, "/")) == paths
    for path in paths:
        with open(other_mount + path, "rb") as file:
            assert file.read() == path


def test_names_pass_through_c_and_python(private_cluster, names):
    with (
        c_library.connect(private_cluster) as c_client,
        seamfs.Client(private_cluster.client_file) as client,
    ):
        for name in names:
            assert c_library.try_open(c_client, name, os.O_RDONLY) == -errno.ENOENT
            assert list_quoted_names(c_library.get_error_message()) == [name]
            assert c_library.call("symlink", c_client, name + b"/x", b"link") == 0
            buffer = ctypes.create_string_buffer(512)
            assert c_library.call("readlink", c_client, b"link", buffer, 512) == len(name) + 2
            assert buffer.value == name + b"/x"
            with pytest.raises(FileNotFoundError) as failure:
                client.stat("link")
            assert list_quoted_names(failure.value.strerror) == [b"link", name]
            client.unlink("link")
            with client.open(os.fsdecode(name), "w") as file:
                file.write(name)
            with pytest.raises(FileExistsError) as failure:
                client.mkdir(name)
            assert list_quoted_names(failure.value.strerror) == [name]
        assert list(map(os.fsencode, client.listdir("/"))) == names
        for name in names:
            client.unlink(name)
        entries = client.list_trash()
        assert [os.fsencode(entry.path)[1:] for entry in entries] == names
        for entry in entries:
            client.restore(entry)
        assert list(map(os.fsencode, client.listdir("/"))) == names


def test_node_names_pass_through_every_listing(private_cluster, names):
    client_file, admin_file = private_cluster.client_file, private_cluster.admin_file
    mount = private_cluster.mount("-o", "node_name=" + os.fsdecode(names[0]))
    (mount / "file").write_bytes(b"x")
    (mount / "file").rename(mount / "0")
    clients = [seamfs.Client(client_file, node_name=os.fsdecode(name)) for name in names[1:]]
    for index, client in enumerate(clients, 1):
        client.rename(str(index - 1), str(index))
        with client.open(str(index), "c") as file:
            file.pwrite(b"x", index)

    sessions = json.loads(run_command("clients", client_file, "--json"))
    assert set(names) <= {os.fsencode(session["node"]) for session in sessions}
    assert set(names) <= set(list_quoted_names(run_command("clients", client_file)))
    extents = ("extents", client_file, len(clients))
    writers = json.loads(run_command(*extents, "--json"))["writers"]
    assert [os.fsencode(writer["node"]) for writer in writers] == names
    lines = run_command(*extents, "--summary").splitlines()[1:]
    assert [decode_escapes(line.split(maxsplit=4)[4]) for line in lines] == names
    assert list_json_values("node_name", "audit", admin_file) == names
    assert set(names) <= set(list_quoted_names(run_command("audit", admin_file)))
    with seamfs.Client(admin_file) as admin:
        assert [os.fsencode(event.node_name) for event in admin.read_audit_log()] == names

    def list_logged_names():
        logs = [path.read_text("utf-8") for path in private_cluster.directory.glob("manager-*/log")]
        lines = [line for line in "".join(logs).splitlines() if "is expiring" in line]
        return [name for line in lines for name in list_quoted_names(line)]

    run_command("evict", admin_file, writers[1]["session"])
    wait_until(lambda: names[1] in list_logged_names())
    for client in clients:
        client.close()
