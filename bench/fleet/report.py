#!/usr/bin/env python3
"""Prints where the time of a survey on separate machines went, as Markdown tables.

Each subdirectory of DIRECTORY is the output directory of one machine of machine.py. It also has
the output of ../network_roofline.py, in the file `network`: of a server with both directions busy,
of a writer machine that only sends, and of a reader machine that only receives.
"""

import argparse
import json
import statistics
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PHASES = ["write_latency", "fsync_latency", "stripe_write", "reference_commit", "inline_commit"]
PHASES += ["lease_request", "lookup", "fragment_read", "write_to_read_latency"]
BUSY_FIELDS = ["user", "nice", "system", "irq", "softirq"]
TICKS_PER_SECOND = 100
SUB_BUCKET_BITS = 5  # As in LatencyHistogram.


@dataclass
class Machine:
    name: str
    role: str
    core_count: int
    raw_bytes_per_second: float
    samples: list[dict[str, Any]]
    report_file: Path
    report: dict[str, Any] | None

    @property
    def end_seconds(self) -> float:
        assert self.report
        raw = self.report["raw"]
        return float(raw[f"last_{self.role}_end_time_ns"] - raw["start_time_ns"]) / 1e9

    def get_increases(self, seconds: float) -> dict[str, float]:
        """Returns by how much each counter rose in the first `seconds`."""
        first = self.samples[0]
        last = [sample for sample in self.samples if sample["time"] <= first["time"] + seconds][-1]
        return {field: float((last[field] or 0) - (first[field] or 0)) for field in first}

    def get_shares(self, seconds: float) -> dict[str, float]:
        """Returns the percentage of each resource that was used in the first `seconds`."""
        increases = self.get_increases(seconds)
        seconds = increases["time"]
        ticks = seconds * self.core_count * TICKS_PER_SECOND

        def get_increase(*fields: str) -> float:
            return sum(increases[field] for field in fields)

        seamfs_ticks = get_increase("node_ticks")
        if self.report:
            core_seconds = sum(self.report["cpu_seconds"].values())
            seamfs_ticks = core_seconds * TICKS_PER_SECOND * min(1, seconds / self.end_seconds)
        return {
            "CPU, all": 100 * get_increase(*BUSY_FIELDS) / ticks,
            "CPU, SeamFS": 100 * seamfs_ticks / ticks,
            "CPU, stolen": 100 * get_increase("steal") / ticks,
            "Sending": 100 * get_increase("tx_bytes") / seconds / self.raw_bytes_per_second,
            "Receiving": 100 * get_increase("rx_bytes") / seconds / self.raw_bytes_per_second,
            "Disk busy": get_increase("disk_busy_ms") / 10 / seconds,
        }


def load_machine(directory: Path, name: str) -> Machine:
    lines = (directory / f"{name}.samples").read_text().splitlines()
    header, *samples = map(json.loads, lines)
    report_file = directory / f"{name}.out"
    report_text = report_file.read_text() if report_file.exists() else ""
    received_rate, sent_rate = map(float, (directory / "network").read_text().split())
    raw_rate = max(1.0, sent_rate if header["role"] == "writer" else received_rate) * 1e6
    report = json.loads(report_text) if report_text else None
    return Machine(
        directory.name, header["role"], header["cores"], raw_rate, samples, report_file, report
    )


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))]


def get_total_seconds(histogram: dict[str, Any]) -> float:
    total_ns = 0.0
    for index, count in histogram["buckets"]:
        shift = max(index >> SUB_BUCKET_BITS, 1) - 1
        total_ns += count * (index - (shift << SUB_BUCKET_BITS) + 0.5) * (1 << shift)
    return total_ns / 1e9


def print_table(header: list[str], rows: Iterable[list[Any]]) -> None:
    def format_cell(cell: Any) -> str:
        if not isinstance(cell, float):
            return str(cell)
        return f"{cell:.3g}" if cell < 100 else f"{cell:,.0f}"

    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(map(format_cell, row)), "|")
    print()


def print_rates(total: dict[str, Any]) -> None:
    fields = ["saved_bytes", "write_seconds", "saved_gb_per_second", "steady_gb_per_second"]
    fields += ["verified_bytes", "startup_seconds", "wrong_bytes", "errors"]
    print_table(fields, [[total[field] for field in fields]])
    timeline = total["raw"]["saved_bytes_by_second"]
    rates = [sum(timeline[second : second + 10]) / 1e10 for second in range(0, len(timeline), 10)]
    print("Saved GB/s in each 10 s:", " ".join(f"{rate:.1f}" for rate in rates), "\n")


def print_phases(total: dict[str, Any], writer_seconds: float) -> None:
    rows = []
    for phase in PHASES:
        histogram = total["raw"].get(phase) or total["raw"]["phases"][phase]
        if count := sum(count for _, count in histogram["buckets"]):
            seconds, summary = get_total_seconds(histogram), total[f"{phase}_ms"]
            latencies = [summary["p50"], 1e3 * seconds / count, summary["p99"], summary["max"]]
            rows.append([phase, count, *latencies, 100 * seconds / writer_seconds])
    print_table(["ms", "Count", "p50", "Mean", "p99", "Longest", "Sum, % of writers' time"], rows)


def print_resources(roles: dict[str, list[Machine]], seconds: float) -> None:
    rows = []
    for role, machines in roles.items():
        shares = [machine.get_shares(seconds) for machine in machines]
        raw_rates = [machine.raw_bytes_per_second / 1e6 for machine in machines]
        columns = [raw_rates, *([share[name] for share in shares] for name in shares[0])]
        cells = [
            " / ".join(f"{get_quantile(column, fraction):.0f}" for fraction in (0.1, 0.5, 0.9))
            for column in columns
        ]
        rows.append([f"{len(machines)} {role}s", sum(raw_rates) / 1e3, *cells])
    print_table(["%, p10 / p50 / p90", "Raw GB/s in all", "Raw MB/s", *shares[0]], rows)


def print_commit_stages(roles: dict[str, list[Machine]], seconds: float) -> None:
    rows = []
    for label, role, stage in [
        ("Round trip from a writer to an idle machine", "writer", "round_trip"),
        ("Round trip from a server to an idle machine", "server", "round_trip"),
        ("Commit within its primary, with the backups", "server", "flush"),
        ("Disk write", "server", "disk_write"),
    ]:
        increases = [machine.get_increases(seconds) for machine in roles[role]]
        counter = "flushes_total" if stage == "flush" else f"{stage}s_total"
        means = [
            increase[f"{stage}_microseconds_total"] / increase[counter] / 1e3
            for increase in increases
            if increase[counter] > 0
        ]
        if means:
            rows.append([label, *(get_quantile(means, fraction) for fraction in (0.1, 0.5, 0.9))])
    print_table(["Mean of a machine, ms", "p10", "p50", "p90"], rows)


def print_last_machines(machines: list[Machine], phase: str) -> None:
    ordered = sorted(machines, key=lambda machine: machine.end_seconds)
    rows = []
    for label, index in {
        "Median": len(ordered) // 2,
        "3rd last": -3,
        "2nd": -2,
        "Last": -1,
    }.items():
        machine = ordered[max(index, -len(ordered))]
        assert machine.report
        shares = machine.get_shares(machine.end_seconds)
        rows.append(
            [label, machine.end_seconds, machine.raw_bytes_per_second / 1e6]
            + [shares["CPU, all"], shares["CPU, stolen"], machine.report[f"{phase}_ms"]["p50"]]
        )
    header = [f"{ordered[0].role} machine", "Ended, s", "Raw MB/s", "CPU, %", "Stolen, %"]
    print_table([*header, f"{phase} p50, ms"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the seamfs program")
    parser.add_argument("directory", type=Path)
    parser.add_argument("name", help="the --name of the survey")
    options = parser.parse_args()

    roles: dict[str, list[Machine]] = {}
    for samples_file in sorted(options.directory.glob(f"*/{options.name}.samples")):
        machine = load_machine(samples_file.parent, options.name)
        if machine.role in ("manager", "server") or machine.report:
            roles.setdefault(machine.role, []).append(machine)
        elif machine.report_file.exists():
            print(f"{machine.name} ({machine.role}) has no report.")
    clients = {role: roles[role] for role in ("writer", "reader") if role in roles}
    report_files = [machine.report_file for machines in clients.values() for machine in machines]
    merge_command = [options.program, "bench", "merge", "--json", *report_files]
    total = json.loads(subprocess.run(merge_command, stdout=subprocess.PIPE, check=False).stdout)

    end_times = {role: [machine.end_seconds for machine in roles[role]] for role in clients}
    print_rates(total)
    print_table(
        ["Machines ended, s", "Half", "90%", "Last"],
        (
            [role, *(get_quantile(seconds, fraction) for fraction in (0.5, 0.9, 1))]
            for role, seconds in end_times.items()
        ),
    )
    print_phases(total, total["writers"] * statistics.mean(end_times["writer"]))
    print_resources(roles, get_quantile(end_times["writer"], 0.9))
    print_commit_stages(roles, get_quantile(end_times["writer"], 0.9))
    for role, machines in clients.items():
        print_last_machines(machines, "stripe_write" if role == "writer" else "fragment_read")


if __name__ == "__main__":
    main()
