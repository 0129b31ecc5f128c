"""`seamfs holes`, `seamfs extents` and `seamfs layout`."""

import contextlib
import json

import pytest
import seamfs
from local_cluster import RECORD_SIZE, run_seamfs

HEADER_SIZE = 3600

pytestmark = pytest.mark.loads_library


def get_offset(index):
    return HEADER_SIZE + index * RECORD_SIZE


@pytest.fixture
def survey(cluster, unique_name):
    """60 records of 3 writers. Writer 1 has stopped after the trace header of record 40."""
    with contextlib.ExitStack() as stack:
        files = [
            stack.enter_context(
                seamfs.Client(cluster.client_file, node_name=f"node-{writer}")
            ).open(unique_name, "c")
            for writer in range(3)
        ]
        files[0].pwrite(bytes(HEADER_SIZE), 0)
        for index in range(60):
            if index % 3 != 1 or index <= 40:
                length = 240 if index == 40 else RECORD_SIZE
                files[index % 3].pwrite(bytes(length), get_offset(index))
    return unique_name


def run_holes(cluster, path, *options):
    layout = ("--record-size", RECORD_SIZE, "--header-size", HEADER_SIZE, "--writers", 3)
    return run_seamfs("holes", cluster.client_file, path, *layout, *options, check=False)


def test_holes_names_records_and_writer(cluster, survey):
    result = run_holes(cluster, survey, "--json")
    assert result.returncode == 2
    report = json.loads(result.stdout)
    assert report["record_count"] == 60
    assert report["missing_records"] == [{"first": first, "count": 1} for first in range(43, 60, 3)]
    assert report["partial_records"] == [{"index": 40, "missing_bytes": RECORD_SIZE - 240}]
    assert report["writers_behind"][0].pop("state") in ("closed", "stopped")
    assert report["writers_behind"] == [
        {
            "writer": 1,
            "node": "node-1",
            "incomplete_record_count": 7,
            "first_incomplete_record": 40,
        }
    ]
    text = run_holes(cluster, survey).stdout
    assert "writer 1 is behind" in text
    assert "#" * 40 + ".##" * 6 + ".#" in text


def test_holes_exit_status(cluster, survey):
    assert run_holes(cluster, survey, "--records", 40).returncode == 0
    assert "records 60-99" in run_holes(cluster, survey, "--records", 100).stdout
    assert run_holes(cluster, "absent").returncode == 1


def test_extents_name_the_writing_nodes(cluster, survey):
    window = ("--offset", get_offset(39) + 8, "--length", 2 * RECORD_SIZE)
    report = json.loads(
        run_seamfs("extents", cluster.client_file, survey, *window, "--json").stdout
    )
    assert [(entry["offset"], entry["length"], entry["node"]) for entry in report["extents"]] == [
        (get_offset(39) + 8, RECORD_SIZE - 8, "node-0"),
        (get_offset(40), 240, "node-1"),
        (get_offset(41), 8, "node-2"),
    ]
    summary = run_seamfs("extents", cluster.client_file, survey, "--summary").stdout.splitlines()
    assert summary[3].split()[:2] == [str(20 * RECORD_SIZE), "20"]
    assert summary[3].endswith("node-2")


def test_layout_names_the_servers_of_each_span(cluster, survey):
    def get_layout(*options):
        return json.loads(
            run_seamfs("layout", cluster.client_file, survey, "--json", *options).stdout
        )

    report = get_layout()
    assert report["span"]["begin"] <= get_offset(60) < report["span"]["end"]
    groups = {group["group"]: group for group in report["groups"]}
    group = groups[report["span"]["group"]]
    assert group["primary_server"] in group["in_sync_servers"]
    next_span = get_layout("--offset", report["span"]["end"])["span"]
    assert next_span["begin"] == report["span"]["end"]
    assert next_span["group"] in groups.keys() - {group["group"]}
    lines = run_seamfs("layout", cluster.client_file, survey).stdout.splitlines()
    assert f"is in group {group['group']}," in lines[0]
    assert [int(line.split()[0]) for line in lines[3:]] == list(groups)
