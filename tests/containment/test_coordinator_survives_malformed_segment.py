"""The verification of a malformed segment must refuse the commit, and must not crash the coordinator."""

import struct
import uuid

import pytest

from harness.cluster import REPOSITORY_ROOT, connect_plain_duckdb
from harness.commands import create_token
from harness.configuration import ONE_WORKER_OPTIONS
from harness.parquet_editing import FALSE, I32, STRUCT, EditableParquetFile, encode_varint
from harness.write_client import CallError, WriteClient

ROWS = (
    "SELECT i AS id, 's' || (i % 3) AS note, [i, NULL, i + 1] AS l, {'a': i::INT, 'b': ['x' || i]} AS s, "
    "map([i], ['v']) AS m, (i * 1.5)::DECIMAL(30, 2) AS d, i % 2 = 0 AS b, i / 3 AS f FROM range(40) t(i)"
)
DESCRIPTION = "row_count: 40 row_group_row_counts: 40 column_ids: [1, 2, 3, 4, 5, 6, 7, 8]"
# The header of the lengths of s.b: block_size=2048, miniblock_count=8, value_count=40, first_value=2.
DELTA_HEADER = b"\x80\x10\x08\x28\x04"
ZERO_BLOCK_SIZE_HEADER = b"\x80\x00\x08\x28\x04"


def write_segment(path, version):
    with connect_plain_duckdb(threads=1, memory_limit="4GB", max_temp_directory_size="1GB") as connection:
        connection.execute(
            f"COPY ({ROWS}) TO '{path}' (FORMAT parquet, COMPRESSION uncompressed, PARQUET_VERSION {version})"
        )
    return path.read_bytes()


def write_malformed_segment(path):
    content = write_segment(path, "v2")
    assert content.count(DELTA_HEADER) == 1
    path.write_bytes(content.replace(DELTA_HEADER, ZERO_BLOCK_SIZE_HEADER))
    return path.read_bytes()


def commit_segment(start_cluster, monkeypatch, content):
    """Returns the error text, which is empty after a success, and the number of crashes."""
    monkeypatch.chdir(REPOSITORY_ROOT)
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    cluster.create_table("own", ROWS)
    client = WriteClient(cluster.endpoint, create_token(cluster, "writer", "writer", "own"))
    lease, table = client.begin_write("own")
    segment = client.put_segment(lease, content)
    error_text = ""
    try:
        client.commit_batch(f'{lease} batch_id: "{uuid.uuid4()}" {table} added_segments {{ {segment} {DESCRIPTION} }}')
    except CallError as error:
        error_text = str(error)
    cluster.start_processes()  # Waits for a restarted coordinator.
    cluster.expected_crash_count = cluster.count_crashes()
    print(f"error_text={error_text!r} crash_count={cluster.expected_crash_count}")
    return error_text, cluster.expected_crash_count


def test_zero_delta_block_size_is_refused(start_cluster, monkeypatch, tmp_path):
    error_text, crash_count = commit_segment(start_cluster, monkeypatch, write_malformed_segment(tmp_path / "segment"))
    assert crash_count == 0
    assert error_text.startswith("INVALID_ARGUMENT")


def test_intact_segment_control(start_cluster, monkeypatch, tmp_path):
    assert commit_segment(start_cluster, monkeypatch, write_segment(tmp_path / "segment", "v1")) == ("", 0)


def check_load_is_refused(cluster, path, cause):
    """The first file is intact, so the error must name the second."""
    result = cluster.run_command("load", "malformed", *sorted(path.parent.iterdir()), "--create", check=False)
    assert result.returncode == 1
    assert result.stderr.startswith(f"INVALID_INPUT: file '{path}': ")
    assert cause in result.stderr


def test_load_refuses_zero_delta_block_size(small_cluster, tmp_path):
    write_segment(tmp_path / "intact.parquet", "v2")
    write_malformed_segment(tmp_path / "malformed.parquet")
    check_load_is_refused(small_cluster, tmp_path / "malformed.parquet", "block_size=0")


def replace_values(values):
    """Keeps the definition levels of a data page."""
    return lambda header, content: content[: 4 + struct.unpack_from("<I", content)[0]] + values


def encode_delta_header(block_size, value_count):
    return b"".join(map(encode_varint, (block_size, 1, value_count, 2))) + bytes(100)


def continue_list(header, content):
    return struct.pack("<I", 2) + b"\x50\x01" + content[4 + struct.unpack_from("<I", content)[0] :]


def convert_to_oversized_version_2(header, content):
    header[1] = (I32, 3)
    header[2] = (I32, 1)
    header[8] = (STRUCT, {1: header.pop(5)[1][1], **dict.fromkeys(range(2, 7), (I32, 0)), 7: (FALSE, b"")})
    return content + bytes(1 << 20)


MALFORMED_PAGES = {
    "block_size=0": ("i * i", replace_values(encode_delta_header(0, 40))),
    f"block_size={1 << 40}": ("'x' || i", replace_values(encode_delta_header(1 << 40, 40))),
    f"value_count={1 << 62}": ("'x' || i", replace_values(encode_delta_header(1 << 20, 1 << 62))),
    "bit_width=63": ("'x' || i % 2", replace_values(b"\x3f\x0b" + bytes(400))),
    "repetition_level=1": ("[i]", continue_list),
    "uncompressed_page_size=1": ("i", convert_to_oversized_version_2),
    "Out of buffer": ("'x' || i", replace_values(b"")),
}


@pytest.mark.parametrize("cause", MALFORMED_PAGES)
def test_load_refuses_malformed_page(small_cluster, tmp_path, cause):
    expression, transform_data_page = MALFORMED_PAGES[cause]
    compression = "snappy" if transform_data_page is convert_to_oversized_version_2 else "uncompressed"
    with connect_plain_duckdb(threads=1, memory_limit="4GB", max_temp_directory_size="1GB") as connection:
        for name in ("intact", "malformed"):
            connection.execute(
                f"COPY (SELECT {expression} AS value FROM range(40) t(i)) TO '{tmp_path}/{name}.parquet' "
                f"(COMPRESSION {compression}, PARQUET_VERSION v2, WRITE_BLOOM_FILTER false)"
            )

    def transform_page(header, content):
        content = transform_data_page(header, content) if 5 in header else content
        if compression == "uncompressed":
            header[2] = (I32, len(content))
        return content

    file = EditableParquetFile(tmp_path / "malformed.parquet")
    file.transform_pages(transform_page)
    check_load_is_refused(small_cluster, file.write_file(), cause)
