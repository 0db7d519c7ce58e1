"""A top-n per group whose keys include the cluster key drops rows in the scan, and equals plain DuckDB's."""

import itertools

from fuzzer.fast_paths import OUTCOME_PREFIX, count_fast_path_uses
from harness.cluster import connect_plain_duckdb
from harness.configuration import start_small_cluster
from harness.results import assert_results_equal, fetch_result

# A store's rows span several vectors. Stores 0 and NULL are adjacent, and amounts tie, are NULL or are extreme.
SALES_SQL = """
    SELECT i AS id, nullif(-(hash(i) % 6)::INTEGER, -5) AS store, nullif(i // 9000, 1) AS lot,
           TIMESTAMP '2026-01-01' + to_minutes(i) AS sold_at,
           CASE i % 1000 WHEN 0 THEN NULL WHEN 1 THEN 9223372036854775807 WHEN 2 THEN -9223372036854775808
                         ELSE (hash(-i) % 500)::BIGINT END AS amount,
           CASE i % 1500 WHEN 0 THEN 'nan' WHEN 1 THEN '-inf' WHEN 2 THEN -0.0 ELSE amount / 7 END::DOUBLE AS ratio
    FROM range({}, {}) t(i)"""
PARTITIONS = ("store", "lot, store", "store, date_trunc('week', sold_at)")
ORDERS = ("amount", "amount DESC", "amount DESC NULLS FIRST", "ratio", "ratio DESC", "id DESC")


def test_top_rows_per_cluster_key_equal_plain_duckdb(start_cluster):
    cluster = start_small_cluster(start_cluster)
    cluster.load_query("sales", SALES_SQL.format(0, 30_000), "--create", "--cluster-by", "store")
    cluster.load_query("sales", SALES_SQL.format(30_000, 31_000), "--replace-where", "amount = 499")
    reference = connect_plain_duckdb(threads=1).execute(f"""
        CREATE SCHEMA wh; CREATE TABLE wh.sales AS {SALES_SQL.format(0, 31_000)};
        DELETE FROM wh.sales WHERE amount = 499 AND id < 30000""")
    calls = (
        "rank() OVER (PARTITION BY {} ORDER BY {}) <= 40",
        "row_number() OVER (PARTITION BY {} ORDER BY {}, id) = 1",
    )
    queries = [
        f"SELECT id FROM wh.sales WHERE {predicate} QUALIFY {call.format(partition, order)} ORDER BY id"
        for (call, partition, order), predicate in zip(
            itertools.product(calls, PARTITIONS, ORDERS),
            itertools.cycle(("true", "id % 3 = 0", "true", "id % 2 = 2", "lot > 0")),
        )
    ]
    with cluster.connect_client(threads=1) as client:
        for sql in queries:
            assert_results_equal(fetch_result(client, sql), fetch_result(reference, sql))
        use_count = count_fast_path_uses(cluster)[OUTCOME_PREFIX + "rank_threshold"]
        assert use_count > len(queries) / 2
        client.execute("SET splitplan_disabled_passes = 'rank_threshold'")
        assert_results_equal(fetch_result(client, queries[0]), fetch_result(reference, queries[0]))
        assert count_fast_path_uses(cluster)[OUTCOME_PREFIX + "rank_threshold"] == use_count
