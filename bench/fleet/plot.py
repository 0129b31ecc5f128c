#!/usr/bin/env python3
"""Plots the saved and the rebuilt bytes of a survey on separate machines. Needs matplotlib.

DIRECTORY is that of report.py.
"""

import argparse
import itertools
import json
from collections import Counter
from pathlib import Path

import matplotlib.pyplot as plt
from machine import SAMPLE_SECONDS


def load_saved_rates(directory: Path, name: str) -> list[float]:
    """Returns the saved GB in each second."""
    timelines = [
        json.loads(report_file.read_text())["raw"]["saved_bytes_by_second"]
        for report_file in directory.glob(f"*/{name}.out")
    ]
    return [sum(counts) / 1e9 for counts in itertools.zip_longest(*timelines, fillvalue=0)]


def load_repair_rates(directory: Path, name: str) -> tuple[float, list[float]]:
    """Returns the start time, and the rebuilt GB/s in each interval between two samples."""
    byte_counts: Counter[int] = Counter()
    start_times = []
    for samples_file in directory.glob(f"*/{name}.samples"):
        _, *samples = map(json.loads, samples_file.read_text().splitlines())
        start_times.append(samples[0]["time"])
        totals = [int(sample["rebuilt_fragment_bytes_total"]) for sample in samples]
        # A failed sample reads as 0.
        totals = list(itertools.accumulate(totals, max))
        for index, (old, new) in enumerate(itertools.pairwise(totals)):
            byte_counts[index] += new - old
    rates = [byte_counts[index] / SAMPLE_SECONDS / 1e9 for index in sorted(byte_counts)]
    return min(start_times), rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("name", help="the --name of the survey")
    parser.add_argument("output_file", type=Path, help="ends in .svg or .png")
    options = parser.parse_args()

    saved_rates = load_saved_rates(options.directory, options.name)
    start_time, repair_rates = load_repair_rates(options.directory, options.name)
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(8, 3), layout="constrained")
    axes.stairs(saved_rates, label="Saved by the writers")
    edges = [index * SAMPLE_SECONDS for index in range(len(repair_rates) + 1)]
    axes.stairs(repair_rates, edges, label="Rebuilt or moved by the servers")
    kill_times = [
        float(file.read_text()) for file in options.directory.glob(f"*/{options.name}.killed")
    ]
    if kill_times:
        label = f"{len(kill_times)} servers killed"
        axes.axvline(min(kill_times) - start_time, color="black", linestyle=":", label=label)
    axes.set(xlabel="Seconds", ylabel="GB/s", xlim=(0, edges[-1]))
    axes.legend(loc="center left")
    figure.savefig(options.output_file)


if __name__ == "__main__":
    main()
