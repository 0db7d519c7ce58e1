"""The deprecated `min` and `max` statistics of Parquet are in signed order, so they do not bound an unsigned column."""

import struct

import polars
import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


ROW_GROUP_VALUES = [[7, 12], [200, 3_000_000_000]]
VALUES = [value for values in ROW_GROUP_VALUES for value in values]
I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12


def encode_varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_thrift(thrift_type, value):
    """Encodes in Thrift's compact protocol. A struct is a mapping from field id to type and value."""
    if thrift_type in (I32, I64):
        return encode_varint(2 * value)
    if thrift_type == BINARY:
        return encode_varint(len(value)) + value
    if thrift_type == LIST:
        item_type, items = value
        return bytes([len(items) << 4 | item_type]) + b"".join(encode_thrift(item_type, item) for item in items)
    encoded_fields, previous_id = b"", 0
    for field_id, (field_type, field_value) in value.items():
        encoded_fields += bytes([(field_id - previous_id) << 4 | field_type]) + encode_thrift(field_type, field_value)
        previous_id = field_id
    return encoded_fields + b"\0"


def encode_row_group(values, offset, has_statistics):
    """Returns the only page and the metadata of a row group that starts at offset."""
    data = struct.pack(f"<{len(values)}I", *values)
    data_header = {1: (I32, len(values)), 2: (I32, 0), 3: (I32, 3), 4: (I32, 3)}
    page_header = {1: (I32, 0), 2: (I32, len(data)), 3: (I32, len(data)), 5: (STRUCT, data_header)}
    page = encode_thrift(STRUCT, page_header) + data
    value_count, page_size = (I64, len(values)), (I64, len(page))
    column = {1: (I32, 1), 2: (LIST, (I32, [0])), 3: (LIST, (BINARY, [b"device_id"])), 4: (I32, 0)}
    column |= {5: value_count, 6: page_size, 7: page_size, 9: (I64, offset)}
    if has_statistics:
        signed_values = struct.unpack(f"<{len(values)}i", data)
        maximum, minimum = struct.pack("<i", max(signed_values)), struct.pack("<i", min(signed_values))
        column[12] = (STRUCT, {1: (BINARY, maximum), 2: (BINARY, minimum), 3: (I64, 0)})
    return page, {1: (LIST, (STRUCT, [{2: (I64, offset), 3: (STRUCT, column)}])), 2: page_size, 3: value_count}


def write_legacy_file(path, has_statistics):
    """Writes a UINT_32 column that has no `min_value` and `max_value`, which the format gained in 2017."""
    content, row_groups = b"PAR1", []
    for values in ROW_GROUP_VALUES:
        page, row_group = encode_row_group(values, len(content), has_statistics)
        content += page
        row_groups.append(row_group)
    root = {4: (BINARY, b"schema"), 5: (I32, 1)}
    leaf = {1: (I32, 1), 3: (I32, 0), 4: (BINARY, b"device_id"), 6: (I32, 13)}
    metadata = {1: (I32, 1), 2: (LIST, (STRUCT, [root, leaf])), 3: (I64, len(VALUES)), 4: (LIST, (STRUCT, row_groups))}
    footer = encode_thrift(STRUCT, metadata | {6: (BINARY, b"parquet-mr version 1.8.1")})
    path.write_bytes(content + footer + struct.pack("<I", len(footer)) + b"PAR1")
    assert polars.read_parquet(path)["device_id"].to_list() == VALUES


def check_load(cluster, path, has_statistics):
    write_legacy_file(path, has_statistics)
    table_name = generate_table_name()
    cluster.run_command("load", table_name, path, "--create", "--cluster-by", "device_id")
    assert fetch_rows_in_utc(cluster, f"FROM wh.{table_name} ORDER BY ALL") == [(value,) for value in VALUES]


def test_sorted_load_keeps_values(cluster, tmp_path):
    check_load(cluster, tmp_path / "devices.parquet", has_statistics=True)


def test_sorted_load_control(cluster, tmp_path):
    check_load(cluster, tmp_path / "devices.parquet", has_statistics=False)
