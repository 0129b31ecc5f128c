"""Builds libseamfs.so into the Python package. pyproject.toml has the package's metadata."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class BuildLibrary(build_ext):  # type: ignore[misc]
    def run(self) -> None:
        subprocess.run(["cmake", "--preset", "client"], check=True)
        subprocess.run(["cmake", "--build", "build/client", "--target", "seamfs"], check=True)
        output_path = Path(self.build_lib) / "seamfs" / "libseamfs.so.0"
        output_path.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["strip", "-o", output_path, "build/client/lib/libseamfs.so"], check=True)
        if (notices_path := Path("build/client/THIRD-PARTY-NOTICES")).exists():
            shutil.copy(notices_path, output_path.parent)


# ctypes loads the library, so the wheel suits every later Python too.
wheel_options = {"py_limited_api": "cp311"}
# scripts/package.sh sets this, after it has configured build/client to link statically.
if platform_tag := os.environ.get("SEAMFS_WHEEL_PLATFORM"):
    wheel_options["plat_name"] = platform_tag

setup(
    version=re.findall(r"project\(seamfs VERSION (\S+)", Path("CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("seamfs.libseamfs", sources=[])],
    cmdclass={"build_ext": BuildLibrary},
    options={"bdist_wheel": wheel_options},
)
