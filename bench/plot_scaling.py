#!/usr/bin/python3
"""Draws docs/scaling.png from the first table of docs/scaling.md. Needs python3-matplotlib."""

import re
from pathlib import Path

from matplotlib import pyplot  # type: ignore[import]

DOCS_DIRECTORY = Path(__file__).resolve().parents[1] / "docs"
ROW_PATTERN = r"^\| (\d+) \| \d+ \| \d+ \+ \d+ \| [^|]+ \| ([\d.]+) \| ([\d.]+) \|"


def main() -> None:
    rows = re.findall(ROW_PATTERN, (DOCS_DIRECTORY / "scaling.md").read_text(), re.MULTILINE)
    server_counts, rooflines, rates = ([float(row[index]) for row in rows] for index in range(3))
    figure, axes = pyplot.subplots(figsize=(6, 3.6), layout="tight")
    axes.loglog(server_counts, rooflines, "o--", color="gray", label="Network roofline")
    axes.loglog(server_counts, rates, "o-", label="Saved, three replicas")
    axes.set_xticks(server_counts, [f"{count:g}" for count in server_counts])
    axes.set_yticks([0.3, 1, 3, 6, 10, 30], ["0.3", "1", "3", "6", "10", "30"])
    axes.minorticks_off()
    axes.set(xlabel="Servers (4 vCPUs each)", ylabel="GB/s")
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(DOCS_DIRECTORY / "scaling.png", dpi=110)


if __name__ == "__main__":
    main()
