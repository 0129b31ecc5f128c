#!/usr/bin/python3
"""Runs a link command with archives in place of all shared libraries but glibc and libgcc_s.

CMake uses it as a linker launcher, so the object files equal those of a dynamic build.
"""

import argparse
import itertools
import os
import sys
from pathlib import Path

# What an archive needs, and its shared library would have loaded by itself.
INDIRECT_DEPENDENCIES = {
    "libcurl": ["libnghttp2"],
    "libprometheus-cpp-pull": ["libcivetweb-cpp", "libcivetweb", "libz"],
    "librocksdb": ["libbz2", "libgflags", "liblz4", "libsnappy", "libz", "libzstd"],
}
GLIBC_LIBRARIES = ["dl", "m", "pthread", "rt"]


def find_archive(name: str, directories: list[Path]) -> str:
    for directory in directories:
        if (path := directory / f"{name}.a").exists():
            return str(path)
    sys.exit(f"error: {name}.a is not in {list(map(str, directories))}: see build-archives.sh")


def replace_library(argument: str, archive_directory: Path) -> list[str]:
    """Returns the archives for an argument that is the absolute path of a shared library."""
    path = Path(argument)
    name, separator, _ = path.name.partition(".so")
    if not path.is_absolute() or not path.is_file():
        return [argument]
    if name.removesuffix(".a").removeprefix("lib") in GLIBC_LIBRARIES:
        return []
    if not separator:
        return [argument]
    names = [name, *INDIRECT_DEPENDENCIES.get(name, [])]
    return [find_archive(name, [archive_directory, path.parent]) for name in names]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--archives", type=Path, required=True, help="searched before Debian's")
    parser.add_argument("--sysroot", help="has the glibc to link against")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    compiler, *arguments = options.command
    # mold searches the archives in any order. libgcc_s stays shared, because glibc loads it too.
    command = [compiler, "-fuse-ld=mold", "-static-libstdc++", "-Wl,--as-needed,-z,defs"]
    if options.sysroot:
        directory = f"{options.sysroot}/usr/lib64"
        command += [f"--sysroot={options.sysroot}", f"-B{directory}", f"-L{directory}"]
    for previous, argument in itertools.pairwise([compiler, *arguments]):
        command += [argument] if previous == "-o" else replace_library(argument, options.archives)
    os.execvp(compiler, command + [f"-l{name}" for name in GLIBC_LIBRARIES])


if __name__ == "__main__":
    main()
