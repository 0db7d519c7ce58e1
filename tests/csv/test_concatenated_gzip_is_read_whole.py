"""A valid gzip file of several members, as `gzip >> file` writes it, must be read completely."""

import gzip
import itertools
import json
import random

import pytest

from harness.queries import fetch_rows_in_utc
from harness.tables import generate_table_name

READ_BUFFER_BYTES = 32768
GZIP_FOOTER_BYTES = 8


def compress_batches(seed, batch_count, rows_per_batch):
    generator = random.Random(seed)
    members = [gzip.compress(b"shipment_id,route,weight_kg\n", mtime=0)]
    for batch_index in range(batch_count):
        shipment_ids = range(batch_index * rows_per_batch, (batch_index + 1) * rows_per_batch)
        rows = (f"{index},R{generator.randrange(10**5)},{generator.randrange(1, 9999)}\n" for index in shipment_ids)
        members.append(gzip.compress("".join(rows).encode(), mtime=0))
    return members


def write_appended_file(path, batch_count, rows_per_batch, has_footer_at_buffer_start):
    """Chooses the first seed for which a member's footer starts, or does not, READ_BUFFER_BYTES before the end."""
    for seed in range(5000):
        members = compress_batches(seed, batch_count, rows_per_batch)
        end_offsets = list(itertools.accumulate(map(len, members)))
        if (end_offsets[-1] - READ_BUFFER_BYTES + GZIP_FOOTER_BYTES in end_offsets) == has_footer_at_buffer_start:
            path.write_bytes(b"".join(members))
            assert len(gzip.decompress(path.read_bytes()).splitlines()) == 1 + batch_count * rows_per_batch
            return
    raise AssertionError("no seed below 5000 gives the requested layout")


def check_load(cluster, path, expected_row_count):
    table_name = generate_table_name()
    acknowledgement = json.loads(cluster.run_command("load", table_name, path, "--create").stdout)
    stored_row_count = fetch_rows_in_utc(cluster, f"SELECT count(DISTINCT shipment_id) FROM wh.{table_name}")[0][0]
    assert (acknowledgement["row_count"], stored_row_count) == (expected_row_count, expected_row_count)


def check_query(cluster, path):
    table_name = generate_table_name()
    cluster.create_table(table_name, "SELECT range AS shipment_id FROM range(6000)")
    assert fetch_rows_in_utc(cluster, f"SELECT count(*) FROM wh.{table_name} JOIN '{path}' USING (shipment_id)") == [
        (6000,)
    ]


@pytest.mark.parametrize(("batch_count", "rows_per_batch"), [(1500, 1), (600, 10), (100, 100)])
def test_load_stores_every_member(cluster, tmp_path, batch_count, rows_per_batch):
    write_appended_file(tmp_path / "day.csv.gz", batch_count, rows_per_batch, has_footer_at_buffer_start=True)
    check_load(cluster, tmp_path / "day.csv.gz", batch_count * rows_per_batch)


def test_query_reads_every_member(cluster, tmp_path):
    write_appended_file(tmp_path / "day.csv.gz", 600, 10, has_footer_at_buffer_start=True)
    check_query(cluster, tmp_path / "day.csv.gz")


def test_concatenated_gzip_control(cluster, tmp_path):
    write_appended_file(tmp_path / "day.csv.gz", 600, 10, has_footer_at_buffer_start=False)
    check_load(cluster, tmp_path / "day.csv.gz", 6000)
    check_query(cluster, tmp_path / "day.csv.gz")
