import contextlib
import ctypes
import errno
import fcntl
import json
import os
import random
import socket
import stat
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from ctypes import byref

import pytest
from c_library import (
    ReadRequest,
    call,
    connect,
    get_error_message,
    get_status,
    open_file,
    read,
    try_open,
    write,
)
from local_cluster import LIBRARY, RECORD_SIZE, REPOSITORY, run_seamfs, wait_until
from seamfs._library import Options

MIB = 1 << 20
OTHER_USER = 54321

pytestmark = pytest.mark.loads_library


@pytest.fixture
def client(cluster):
    with connect(cluster) as connected:
        yield connected


@pytest.fixture
def other_client(cluster):
    with connect(cluster) as connected:
        yield connected


@pytest.fixture
def directory(client, unique_name):
    assert call("mkdir", client, unique_name, 0o755) == 0
    return unique_name


@contextlib.contextmanager
def act_as_other_user():
    os.setegid(OTHER_USER)
    os.seteuid(OTHER_USER)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


def test_library_exports_only_seamfs_symbols():
    listing = subprocess.check_output(["nm", "-D", "--defined-only", "-j", LIBRARY], text=True)
    assert "seamfs_connect" in listing.split()
    assert all(symbol.startswith("seamfs_") for symbol in listing.split())


def test_connect_to_closed_port_names_the_address_and_prints_nothing(cluster, capfd):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused_socket.getsockname()[1]}"
        settings = cluster.client_file.read_text()
        start = settings.index("managers")
        cluster_file = cluster.directory / "closed-port.toml"
        cluster_file.write_text(
            f'{settings[:start]}managers = ["{address}"{settings[settings.index("]", start) :]}'
        )
        result = call("connect", cluster_file, None, byref(ctypes.c_void_p()))
    assert result == -errno.ECONNREFUSED
    assert address in get_error_message()
    assert capfd.readouterr() == ("", "")


def test_large_unaligned_write_is_visible_without_fsync(client, other_client, unique_name):
    data = random.randbytes(70 * MIB + 13)
    write(open_file(client, unique_name), data, 777)
    assert read(open_file(other_client, unique_name), 100 * MIB, 0) == bytes(777) + data


def test_sparse_file_above_two_terabytes(client, unique_name):
    file, offset = open_file(client, unique_name), 3 * 10**12 + 1
    write(file, b"end", offset)
    assert get_status("fstat", file).size == offset + 3
    assert read(file, 10, offset - 2) == b"\0\0end"
    assert call("seek_data", file, 0) == offset
    assert call("seek_hole", file, 5) == 5
    assert call("seek_hole", file, offset) == offset + 3
    assert call("seek_data", file, offset + 3) == -errno.ENXIO


def test_invalid_arguments_are_errors(client, unique_name):
    file = open_file(client, unique_name)
    assert call("pwrite", file, b"x", 1, 1 << 62) == -errno.EFBIG
    assert call("pwrite", file, b"xy", 2, -1) == -errno.EFBIG
    assert call("ftruncate", file, -1) == -errno.EFBIG
    assert call("pwrite", file, None, 1, 0) == -errno.EINVAL
    assert call("pwrite", None, b"x", 1, 0) == -errno.EINVAL
    assert call("hint_writes", file, 0, 10, 5, 2) == -errno.EINVAL
    assert call("pread_wait", file, ctypes.create_string_buffer(4), 4, -2, 0) == -errno.EINVAL
    assert call("pwrite", file, None, 0, 9) == 0
    assert read(file, 4, -2) == b""
    assert get_status("fstat", file).size == 0


def test_open_flags(client, directory):
    path = f"{directory}/file"
    assert try_open(client, path, os.O_RDONLY) == -errno.ENOENT
    file = open_file(client, path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    write(file, b"abc", 0)
    assert call("pread", file, ctypes.create_string_buffer(1), 1, 0) == -errno.EBADF
    assert try_open(client, path, os.O_CREAT | os.O_EXCL) == -errno.EEXIST
    assert try_open(client, directory, os.O_RDONLY) == -errno.EISDIR

    reader = open_file(client, path, os.O_RDONLY)
    assert call("pwrite", reader, b"x", 1, 0) == -errno.EBADF
    assert call("ftruncate", reader, 0) == -errno.EBADF
    write(open_file(client, path, os.O_WRONLY | os.O_APPEND), b"def", 0)
    assert read(reader, 10, 0) == b"abcdef"
    assert try_open(client, path, os.O_WRONLY | os.O_TRUNC) == 0
    assert read(reader, 10, 0) == b""


def test_o_dsync_write_is_saved_when_it_returns(client, other_client, unique_name):
    file = open_file(client, unique_name, os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
    statistics = (ctypes.c_uint64 * 24)()
    for count in range(1, 20):
        write(file, bytes(RECORD_SIZE), count * RECORD_SIZE)
        assert call("get_statistics", client, statistics) == 0
        assert statistics[1] == count * RECORD_SIZE  # saved_bytes


def test_path_resolution(client, directory):
    assert call("mkdir", client, f"{directory}/a", 0o755) == 0
    inode = get_status("fstat", open_file(client, f"{directory}/a/file")).inode
    links = {"relative": "a", "absolute": f"/{directory}/a/file", "loop": "loop", "dangling": "new"}
    for name, target in links.items():
        assert call("symlink", client, target, f"{directory}/{name}") == 0

    for path in ("relative/file", "absolute", "a/../a/.//file", f"../../{directory}/a/file"):
        assert get_status("stat", client, f"/{directory}/{path}").inode == inode
    assert stat.S_ISLNK(get_status("lstat", client, f"{directory}/absolute").mode)
    expected_errors = {
        "loop": errno.ELOOP,
        "a/file/": errno.ENOTDIR,
        "a/file/x": errno.ENOTDIR,
        "missing/x": errno.ENOENT,
        "n" * 256: errno.ENAMETOOLONG,
    }
    for path, code in expected_errors.items():
        assert try_open(client, f"{directory}/{path}", os.O_RDONLY) == -code
    assert try_open(client, f"{directory}/absolute", os.O_NOFOLLOW) == -errno.ELOOP
    assert try_open(client, f"{directory}/dangling", os.O_CREAT | os.O_EXCL) == -errno.EEXIST
    assert try_open(client, f"{directory}/dangling", os.O_CREAT) == 0
    assert stat.S_ISREG(get_status("lstat", client, f"{directory}/new").mode)
    buffer = ctypes.create_string_buffer(10)
    assert call("readlink", client, f"{directory}/dangling", buffer, 10) == 3
    assert buffer.value == b"new"


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_permissions_are_enforced(client, directory):
    for name, mode in (("private", 0o700), ("sticky", 0o1777)):
        assert call("mkdir", client, f"{directory}/{name}", 0) == 0
        assert call("chmod", client, f"{directory}/{name}", mode) == 0
        assert try_open(client, f"{directory}/{name}/file", os.O_CREAT) == 0
    file, own_file = f"{directory}/sticky/file", f"{directory}/sticky/own"
    with act_as_other_user():
        assert try_open(client, f"{directory}/private/file", os.O_RDONLY) == -errno.EACCES
        assert try_open(client, f"{directory}/new", os.O_CREAT) == -errno.EACCES
        assert try_open(client, file, os.O_RDONLY) == 0
        assert try_open(client, file, os.O_WRONLY) == -errno.EACCES
        assert try_open(client, file, os.O_RDONLY | os.O_TRUNC) == -errno.EACCES
        assert call("unlink", client, file) == -errno.EPERM
        assert call("chmod", client, file, 0o777) == -errno.EPERM
        assert call("utimens", client, file, None) == -errno.EACCES
        assert try_open(client, own_file, os.O_CREAT | os.O_WRONLY, 0o400) == 0
        assert get_status("stat", client, own_file).uid == OTHER_USER
        assert call("chown", client, own_file, 0, -1) == -errno.EPERM
        assert call("rename", client, own_file, file) == -errno.EPERM
        assert call("unlink", client, own_file) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the owner needs root")
def test_chown_of_the_group_keeps_another_nodes_owner(client, other_client):
    original = get_status("stat", client, "/")  # The client caches the root's attributes.
    try:
        assert call("chown", other_client, "/", 1001, -1) == 0
        assert call("chown", client, "/", -1, 1002) == 0
        status = get_status("stat", client, "/")
        assert (status.uid, status.gid) == (1001, 1002)
    finally:
        assert call("chown", client, "/", original.uid, original.gid) == 0


def test_lstat_follows_a_link_before_a_trailing_slash(client, unique_name):
    assert call("symlink", client, "/", unique_name) == 0
    assert stat.S_ISLNK(get_status("lstat", client, unique_name).mode)
    assert stat.S_ISDIR(get_status("lstat", client, unique_name + "/").mode)


def test_unlinked_file_stays_usable_on_every_node(client, other_client, unique_name):
    file, other_file = open_file(client, unique_name), open_file(other_client, unique_name)
    assert call("unlink", client, unique_name) == 0
    write(file, b"kept", 0)
    assert call("fsync", file) == 0
    assert call("ftruncate", file, 3) == 0
    assert read(file, 10, 0) == b"kep"
    assert get_status("fstat", file).link_count == 0
    assert call("close", file) == 0
    assert read(other_file, 10, 0) == b"kep"
    assert call("close", other_file) == 0


def test_wait_batch_reports_each_range(client, other_client, unique_name):
    file = open_file(client, unique_name)
    write(file, b"a" * 150, 0)
    write(file, b"c" * 100, 200)
    assert call("fsync", file) == 0
    buffer = ctypes.create_string_buffer(300)
    requests = (ReadRequest * 3)(
        *(ReadRequest(ctypes.addressof(buffer) + offset, 100, offset) for offset in (0, 100, 200))
    )
    reader = open_file(other_client, unique_name)
    wait_until(lambda: call("pread_wait_batch", reader, requests, 3, 500) == 2)
    assert [request.result for request in requests] == [100, -errno.ETIMEDOUT, 100]
    assert buffer.raw == b"a" * 100 + bytes(100) + b"c" * 100


def test_extend_never_drops_bytes(client, other_client, unique_name):
    file, other_file = open_file(client, unique_name), open_file(other_client, unique_name)
    write(other_file, b"data", 5 * MIB)
    assert call("extend", file, 100) == 0
    assert read(file, 10, 5 * MIB) == b"data"
    for size in (9 * MIB, 7 * MIB):
        assert call("extend", file, size) == 0
        assert get_status("fstat", other_file).size == 9 * MIB


def test_close_releases_locks(client, other_client, unique_name):
    file, other_file = open_file(client, unique_name), open_file(other_client, unique_name)
    assert call("lock", file, fcntl.F_WRLCK, 10, 0, 0) == 0
    assert call("lock", other_file, fcntl.F_RDLCK, 0, 10, 0) == 0
    assert call("lock", other_file, fcntl.F_RDLCK, 0, 11, 0) == -errno.EAGAIN
    assert call("close", file) == 0
    assert call("lock", other_file, fcntl.F_WRLCK, 0, 0, 0) == 0


def test_disconnect_saves_open_files(cluster, client, unique_name):
    data = random.randbytes(3 * MIB)
    with connect(cluster) as writer:
        write(open_file(writer, unique_name), data, 0)
    assert read(open_file(client, unique_name), 4 * MIB, 0) == data


def test_threads_share_one_file(client, other_client, unique_name):
    records = [random.randbytes(RECORD_SIZE) for _ in range(400)]
    file = open_file(client, unique_name)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: write(file, records[index], index * RECORD_SIZE), range(400)))
    assert read(open_file(other_client, unique_name), 20 * MIB, 0) == b"".join(records)


def test_eviction_fails_old_handles_and_spares_new_ones(cluster, client, unique_name):
    old_file = open_file(client, unique_name)
    write(old_file, b"saved", 0)
    assert call("fsync", old_file) == 0
    for session in json.loads(run_seamfs("clients", cluster.admin_file, "--json").stdout):
        if session["process_id"] == os.getpid():
            run_seamfs("evict", cluster.admin_file, session["session"])
    wait_until(lambda: call("fsync", old_file) == -errno.EIO)

    new_file = open_file(client, unique_name)
    write(new_file, b"!", 5)
    assert call("fsync", new_file) == 0
    assert call("pwrite", old_file, b"x", 1, 0) == -errno.EIO
    assert call("ftruncate", old_file, 0) == -errno.EIO
    assert call("close", old_file) == -errno.EIO
    assert read(new_file, 10, 0) == b"saved!"


def run_program(cluster, path, script):
    """Runs Python code in a new process with `client`, and `path` as `file`. Returns stderr."""
    prologue = """
import ctypes, errno, os, signal, sys
from c_library import LIBRARY, call, open_file, write
client = ctypes.c_void_p()
assert call("connect", sys.argv[1], None, ctypes.byref(client)) == 0
file = open_file(client, sys.argv[2])
write(file, b"first", 0)
assert call("fsync", file) == 0
"""
    command = [sys.executable, "-c", prologue + script, cluster.client_file, path]
    # With a fixed threshold, free() unmaps large blocks, so a use after free is a crash.
    variables = {"PYTHONPATH": os.pathsep.join(sys.path), "MALLOC_MMAP_THRESHOLD_": "65536"}
    result = subprocess.run(
        command, env=os.environ | variables, check=False, timeout=120, stderr=subprocess.PIPE
    )
    assert result.returncode == 0, result.stderr
    return result.stderr.decode()


def test_exit_handler_can_disconnect(cluster, client, unique_name):
    script = """
ctypes.CDLL(None).__cxa_atexit(ctypes.CDLL(str(LIBRARY)).seamfs_disconnect, client, None)
write(file, b" second", 5)
"""
    run_program(cluster, unique_name, script)
    assert read(open_file(client, unique_name), 100, 0) == b"first second"


LATE_EXIT_HANDLER_PROGRAM = r"""
#include <fcntl.h>
#include <openssl/ssl.h>
#include <seamfs/seamfs.h>
#include <stdlib.h>

static seamfs_client* client;
static const char* path;

static void write_file(void) {
  seamfs_file* file;
  if (seamfs_open(client, path, O_WRONLY | O_CREAT, 0644, &file) < 0) abort();
  if (seamfs_pwrite(file, "late", 4, 0) < 0) abort();
}

int main(int argument_count, char** arguments) {
  path = arguments[2];
  atexit(write_file);
  SSL_CTX_free(SSL_CTX_new(TLS_method()));
  return seamfs_connect(arguments[1], NULL, &client);
}
"""


def test_exit_handler_can_write_in_a_program_that_uses_openssl(
    cluster, client, unique_name, tmp_path
):
    program = tmp_path / "program"
    options = [f"-I{REPOSITORY}/include", f"-Wl,-rpath,{LIBRARY.parent}", "-o", program]
    subprocess.run(
        ["cc", *options, "-xc", "-", "-xnone", LIBRARY, "-lssl"],
        input=LATE_EXIT_HANDLER_PROGRAM.encode(),
        check=True,
    )
    subprocess.run([program, cluster.client_file, unique_name], check=True, timeout=120)
    assert read(open_file(client, unique_name), 100, 0) == b"late"


DLOPEN_PROGRAM = r"""
#include <dlfcn.h>
#include <fcntl.h>
#include <openssl/ssl.h>
#include <seamfs/seamfs.h>
#include <stdlib.h>
#include <unistd.h>

#define CALL(function, ...) ((typeof(&function))dlsym(library, #function))(__VA_ARGS__)

static void* library;
static seamfs_file* file;

/* The first step of OpenSSL's cleanup. */
static void check_disconnected(void) {
  if (CALL(seamfs_pwrite, file, "late", 4, 0) >= 0) _exit(2);
  if (system("grep -qs '^seamfs-' /proc/$PPID/task/*/comm") == 0) _exit(3);
}

int main(int argument_count, char** arguments) {
  SSL_CTX_free(SSL_CTX_new(TLS_method()));
  OPENSSL_atexit(check_disconnected);
  library = dlopen(arguments[3], RTLD_NOW);
  seamfs_client* client;
  if (CALL(seamfs_connect, arguments[1], NULL, &client) < 0) return 1;
  if (CALL(seamfs_open, client, arguments[2], O_WRONLY | O_CREAT, 0644, &file) < 0) return 1;
  return CALL(seamfs_pwrite, file, "data", 4, 0) < 0;
}
"""


def test_exit_disconnects_before_the_cleanup_of_openssl(cluster, client, unique_name, tmp_path):
    program = tmp_path / "program"
    subprocess.run(
        ["cc", f"-I{REPOSITORY}/include", "-o", program, "-xc", "-", "-lssl", "-lcrypto"],
        input=DLOPEN_PROGRAM.encode(),
        check=True,
    )
    subprocess.run([program, cluster.client_file, unique_name, LIBRARY], check=True, timeout=120)
    assert read(open_file(client, unique_name), 100, 0) == b"data"


UNFLUSHED_STREAM_PROGRAM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <seamfs/seamfs.h>
#include <stdio.h>
#include <unistd.h>

static seamfs_file* file;

/* Runs in the final flush of exit(), and waits for a byte from the test. */
static ssize_t write_bytes(void* cookie, const char* bytes, size_t length) {
  char byte = 0;
  if (write(STDOUT_FILENO, "f", 1) != 1 || read(STDIN_FILENO, &byte, 1) != 1) return 0;
  if (seamfs_pwrite(file, bytes, length, 0) < 0) return 0;
  if (byte == 'k') _exit(0);
  return length;
}

static void* read_line(void* stream) {
  char line[8];
  return fgets(line, sizeof(line), stream);
}

int main(int argument_count, char** arguments) {
  FILE* stream = fopencookie(NULL, "w", (cookie_io_functions_t){.write = write_bytes});
  seamfs_client* client;
  if (seamfs_connect(arguments[1], NULL, &client) < 0) return 1;
  if (seamfs_open(client, arguments[2], O_WRONLY | O_CREAT, 0644, &file) < 0) return 1;
  if (seamfs_lock(file, F_WRLCK, 0, 0, 1) < 0) return 1;
  fflush(NULL);
  /* This thread holds the lock of a stream during the exit. */
  int pipe_ends[2];
  pthread_t thread;
  if (pipe(pipe_ends) != 0) return 1;
  pthread_create(&thread, NULL, read_line, fdopen(pipe_ends[0], "r"));
  return fputs("buffered", stream) < 0;
}
"""


@pytest.fixture
def exiting_process(cluster, unique_name, tmp_path):
    """A process with a lock on `unique_name`, whose exit() is about to flush a stream to it."""
    program = tmp_path / "program"
    options = [f"-I{REPOSITORY}/include", f"-Wl,-rpath,{LIBRARY.parent}", "-o", program]
    subprocess.run(
        ["cc", *options, "-xc", "-", "-xnone", LIBRARY],
        input=UNFLUSHED_STREAM_PROGRAM.encode(),
        check=True,
    )
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([program, cluster.client_file, unique_name], **pipes) as process:
        assert process.stdout.read(1) == b"f"
        yield process


def list_process_sessions(cluster, process):
    sessions = json.loads(run_seamfs("clients", cluster.admin_file, "--json").stdout)
    return [entry["session"] for entry in sessions if entry["process_id"] == process.pid]


def test_exit_saves_the_bytes_of_an_unflushed_stream(cluster, exiting_process, client, unique_name):
    file = open_file(client, unique_name)
    assert call("lock", file, fcntl.F_WRLCK, 0, 0, 0) == -errno.EAGAIN
    assert exiting_process.communicate(b"c", timeout=120) == (b"", b"")
    assert exiting_process.returncode == 0
    assert list_process_sessions(cluster, exiting_process) == []
    assert read(file, 100, 0) == b"buffered"


def test_write_during_the_exit_is_saved_when_it_returns(exiting_process, client, unique_name):
    assert exiting_process.communicate(b"k", timeout=120) == (b"", b"")
    assert read(open_file(client, unique_name), 100, 0) == b"buffered"


def test_exit_reports_the_lost_bytes_of_an_unflushed_stream(cluster, exiting_process):
    (session,) = list_process_sessions(cluster, exiting_process)
    run_seamfs("evict", cluster.admin_file, session)
    assert b"a write was not saved at exit" in exiting_process.communicate(b"c", timeout=120)[1]


def test_thread_cancellation_waits_until_the_call_returns(private_cluster, unique_name):
    private_cluster.start("--servers", 3)
    server_ids = [private_cluster.get_process_id(f"server-{index}") for index in range(3)]
    script = f"""
import time
libc, thread, result = ctypes.CDLL(None), ctypes.c_ulong(), ctypes.c_ssize_t()
write(file, b"F", 0)
for process_id in {server_ids}:
    os.kill(process_id, signal.SIGSTOP)
try:
    sync = ctypes.CDLL(str(LIBRARY)).seamfs_fsync
    assert libc.pthread_create(ctypes.byref(thread), None, sync, file) == 0
    assert libc.pthread_cancel(thread) == 0
    time.sleep(0.2)
finally:
    for process_id in {server_ids}:
        os.kill(process_id, signal.SIGCONT)
assert libc.pthread_join(thread, ctypes.byref(result)) == 0
assert ctypes.c_int(result.value).value == 0
"""
    run_program(private_cluster, unique_name, script)


def test_exit_saves_writes_and_releases_locks(cluster, client, unique_name):
    script = f"""
assert call("lock", file, {fcntl.F_WRLCK}, 0, 0, 1) == 0
for index in range(32):
    write(file, b"r" * {RECORD_SIZE}, index * 400 * {RECORD_SIZE})
ctypes.CDLL(None).exit(0)
"""
    assert run_program(cluster, unique_name, script) == ""
    file = open_file(client, unique_name)
    assert call("lock", file, fcntl.F_WRLCK, 0, 0, 1) == 0
    for index in range(32):
        assert read(file, RECORD_SIZE, index * 400 * RECORD_SIZE) == b"r" * RECORD_SIZE


@pytest.mark.parametrize("disconnects", [False, True])
def test_exit_and_disconnect_report_a_loss(cluster, unique_name, disconnects):
    script = f"""
import json
from local_cluster import run_seamfs, wait_until
for entry in json.loads(run_seamfs("clients", sys.argv[1], "--json").stdout):
    if entry["process_id"] == os.getpid():
        run_seamfs("evict", {str(cluster.admin_file)!r}, entry["session"])
wait_until(lambda: call("pwrite", file, b"lost", 4, 0) == -errno.EIO)
if {disconnects}:
    assert call("disconnect_checked", client) == -errno.EIO
"""
    assert ("not saved at exit" in run_program(cluster, unique_name, script)) != disconnects


def test_child_can_connect_after_fork_during_a_connect(cluster, unique_name):
    script = """
import threading, time
def reconnect():
    other = ctypes.c_void_p()
    result = call("connect", sys.argv[1], None, ctypes.byref(other))
    return result or call("disconnect_checked", other)
def reconnect_forever():
    while True:
        reconnect()
threading.Thread(target=reconnect_forever, daemon=True).start()
for index in range(100):
    time.sleep(index % 30 / 10000)
    if os.fork() == 0:
        signal.alarm(60)
        os._exit(reconnect() != 0)
    assert os.wait()[1] == 0
os._exit(0)
"""
    run_program(cluster, unique_name, script)


def test_oversized_fields_do_not_disturb_the_session(cluster, unique_name):
    client = ctypes.c_void_p()
    options = Options(node_name=b"n" * 200_000)
    assert call("connect", cluster.client_file, byref(options), byref(client)) == 0
    assert call("symlink", client, "t" * 200_000, unique_name) == -errno.ENAMETOOLONG
    assert call("symlink", client, "t" * 4095, unique_name) == 0
    assert call("rename", client, unique_name, "n" * 200_000) == -errno.ENAMETOOLONG
    assert call("disconnect_checked", client) == 0


def test_forked_child_cannot_use_or_end_the_parents_session(cluster, client, unique_name):
    script = """
directory, entry = ctypes.c_void_p(), ctypes.create_string_buffer(4096)
assert call("opendir", client, "/", ctypes.byref(directory)) == 0
if os.fork() == 0:
    signal.alarm(30)
    results = {
        call("pwrite", file, b"child", 5, 0),
        call("mkdir", client, sys.argv[2] + "-child", 0o755),
        call("readdir", directory, entry),
        call("close", file),
    }
    call("disconnect", client)
    os._exit(results != {-errno.EBADF})
assert os.wait()[1] == 0
write(file, b" second", 5)
assert call("close", file) == 0
"""
    run_program(cluster, unique_name, script)
    assert read(open_file(client, unique_name), 100, 0) == b"first second"
