"""A load must store a Parquet file's values exactly or refuse the file, also if its statistics have a wrong
null_count.
"""

import struct

import duckdb
import pytest

from harness.queries import fetch_rows
from harness.tables import generate_table_name

pytestmark = pytest.mark.shares_cluster


VALUES = [1, 5, 2**40]
I32, I64, BINARY, LIST, STRUCT = 5, 6, 8, 9, 12
LOAD_OPTIONS = [("--cluster-by", "amount"), ("--partition-by", "amount % 2"), ("--column-type", "amount=INTEGER")]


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


def write_file(path, null_count):
    """Writes VALUES as a required INT64 column whose statistics hold only null_count."""
    data = struct.pack(f"<{len(VALUES)}q", *VALUES)
    data_header = {1: (I32, len(VALUES)), 2: (I32, 0), 3: (I32, 3), 4: (I32, 3)}
    page = (
        encode_thrift(STRUCT, {1: (I32, 0), 2: (I32, len(data)), 3: (I32, len(data)), 5: (STRUCT, data_header)}) + data
    )
    value_count, page_size = (I64, len(VALUES)), (I64, len(page))
    column = {1: (I32, 2), 2: (LIST, (I32, [0])), 3: (LIST, (BINARY, [b"amount"])), 4: (I32, 0), 5: value_count}
    column |= {6: page_size, 7: page_size, 9: (I64, 4), 12: (STRUCT, {3: (I64, null_count)})}
    row_group = {1: (LIST, (STRUCT, [{2: (I64, 4), 3: (STRUCT, column)}])), 2: page_size, 3: value_count}
    schema = [{4: (BINARY, b"schema"), 5: (I32, 1)}, {1: (I32, 2), 3: (I32, 0), 4: (BINARY, b"amount")}]
    footer = encode_thrift(
        STRUCT, {1: (I32, 1), 2: (LIST, (STRUCT, schema)), 3: value_count, 4: (LIST, (STRUCT, [row_group]))}
    )
    path.write_bytes(b"PAR1" + page + footer + struct.pack("<I", len(footer)) + b"PAR1")
    assert duckdb.connect().execute(f"FROM '{path}'").fetchall() == [(value,) for value in VALUES]


def check_load(cluster, path, options, null_count):
    write_file(path, null_count)
    table_name = generate_table_name()
    result = cluster.run_command("load", table_name, path, "--create", *options, check=False)
    if result.returncode == 0:
        assert fetch_rows(cluster, f"FROM wh.{table_name} ORDER BY ALL") == [(value,) for value in VALUES]
    else:
        assert result.stderr.startswith("INVALID_INPUT"), result.stderr


@pytest.mark.parametrize("options", LOAD_OPTIONS, ids=lambda options: options[0])
def test_load_is_exact_or_refused(cluster, tmp_path, options):
    check_load(cluster, tmp_path / "amounts.parquet", options, null_count=len(VALUES))


@pytest.mark.parametrize("options", LOAD_OPTIONS, ids=lambda options: options[0])
def test_load_is_exact_or_refused_control(cluster, tmp_path, options):
    check_load(cluster, tmp_path / "amounts.parquet", options, null_count=0)
