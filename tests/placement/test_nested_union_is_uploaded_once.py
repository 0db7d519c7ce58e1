"""A repeated deterministic input must not be sent again, also if it contains a nested union (C14)."""

import time

import pytest

from harness.cluster import connect_plain_duckdb, get_last_query, wait_until

CONFIG = {"memory_limit": "1GB", "max_temp_directory_size": "1GB"}
MAX_REPEATED_UPLOAD_BYTES = 64 << 10
INPUTS = {
    "grouped": "SELECT id, count(*) AS n FROM (FROM '{0}' UNION ALL (FROM '{1}' UNION ALL FROM '{2}')) GROUP BY id",
    "distinct": "SELECT id, 1 AS n FROM (FROM '{0}' UNION (FROM '{1}' UNION FROM '{2}'))",
    "flat_grouped": "SELECT id, count(*) AS n FROM (FROM '{0}' UNION ALL FROM '{1}' UNION ALL FROM '{2}') GROUP BY id",
    "flat_distinct": "SELECT id, 1 AS n FROM (FROM '{0}' UNION FROM '{1}' UNION FROM '{2}')",
}


@pytest.fixture(scope="module")
def paths(small_cluster, tmp_path_factory):
    small_cluster.create_table("shipments", "SELECT range AS id, range % 5 AS weight FROM range(5000)")
    paths = [tmp_path_factory.mktemp("local") / f"plan_{index}.parquet" for index in range(3)]
    with connect_plain_duckdb(threads=1, **CONFIG) as connection:
        for index, path in enumerate(paths):
            connection.execute(
                f"COPY (SELECT (hash(3 * range + {index}) >> 3)::BIGINT AS id FROM range(300000)) TO '{path}'"
            )
    return paths


@pytest.mark.parametrize("input_name", INPUTS)
def test_repeated_input_is_not_sent_again(small_cluster, paths, input_name):
    sql = f"SELECT count(*) FROM ({INPUTS[input_name].format(*paths)}) JOIN wh.shipments USING (id) WHERE n > weight"
    with small_cluster.connect_client(threads=3, **CONFIG) as connection:

        def measure_upload_bytes():
            connection.execute(sql).fetchall()
            return get_last_query(connection)["bytes_uploaded"]

        # The cache accepts a file only some time after its last change.
        wait_until(lambda: time.time() - paths[-1].stat().st_ctime > 3, timeout_seconds=10)
        byte_counts = [measure_upload_bytes() for _ in range(4)]
    assert max(byte_counts[1:]) < MAX_REPEATED_UPLOAD_BYTES, f"byte_counts={byte_counts}"
