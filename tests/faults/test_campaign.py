import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from campaign import BUILD_DIRECTORY, ISOLATION_PREFIX

pytestmark = [pytest.mark.realtime, pytest.mark.timeout(900)]


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces and mounts need root")
def test_short_campaign_has_no_violation(tmp_path):
    output_directory = tmp_path / "campaign"
    command = [sys.executable, Path(__file__).with_name("campaign.py"), output_directory]
    subprocess.run([*command, "--seeds", "1", "--faults", "30", "--rate", "30"], check=True)
    result = json.loads((output_directory / "seed-1" / "result.json").read_text())
    assert result["violations"] == []
    assert sum(result["faults"].values()) >= 30
    names = ["pwrite", "fsync", "pread", "pread_wait", "fstat", "ftruncate", "close"]
    names += ["pwrite/O_APPEND", "pread/batch", "pread_wait/batch", "lock/F_WRLCK", "rename"]
    assert result["coverage"]["fragment_written_bytes_total"] > result["calls"]["saved bytes"] / 4
    for name in [*names, "pwrite/batch", "fstat/stat"]:
        assert result["calls"][f"{name} ok"] > 0


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces and mounts need root")
def test_paused_mount_reads_no_stale_page_of_a_sealed_file(tmp_path):
    command = [sys.executable, Path(__file__).with_name("scenarios.py"), BUILD_DIRECTORY]
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    subprocess.run([*ISOLATION_PREFIX, *command, "paused-seal"], check=True, env=environment)
