#!/usr/bin/env python3
"""Usage: run_clang_tidy.py BUILD_DIRECTORY SOURCE...

Runs clang-tidy on all cores. A source that has passed is skipped until its flags, its text, a file
that it includes, the checks or clang-tidy change.
"""

import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "seamfs-tidy"
CLANG_TIDY = "clang-tidy"


@functools.cache
def hash_file(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()


@functools.cache
def hash_configuration() -> bytes:
    version = subprocess.check_output([CLANG_TIDY, "--version"])
    return hash_file(REPOSITORY / ".clang-tidy") + version


def compute_cache_key(entry: dict[str, str]) -> str:
    arguments = shlex.split(entry["command"])
    flags = arguments[1 : arguments.index("-o")]
    rule = subprocess.check_output(
        ["clang-19", *flags, "-M", entry["file"]], cwd=entry["directory"], text=True
    )
    digest = hashlib.sha256(hash_configuration())
    digest.update(entry["command"].replace(str(REPOSITORY), "").encode())
    for dependency in shlex.split(rule.replace("\\\n", " "))[1:]:
        digest.update(hash_file(Path(entry["directory"], dependency)))
    return digest.hexdigest()


def check_source(build_directory: Path, entry: dict[str, str]) -> bool:
    marker = CACHE_DIRECTORY / compute_cache_key(entry)
    if marker.exists():
        return True
    options = ["-p", str(build_directory), "--quiet", "--extra-arg=-fno-caret-diagnostics"]
    if subprocess.run([CLANG_TIDY, *options, entry["file"]], check=False).returncode != 0:
        return False
    marker.touch()
    return True


def main() -> int:
    build_directory = Path(sys.argv[1])
    database = json.loads((build_directory / "compile_commands.json").read_text())
    entries = {Path(entry["file"]).resolve(): entry for entry in database}
    sources = [Path(source).resolve() for source in sys.argv[2:]]
    if unbuilt_sources := [str(source) for source in sources if source not in entries]:
        sys.exit(f"error: no target compiles {', '.join(unbuilt_sources)}")
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(lambda path: check_source(build_directory, entries[path]), sources))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
