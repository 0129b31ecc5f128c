"""Finds the failures and demotions in a local cluster that no test has provoked."""

import re

FAILURE_PATTERN = re.compile(r".* of server (\d+) is (?:down because |demoted: ).*")
# No injected fault excuses these.
CRASH_PATTERN = re.compile(r".*(?:check failed: |terminate called ).*")


class FailureMonitor:
    def __init__(self, directory):
        self._directory = directory
        self._log_offsets = {}
        self._unprovoked_failures = []
        self.faulty_nodes = set()

    def scan_logs(self):
        """Judges the lines that were logged since the previous call by `faulty_nodes`."""
        for pattern in ("manager-*/log", "server-*/log"):
            for path in self._directory.glob(pattern):
                for line in self._read_new_lines(path):
                    failure = FAILURE_PATTERN.match(line)
                    is_unprovoked = failure and f"server-{failure[1]}" not in self.faulty_nodes
                    if is_unprovoked or CRASH_PATTERN.match(line):
                        self._unprovoked_failures.append(f"{path}: {line}")

    def record_exit(self, node):
        self._unprovoked_failures.append(f"{self._directory / node}: the process has exited")

    def list_unprovoked_failures(self):
        self.scan_logs()
        return self._unprovoked_failures

    def _read_new_lines(self, path):
        data = path.read_bytes()
        begin, end = self._log_offsets.get(path, 0), data.rfind(b"\n") + 1
        self._log_offsets[path] = end
        return data[begin:end].decode(errors="replace").splitlines()
