#!/usr/bin/env python3
"""Measures six servers on one machine against fio.

Prints one line for each measurement. See docs/performance.md. Needs root, fio, and 40 GB
in SCRATCH_DIRECTORY.
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

Report = dict[str, Any]

SURVEY_NODES = "--writers 400 --readers 40"
FILE_PER_WRITER_NODES = "--file-per-writer --writers 40 --readers 4"
UNTUNED_PATTERNS = [
    "--random-sizes",
    "--uneven=20",
    "--split-writes",
    "--rewrite-header",
    "--files=8",
    "--poll",
]
THROTTLE_TIMEOUT_SECONDS = 60
STORED_BYTES_PER_BYTE = 5 / 3  # Stripes of 3 + 2.


def run_command(*arguments: object, environment: dict[str, str] | None = None) -> str:
    return subprocess.run(
        [str(argument) for argument in arguments],
        env=os.environ | (environment or {}),
        stdout=subprocess.PIPE,
        text=True,
        check=True,
    ).stdout


def rotate_names(names: list[str], rotation: int) -> list[str]:
    start = rotation % len(names)
    return names[start:] + names[:start]


def format_latency(report: Report, name: str) -> str:
    latency = report.get(f"{name}_latency_ms")  # An older binary may lack it.
    if latency is None or latency["p50"] is None:
        return f"{name}=none"
    return f"{name}={latency['p50']:.3g}/{latency['p99']:.3g}"


def read_device_counters(directory: Path) -> Counter[str]:
    """Returns the totals of the block device under `directory`, or none for a tmpfs."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not path.exists():
        return Counter()
    fields = [int(field) for field in path.read_text().split()]
    return Counter(
        read_bytes=fields[2] * 512,
        write_requests=fields[4] - fields[15],  # The kernel also counts a flush as a write.
        written_bytes=fields[6] * 512,
        flushes=fields[15],
    )


def format_device_load(report: Report) -> str:
    """Returns bytes written/read per saved byte, and writes/flushes per saved MB."""
    counters, saved_bytes = report["device_counters"], max(report["saved_bytes"], 1)
    return (
        f"device-bytes={counters['written_bytes'] / saved_bytes:.3f}"
        f"/{counters['read_bytes'] / saved_bytes:.3f}"
        f" device-requests={counters['write_requests'] / saved_bytes * 1e6:.1f}"
        f"/{counters['flushes'] / saved_bytes * 1e6:.1f}"
    )


class Benchmark:
    def __init__(self, binary: Path, directory: Path, gigabytes: float) -> None:
        self.binary = binary
        self.directory = directory
        self.cluster = directory / "cluster"
        self.survey_bytes = int(gigabytes * 1e9)
        self.size_option = f"--bytes {self.survey_bytes}"
        self.peak_probe_rate = 0.0

    def run_fio(self, options: str) -> Report:
        common_options = "--name=fio --size=2G --output-format=json --group_reporting"
        arguments = [f"--directory={self.directory}", *common_options.split(), *options.split()]
        # Buffers in huge pages, so that the block layer does not split fio's requests.
        environment = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
        output = run_command("fio", *arguments, environment=environment)
        report: Report = json.loads(output)["jobs"][0]
        return report

    def probe_write_rate(self) -> float:
        """Returns the GB/s of a 1 GiB write to new blocks."""
        options = "--direct=1 --ioengine=io_uring --rw=write --bs=1M --iodepth=16 --size=1G"
        rate: float = self.run_fio(f"{options} --unlink=1")["write"]["bw_bytes"] / 1e9
        self.peak_probe_rate = max(self.peak_probe_rate, rate)
        os.sync()
        return rate

    def wait_until_unthrottled(self) -> None:
        """A virtual disk can stay slow after the previous measurement or a peer's setup."""
        os.sync()
        deadline = time.monotonic() + THROTTLE_TIMEOUT_SECONDS
        while (rate := self.probe_write_rate()) < self.peak_probe_rate / 2:
            if time.monotonic() > deadline:
                print(f"disk still throttled: {rate:.2f} of {self.peak_probe_rate:.2f} GB/s")
                return
            time.sleep(8)

    def measure_disk(self) -> float:
        """Returns the write rate in GB/s."""
        direct = "--direct=1 --ioengine=io_uring --numjobs=4"
        # As many bytes as the survey's stripes, and durable, so no cache hides the disk.
        direct += f" --size={int(self.survey_bytes * STORED_BYTES_PER_BYTE) // 4 // 2**20}M"
        rates = [
            self.run_fio(f"{direct} --rw=write --bs=1M --iodepth=16 --end_fsync=1")["write"],
            self.run_fio(f"{direct} --rw=read --bs=1M --iodepth=16 --runtime=3")["read"],
            self.run_fio(f"{direct} --rw=randread --bs=48k --iodepth=32 --runtime=3")["read"],
        ]
        for path in self.directory.glob("fio.*"):
            path.unlink()
        synced = self.run_fio("--rw=write --bs=47008 --fdatasync=1 --runtime=1")["write"]
        (self.directory / "fio.0.0").unlink()
        text = "/".join(f"{rate['bw_bytes'] / 1e9:.2f}" for rate in rates)
        print(f"fio write/read/randread={text} fdatasync={1e3 / synced['iops']:.2f}")
        return float(rates[0]["bw_bytes"] / 1e9)

    @contextmanager
    def start_cluster(self, *options: str) -> Iterator[None]:
        os.sync()
        try:
            run_command(self.binary, "local", "up", self.cluster, *options)
            yield
        finally:
            run_command(self.binary, "local", "down", self.cluster)
            shutil.rmtree(self.cluster)

    def get_server_cpu_seconds(self) -> float:
        tick_count = 0
        for path in self.cluster.glob("server-*/pid"):
            with suppress(FileNotFoundError):  # The server was killed.
                fields = Path(f"/proc/{path.read_text().strip()}/stat").read_text().split()
                tick_count += int(fields[13]) + int(fields[14])
        return tick_count / os.sysconf("SC_CLK_TCK")

    def run_survey(self, options: str) -> Report:
        """Returns the report, also after wrong bytes or errors, which describe_result() shows."""
        target = [] if "--mount" in options else [str(self.cluster / "client.toml")]
        server_seconds = self.get_server_cpu_seconds()
        device_counters = read_device_counters(self.directory)
        result = subprocess.run(
            [str(self.binary), "bench", "survey", *target, "--json", *options.split()],
            capture_output=True,
            text=True,
            check=False,
        )
        if not result.stdout:
            raise RuntimeError(f"survey {options} failed: {result.stderr[-300:]}")
        report: Report = json.loads(result.stdout)
        report["server_cpu_seconds"] = self.get_server_cpu_seconds() - server_seconds
        report["device_counters"] = read_device_counters(self.directory) - device_counters
        report["problems"] = re.findall(r"^seamfs: (.*)", result.stderr, re.MULTILINE)
        return report

    def measure_survey(self, name: str, options: str, details: str = "") -> float:
        """Prints and returns the saved GB/s. `details` selects further figures by name."""
        report = self.run_survey(options)
        rate: float = report["saved_gb_per_second"] or 0.0  # Null if nothing was saved.
        saved_gigabytes = max(report["saved_bytes"], 1) / 1e9
        client_seconds = sum(report["cpu_seconds"].values())
        figures = {
            "worst": f"worst={report['worst_second_gb']}",
            "device": format_device_load(report),
            "startup": f"startup={report['startup_seconds']:.1f}",
            "cpu": f"cpu={client_seconds / saved_gigabytes:.1f}"
            f"+{report['server_cpu_seconds'] / saved_gigabytes:.1f}",
        }
        texts = [figures.get(key) or format_latency(report, key) for key in details.split()]
        print(name, f"{rate:.3f}", *texts, *describe_result(report))
        return rate

    def measure_cold_reads(self, file_options: str) -> None:
        for name, option in [("gather", ""), ("sequential", "--sequential")]:
            run_command(self.binary, "local", "down", self.cluster)
            Path("/proc/sys/vm/drop_caches").write_text("1")
            run_command(self.binary, "local", "up", self.cluster)
            self.measure_read(f"cold-{name}", f"{file_options} {option}")

    def measure_read(self, name: str, options: str) -> None:
        report = self.run_survey(f"{options} --verify --readers 8")
        print(f"{name} {report['verified_gb_per_second']:.2f}", *describe_result(report))

    def measure_interleaved_file(self) -> float:
        file_options = f"--writers 400 {self.size_option} --file survey"
        with self.start_cluster():
            rate = self.measure_survey(
                "survey", f"{file_options} --readers 40 --keep", "worst fsync cpu startup device"
            )
            self.measure_cold_reads(file_options)
        return rate

    def measure_file_per_writer(self) -> float:
        with self.start_cluster():
            options = f"{FILE_PER_WRITER_NODES} {self.size_option} --keep"
            return self.measure_survey("file-per-writer", options, "device")

    def run_disk_suite(self, rotation: int) -> None:
        measurements = {
            "fio": self.measure_disk,
            "survey": self.measure_interleaved_file,
            "file-per-writer": self.measure_file_per_writer,
        }
        rates = {}
        for name in rotate_names(list(measurements), rotation):
            self.wait_until_unthrottled()
            rates[name] = measurements[name]()
        print(
            f"survey/(fio*0.6)={STORED_BYTES_PER_BYTE * rates['survey'] / rates['fio']:.2f}",
            f"survey/file-per-writer={rates['survey'] / rates['file-per-writer']:.2f}",
        )

    def measure_paced_survey(self, peak_rate: float) -> None:
        options = f"{SURVEY_NODES} {self.size_option} --rate {int(peak_rate * 0.7e9)}"
        self.measure_survey("70%", options, "write steady_write fsync write_to_read")

    def measure_local_sync(self) -> None:
        """Prints the median ms of a record's write and fdatasync into preallocated space."""
        record, record_count, durations = os.urandom(47_008), 1000, []
        with tempfile.TemporaryFile(dir=self.directory, buffering=0) as file:
            os.posix_fallocate(file.fileno(), 0, len(record) * record_count)
            for _ in range(record_count):
                start_time = time.perf_counter()
                file.write(record)
                os.fdatasync(file.fileno())
                durations.append(time.perf_counter() - start_time)
        print(f"local write+fdatasync={statistics.median(durations) * 1e3:.3g}")

    def run_latency_suite(self) -> None:
        """Measures writes that are too small for a stripe."""
        workloads = {
            "idle": "--writers 1 --fsync-interval 1 --bytes 50MB",
            "fsync-per-record": "--writers 16 --fsync-interval 1 --duration 2",
            "small-writes": "--writers 16 --record-size 1000 --duration 2",
        }
        self.measure_local_sync()
        with self.start_cluster():
            for name, options in workloads.items():
                self.measure_survey(name, f"{options} --readers 0 --keep", "fsync")

    def allocate_segments(self) -> None:
        """Leaves free segments for one survey, because a guest touches new memory slowly."""
        self.run_survey(f"--writers 24 --readers 0 --bytes {int(self.survey_bytes * 1.1)}")

    def measure_writer_counts(self, rotation: int) -> None:
        for count in rotate_names(["100", "1000"], rotation):
            options = f"--writers {count} --readers 40 {self.size_option}"
            self.measure_survey(f"{count}-writers", options, "startup")

    def run_core_count_suite(self) -> None:
        """Pins four servers to 2 and to 5 cores each. Needs 32 cores, of which writers get 12."""
        with self.start_cluster("--servers=4", "--disks=4"):
            os.sched_setaffinity(0, range(20, 32))
            for core_count in [5, 5, 2]:  # The first run allocates the segments.
                for index, path in enumerate(self.cluster.glob("server-*/pid")):
                    cores = f"{index * core_count}-{(index + 1) * core_count - 1}"
                    run_command("taskset", "-apc", cores, path.read_text().strip())
                options = f"--writers 48 --readers 0 {self.size_option}"
                self.measure_survey(f"{core_count}-cores", options, "cpu")

    def run_degraded_suite(self) -> None:
        file_options = f"--writers 400 {self.size_option} --file survey"
        with self.start_cluster():
            self.run_survey(f"{file_options} --readers 0 --keep")
            self.measure_cold_reads(file_options)
            for name in ["server-1", "server-4"]:
                os.kill(int((self.cluster / name / "pid").read_text()), signal.SIGKILL)
            # The first read includes the recovery of the groups that had both servers.
            for name, option in [("first", ""), ("gather", ""), ("sequential", "--sequential")]:
                self.measure_read(f"degraded-{name}", f"{file_options} {option}")

    def run_pattern_suite(self) -> None:
        """Prints each pattern's rate and its ratio to the mean of the surveys before and after.

        The runs are timed: a run of fixed size with uneven writers ends with the slowest idling.
        """
        with self.start_cluster():
            self.measure_survey("new-segments", f"{SURVEY_NODES} {self.size_option}")
            rate = self.measure_survey("recycled-segments", f"{SURVEY_NODES} {self.size_option}")
            # Writers finish their batch after the end, and that must fit in the recycled segments.
            options = f"{SURVEY_NODES} --duration {0.7 * self.survey_bytes / (rate * 1e9):.1f}"
            survey_rates = [self.measure_survey("survey", options)]
            rates = {
                pattern: self.measure_survey(pattern.lstrip("-"), f"{options} {pattern}")
                for pattern in UNTUNED_PATTERNS
            }
            survey_rates.append(self.measure_survey("survey", options))
        survey_rate = statistics.mean(survey_rates)
        print(*(f"{name.lstrip('-')}:{rate / survey_rate:.2f}" for name, rate in rates.items()))

    def run_cpu_suite(self, rotation: int) -> None:
        with self.start_cluster():
            self.allocate_segments()
            options = f"{SURVEY_NODES} {self.size_option}"
            rate = self.measure_survey("survey", options, "cpu fsync write_to_read")
            self.measure_paced_survey(rate)
            self.measure_writer_counts(rotation)


def describe_result(report: Report) -> list[str]:
    counts = [f"{key}={report[key]}" for key in ["wrong_bytes", "errors"] if report[key]]
    return counts + [f"({problem})" for problem in report["problems"][:1]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "suite", choices=["disk", "latency", "degraded", "cores", "patterns", "cpu"]
    )
    parser.add_argument("scratch_directory", type=Path, help="for `cpu` and `cores`, use a tmpfs")
    parser.add_argument("--binary", type=Path, default=Path("build/release/bin/seamfs"))
    parser.add_argument("--gigabytes", type=float, default=8, help="size of a survey")
    parser.add_argument(
        "--rotation",
        type=int,
        default=0,
        help="rotates the order of the compared measurements; use 0, 1 and 2 for three runs",
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.scratch_directory) as directory:
        benchmark = Benchmark(arguments.binary.resolve(), Path(directory), arguments.gigabytes)
        suites: dict[str, Callable[[], object]] = {
            "disk": lambda: benchmark.run_disk_suite(arguments.rotation),
            "latency": benchmark.run_latency_suite,
            "degraded": benchmark.run_degraded_suite,
            "cores": benchmark.run_core_count_suite,
            "patterns": benchmark.run_pattern_suite,
            "cpu": lambda: benchmark.run_cpu_suite(arguments.rotation),
        }
        suites[arguments.suite]()


if __name__ == "__main__":
    main()
