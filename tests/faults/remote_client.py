"""A backend in another process and network namespace, which a scenario calls through pipes."""

import ctypes
import os
import pickle
import signal
import subprocess
import sys

from backends import LibraryBackend, MountBackend
from call_log import create_read_buffer
from namespace_cluster import get_network_prefix, wait_until


class RemoteClient:
    """One session on `host`. `interface` is "api" or "mount"."""

    def __init__(self, cluster, build_directory, host, interface):
        self.name, self.host = f"{host}-{interface}", host
        prefix = get_network_prefix(host)
        arguments = [build_directory / "lib" / "libseamfs.so", cluster.client_file]
        if interface == "mount":
            self.mount_point = cluster.state_directory / self.name
            self.mount_point.mkdir()
            arguments = [self.mount_point]
            command = [build_directory / "bin" / "seamfs", "mount", "--foreground"]
            with open(cluster.output_directory / f"{self.name}.log", "w") as log_file:
                mount_process = subprocess.Popen(
                    [*prefix, *command, cluster.client_file, self.mount_point], stderr=log_file
                )
            wait_until(self.mount_point.is_mount, f"{self.name} mounts")
        self._process = subprocess.Popen(
            [*prefix, sys.executable, __file__, *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._session_process = mount_process if interface == "mount" else self._process
        self.call_backend("connect")

    def start_call(self, name, *arguments):
        pickle.dump((name, arguments), self._process.stdin)
        self._process.stdin.flush()

    def finish_call(self):
        result = pickle.load(self._process.stdout)
        if isinstance(result, OSError):
            raise result
        return result

    def call_backend(self, name, *arguments):
        """As the backend's method, except that pread takes a length and returns the bytes."""
        self.start_call(name, *arguments)
        return self.finish_call()

    def get_error_code(self, name, *arguments):
        """Returns the call's errno, or 0 if it succeeds."""
        try:
            self.call_backend(name, *arguments)
        except OSError as error:
            return error.errno
        return 0

    def open_file(self, path, flags=os.O_RDWR | os.O_CREAT):
        return self.call_backend("open", path, flags)

    def set_paused(self, is_paused):
        self._session_process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)


def execute_call(backend, name, arguments):
    if name == "pread":
        file, length, offset = arguments
        buffer = create_read_buffer(length)
        count = backend.pread(file, buffer, offset)
        return buffer.raw[:count]
    result = getattr(backend, name)(*arguments)
    return result.value if isinstance(result, ctypes.c_void_p) else result


def serve_calls(backend):
    while sys.stdin.buffer.peek():
        try:
            result = execute_call(backend, *pickle.load(sys.stdin.buffer))
        except OSError as error:
            result = error
        pickle.dump(result, sys.stdout.buffer)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    serve_calls((MountBackend if len(sys.argv) == 2 else LibraryBackend)(*sys.argv[1:]))
