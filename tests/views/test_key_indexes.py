"""A key index prunes the scans that look up a few keys. Every answer is compared with plain DuckDB's."""

import json

import duckdb
import pytest

from harness.bucket import Bucket
from harness.cluster import connect_plain_duckdb, connect_warehouse, get_last_query, run_cluster, wait_until
from harness.commands import create_token
from harness.configuration import TWO_WORKER_OPTIONS, start_small_cluster, write_settings
from harness.results import assert_results_equal, fetch_result
from harness.tables import generate_table_name

DAY_COUNT, ROW_COUNT, ROW_GROUP_ROW_COUNT = 10, 100_000, 2048
# Rows 50,000 apart have the same code. Some codes, numbers, depots and times are NULL.
PARCELS_SQL = f"""
    SELECT i AS id, if(i % 1000 = 1, NULL, 'code ' || md5((i % 50000)::VARCHAR)) AS code,
           if(i % 1000 = 2, NULL, (i * 7919 % 100003 - 50000)::INTEGER) AS number, i / 8 AS weight,
           nullif((hash(i) % 100)::INTEGER, 7) AS depot, 'depot ' || repeat('x', 70 * (i % 2)) || depot AS depot_name,
           if(i % 1000 = 3, NULL,
              TIMESTAMP '2026-01-01' + to_seconds((hash(-i) % ({DAY_COUNT} * 86400))::BIGINT)) AS sent_at,
           timezone('UTC', sent_at) AS sent_instant
    FROM range({{}}, {{}}) t(i)"""
DAILY_LAYOUT = ("--partition-by", "date_trunc('day', sent_at)", "--cluster-by", "depot")


def format_code(row_id):
    return f"'code ' || md5('{row_id}')"


def format_codes(row_ids):
    return ", ".join(map(format_code, row_ids))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("indexes")
    settings = write_settings(directory, maintenance={"is_disabled": True, "row_group_row_count": ROW_GROUP_ROW_COUNT})
    with run_cluster(directory / "cluster", *TWO_WORKER_OPTIONS, "--settings", settings) as run:
        yield run


class Parcels:
    """A table with several row groups per segment, and with indexes on `column_names`."""

    def __init__(self, cluster, layout=DAILY_LAYOUT, column_names=("code",)):
        self.cluster, self.name = cluster, generate_table_name()
        self.client, self.reference = cluster.connect_client(threads=1), connect_plain_duckdb(threads=1)
        self.reference.execute(f"CREATE SCHEMA wh; CREATE TABLE wh.{self.name} AS {PARCELS_SQL.format(0, 0)}")
        self.append_rows(0, ROW_COUNT // 2, "--create", *layout)
        self.append_rows(ROW_COUNT // 2, ROW_COUNT)
        if layout:
            cluster.run_command("compact", self.name)
        for column_name in column_names:
            self.client.execute(f"CREATE INDEX {self.name}_{column_name} ON wh.{self.name} ({column_name})")

    def append_rows(self, begin, end, *options):
        self.reference.execute(f"INSERT INTO wh.{self.name} {PARCELS_SQL.format(begin, end)}")
        return self.cluster.load_query(self.name, PARCELS_SQL.format(begin, end), *options)["snapshot_id"]

    def execute_on_both(self, sql):
        self.client.execute(sql)
        self.reference.execute(sql)

    def look_up(self, clauses, row_count=None):
        """Returns the names of the columns whose indexes the query read."""
        sql = f"SELECT p.* EXCLUDE (sent_instant) FROM wh.{self.name} p {clauses}"
        expected = fetch_result(self.reference, sql)
        assert_results_equal(fetch_result(self.client, sql), expected, is_ordered=False)
        assert row_count is None or len(expected.rows) == row_count
        self.summary = get_last_query(self.client)
        return {name.removeprefix(f"{self.name}_") for name in self.summary["materialized_views"].split(",") if name}

    def describe_index(self, *options):
        views = json.loads(self.cluster.run_command("materialized-view", "list", *options).stdout)
        return next((view for view in views if view["name"] == f"{self.name}_code"), None)


@pytest.fixture(scope="module")
def parcels(cluster):
    return Parcels(cluster, column_names=("code", "number"))


@pytest.mark.parametrize(
    ("clauses", "column_name", "row_count"),
    [
        (f"WHERE code = {format_code(10)}", "code", 2),
        (f"WHERE code IN ({format_codes([10, 11, 12])})", "code", 6),
        (f"WHERE code IN ({format_codes(range(10, 18))}, NULL)", "code", 16),
        (f"WHERE code = {format_code(10)} AND id > 100", "code", 1),
        ("WHERE code = 'code 8'", "code", 0),
        ("WHERE number = -42081", "number", 1),
        ("WHERE number IN (-42081, 7, 2147483647)", "number", 2),
        ("WHERE number::BIGINT BETWEEN -3 AND 3", "number", 7),
    ],
)
def test_lookup_reads_only_the_segments_with_its_keys(parcels, clauses, column_name, row_count):
    assert parcels.look_up(clauses, row_count) == {column_name}
    # The partition of the NULL times has no bounds.
    assert parcels.summary["segments_scanned"] <= max(row_count, 2) + 1


def test_deletion_reads_only_the_segments_with_its_keys(cluster):
    parcels = Parcels(cluster)
    parcels.execute_on_both(f"DELETE FROM wh.{parcels.name} WHERE code = {format_code(10)}")
    assert get_last_query(parcels.client)["segments_scanned"] <= 3
    parcels.look_up("WHERE id % 50000 BETWEEN 9 AND 11", row_count=4)


def test_lookup_reads_only_the_row_groups_with_its_keys(parcels):
    # Without these, a worker tests every row of the row groups that it is given.
    names = "encoded_filters, zone_maps, secondary_indexes"
    parcels.client.execute(f"SET splitplan_disabled_passes = '{names}'")
    assert parcels.look_up(f"WHERE code = {format_code(10)}", row_count=2) == {"code"}
    assert parcels.summary["rows_scanned"] <= 4 * ROW_GROUP_ROW_COUNT
    parcels.client.execute(f"SET splitplan_disabled_passes = '{names}, key_indexes'")
    assert parcels.look_up(f"WHERE code = {format_code(10)}", row_count=2) == set()
    assert parcels.summary["rows_scanned"] > ROW_COUNT * 0.9
    parcels.client.execute("RESET splitplan_disabled_passes")


def test_join_with_a_local_list_uses_the_index(parcels):
    parcels.execute_on_both("""
        CREATE OR REPLACE TABLE lost AS SELECT nullif('code ' || md5((i // 2)::VARCHAR), 'code ' || md5('2')) AS code,
                                               -42081::BIGINT + i * 2 ** 40::BIGINT AS wide FROM range(4, 12) t(i);
        CREATE OR REPLACE TABLE numbers AS FROM (VALUES (-42081::BIGINT), (NULL), (4294925215)) t(number)""")
    assert parcels.look_up("JOIN lost USING (code)", row_count=12) == {"code"}
    assert parcels.look_up("WHERE code IN (SELECT code FROM lost)", row_count=6) == {"code"}
    assert parcels.look_up("JOIN numbers USING (number)", row_count=1) == {"number"}
    parcels.look_up("JOIN lost ON p.code = lost.code AND lost.wide IS NULL", row_count=0)


@pytest.mark.parametrize(
    "clauses",
    [
        "WHERE code IS NULL",
        f"WHERE code <> {format_code(10)} AND id < 20",
        f"WHERE code = {format_code(10)} OR id = 77",
        f"WHERE code COLLATE NOCASE = upper({format_code(10)})",
        f"WHERE code >= {format_code(10)} AND id < 20",
        f"ANTI JOIN (SELECT {format_code(10)} AS code) USING (code) WHERE id < 20",
        f"LEFT JOIN (SELECT {format_code(10)} AS code) USING (code) WHERE id < 20",
        "WHERE number % 1000 = 7",
    ],
)
def test_scan_that_needs_other_keys_does_not_use_the_index(parcels, clauses):
    assert parcels.look_up(clauses) == set()


def test_key_with_many_rows_does_not_use_the_index(cluster):
    parcels = Parcels(cluster, ("--partition-by", "sent_at::DATE"), column_names=("depot",))
    assert parcels.look_up("WHERE depot IN (1, 2)") == set()
    assert parcels.look_up("WHERE depot = 7", row_count=0) == {"depot"}


def test_session_can_ignore_indexes(parcels):
    parcels.client.execute("SET splitplan_use_materialized_views = false")
    assert parcels.look_up(f"WHERE code = {format_code(10)}", row_count=2) == set()
    parcels.client.execute("RESET splitplan_use_materialized_views")


@pytest.mark.parametrize(
    "layout",
    [
        DAILY_LAYOUT,
        ("--cluster-by", "depot_name,id"),
        ("--partition-by", "date_trunc('month', sent_at)", "--cluster-by", "sent_instant"),
        ("--partition-by", "depot % 3", "--cluster-by", "weight"),
        (),
    ],
    ids=["day_and_integer", "truncated_text", "timestamps", "integer_and_double", "none"],
)
def test_index_finds_rows_in_any_layout(cluster, layout):
    parcels = Parcels(cluster, layout)
    parcels.execute_on_both("SET TimeZone = 'Asia/Kathmandu'")
    null_depot_id = parcels.reference.execute(f"SELECT min(id) FROM wh.{parcels.name} WHERE depot IS NULL").fetchone()[
        0
    ]
    for row_ids in ([3], [null_depot_id], *(range(first, 50_000, 4999) for first in range(20, 26))):
        assert parcels.look_up(f"WHERE code IN ({format_codes(row_ids)})", 2 * len(row_ids)) == {"code"}


def test_index_follows_loads_corrections_and_compaction(cluster):
    parcels = Parcels(cluster)
    lookup = f"WHERE code = {format_code(10)}"
    snapshot_id = parcels.append_rows(ROW_COUNT, ROW_COUNT + 100)
    assert parcels.look_up(lookup, row_count=3) == {"code"}

    parcels.reference.execute(f"DELETE FROM wh.{parcels.name} WHERE id = 10")
    cluster.load_files(parcels.name, "--replace-where", "id = 10")
    assert parcels.describe_index()["covered_row_count"] == ROW_COUNT - 1
    assert parcels.look_up(lookup, row_count=2) == {"code"}

    cluster.run_command("compact", parcels.name)
    assert parcels.describe_index()["covered_row_count"] == ROW_COUNT + 99
    assert parcels.look_up(lookup, row_count=2) == {"code"}
    past_sql = f"SELECT id FROM wh.{parcels.name} AT (VERSION => {snapshot_id}) {lookup} ORDER BY id"
    assert parcels.client.execute(past_sql).fetchall() == [(10,), (50_010,), (100_010,)]


def test_lookup_in_a_transaction_sees_its_changes(cluster):
    parcels = Parcels(cluster)
    parcels.execute_on_both(f"""
        BEGIN; UPDATE wh.{parcels.name} SET code = {format_code(10)} WHERE id = 20;
        UPDATE wh.{parcels.name} SET depot = 1000, sent_at = '2027-01-01' WHERE id = 10""")
    for end in ("COMMIT", "SELECT 1"):
        parcels.look_up(f"WHERE code = {format_code(10)}", row_count=3)
        parcels.look_up(f"WHERE code = {format_code(20)}", row_count=1)
        parcels.execute_on_both(end)
    assert parcels.look_up(f"WHERE code = {format_code(10)}", row_count=3) == {"code"}


@pytest.mark.parametrize(
    "statements",
    [
        "{create}; {widen}",
        "BEGIN; {create}; {widen}; COMMIT",
        "{create}; BEGIN; DELETE FROM {table} WHERE id = 11; {widen}; COMMIT",
    ],
    ids=["committed_rows", "uncommitted_rows", "with_deletion"],
)
def test_index_finds_rows_that_were_sorted_by_a_narrower_type(cluster, statements):
    name = generate_table_name()
    table = f"wh.{name}"
    rows = "SELECT i AS id, md5(i::VARCHAR) AS code, (1 + i % 50)::INTEGER AS depot FROM range({}, {}) t(i)"
    create = f"""
        CREATE TABLE {table} AS {rows.format(0, 0)}; ALTER TABLE {table} SET SORTED BY (depot);
        INSERT INTO {table} {rows.format(0, 1000)}; INSERT INTO {table} {rows.format(1000, 2000)}"""
    widen = f"""
        ALTER TABLE {table} RESET SORTED BY; ALTER TABLE {table} ALTER depot TYPE BIGINT;
        ALTER TABLE {table} SET SORTED BY (depot)"""
    lookup = f"SELECT id, depot FROM {table} WHERE code IN (md5('20'), md5('1030')) ORDER BY id"
    with cluster.connect_client(threads=1) as client:
        client.execute(statements.format(create=create, widen=widen, table=table))
        client.execute(f"CREATE INDEX {name}_code ON {table} (code)")
        assert client.execute(lookup).fetchall() == [(20, 21), (1030, 31)]
        assert get_last_query(client)["materialized_views"]
        cluster.run_command("compact", name)
        assert client.execute(lookup).fetchall() == [(20, 21), (1030, 31)]


def test_lost_index_segment_means_a_base_scan_and_a_rebuild(cluster):
    parcels = Parcels(cluster)
    for key in parcels.describe_index("--files")["object_keys"]:
        Bucket(cluster).delete_object(key)
    lookup = f"WHERE code = {format_code(10)}"
    assert parcels.look_up(lookup, row_count=2) == set()
    wait_until(lambda: parcels.describe_index()["covered_row_count"] < ROW_COUNT)
    parcels.look_up(lookup, row_count=2)


def test_index_statements(cluster):
    parcels = Parcels(cluster)
    table, index = f"wh.{parcels.name}", f"{parcels.name}_code"
    assert parcels.describe_index()["indexed_column_name"] == "code"
    parcels.client.execute(f"CREATE INDEX IF NOT EXISTS {index} ON {table} (number)")
    reader = connect_warehouse(cluster.endpoint, create_token(cluster, "reader", "reader", parcels.name), threads=1)
    for client, sql, code in [
        (parcels.client, f"CREATE INDEX {index} ON {table} (number)", "INVALID_ARGUMENT"),
        (parcels.client, f"CREATE INDEX other ON {table} (missing)", "INVALID_ARGUMENT"),
        (parcels.client, f"CREATE INDEX other ON {table} (weight)", "UNSUPPORTED"),
        (parcels.client, f"CREATE INDEX other ON {table} (code, number)", "UNSUPPORTED"),
        (parcels.client, f"CREATE INDEX other ON {table} (lower(code))", "UNSUPPORTED"),
        (parcels.client, f"CREATE UNIQUE INDEX other ON {table} (id)", "UNSUPPORTED"),
        (parcels.client.cursor(), f"BEGIN; CREATE INDEX other ON {table} (id)", "UNSUPPORTED"),
        (parcels.client, "DROP INDEX wh.other", "does not exist"),
        (reader, f"CREATE INDEX other ON {table} (id)", "PERMISSION_DENIED"),
        (reader, f"DROP INDEX wh.{index}", "PERMISSION_DENIED"),
    ]:
        with pytest.raises(duckdb.Error, match=code):
            client.execute(sql)
    forged_query = f"SELECT id AS __key_hash, depot FROM {parcels.name}"
    result = cluster.run_command("materialized-view", "create", "other", "--query", forged_query, check=False)
    assert "UNSUPPORTED" in result.stderr
    parcels.client.execute(f"DROP INDEX wh.{index}; DROP INDEX IF EXISTS wh.{index}")
    assert parcels.describe_index() is None
    assert parcels.look_up(f"WHERE code = {format_code(10)}", row_count=2) == set()


@pytest.mark.parallel
def test_recurring_lookups_get_an_index(start_cluster, tmp_path):
    automatic_views = {"scan_overhead_value_count": 1000, "min_recurrence_seconds": 1, "index_budget_percent": 50}
    maintenance = {"compaction_interval_seconds": 1, "automatic_views": automatic_views}
    cluster = start_small_cluster(start_cluster, "--settings", write_settings(tmp_path, maintenance=maintenance))
    parcels = Parcels(cluster, column_names=())
    row_ids = iter(range(4, 1000))
    wait_until(lambda: parcels.look_up(f"WHERE code = {format_code(next(row_ids, 4))}", row_count=2), 120)
    (view,) = json.loads(cluster.run_command("materialized-view", "list").stdout)
    assert (view["origin"], view["indexed_column_name"]) == ("automatic", "code")
    assert view["query_count"] > 0
