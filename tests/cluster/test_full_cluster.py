"""A full cluster refuses writes, and accepts them again after a deletion."""

import errno
import os

from local_cluster import expect_errno, wait_until
from test_operations import run_survey, sum_statistic


def test_survey_waits_for_compaction_of_deleted_file(private_cluster):
    private_cluster.start("--servers", 3, "--capacity-mib", 384)
    mount = private_cluster.mount()
    block = os.urandom(1 << 20)
    # The files share every segment, so that only compaction frees the space of one.
    with expect_errno(errno.ENOSPC):
        for index in range(384):
            with (mount / ("deleted" if index % 3 else "kept")).open("ab") as file:
                file.write(block)
    (mount / "deleted").unlink()
    wait_until(lambda: sum_statistic(private_cluster, "stored_bytes") < 3 * 128 << 20)
    run_survey(private_cluster, "--bytes", "128MiB")
    # The write that failed may have been applied in part.
    saved_count = (index + 2) // 3
    assert saved_count >= 80
    assert (mount / "kept").read_bytes().startswith(block * saved_count)
