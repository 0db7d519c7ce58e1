"""The creation and maintenance of materialized views. Every answer is compared with plain DuckDB's."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.bucket import Bucket
from harness.cluster import BINARY_PATH, connect_plain_duckdb, get_last_query, run_cluster, wait_until

KEY_COUNT = 50
BATCH_ROW_COUNT = 40_000
VIEW_QUERIES = {
    "totals": "SELECT store, day, count(*), sum(amount) FROM {} GROUP BY ALL",
    "returns": "SELECT id, store, amount FROM {} WHERE status = 'returned'",
    "largest": """SELECT id, store, amount FROM {}
                  QUALIFY row_number() OVER (PARTITION BY store ORDER BY amount DESC, id) <= 3""",
}
QUERIES = (
    "SELECT region, count(*), sum(amount) FROM {} JOIN stores USING (store) GROUP BY ALL ORDER BY ALL",
    "SELECT id, amount, region FROM {} JOIN stores USING (store) WHERE status = 'returned' ORDER BY ALL",
    "SELECT id, amount FROM {} WHERE store IN (SELECT store FROM stores) ORDER BY amount DESC, id LIMIT 3",
)
STORES_SQL = "CREATE OR REPLACE TABLE stores AS SELECT range AS store, range % 3 AS region FROM range(5, 45)"


def run_view_command(cluster, *arguments, **options):
    return json.loads(cluster.run_command("materialized-view", *arguments, **options).stdout)


def run_configured_cluster(directory, **maintenance):
    directory.mkdir(exist_ok=True)
    (directory / "settings.json").write_text(json.dumps({"maintenance": maintenance}))
    arguments = ("--workers", 2, "--worker-threads", 1, "--coordinators", 1, "--settings", directory / "settings.json")
    return run_cluster(directory / "cluster", *arguments)


class Sales:
    """A remote table and its copy in plain DuckDB."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.row_count = cluster, name, 0
        self.reference = connect_plain_duckdb(threads=1).execute(STORES_SQL)
        self.reference.execute(f"CREATE TABLE sales AS {self.format_rows(0, 0)}")
        self.append_batch("--create", "--partition-by", "day", "--cluster-by", "store")

    @staticmethod
    def format_rows(begin, end):
        return f"""SELECT range AS id, range % {KEY_COUNT} AS store, DATE '2026-01-30' + (range % 3)::INTEGER AS day,
                       (hash(range) % 100000 / 100)::DECIMAL(9, 2) AS amount,
                       if(range % 499 = 0, 'returned', 'sold') AS status FROM range({begin}, {end})"""

    def append_batch(self, *arguments):
        sql = self.format_rows(self.row_count, self.row_count + BATCH_ROW_COUNT)
        self.row_count += BATCH_ROW_COUNT
        self.reference.execute(f"INSERT INTO sales {sql}")
        return self.cluster.load_query(self.name, sql, *arguments)["snapshot_id"]

    def replace_rows(self, predicate):
        self.reference.execute(f"DELETE FROM sales WHERE {predicate}")
        self.append_batch("--replace-where", predicate)

    def create_view(self, name, query):
        return run_view_command(self.cluster, "create", f"{self.name}_{name}", "--query", query.format(self.name))

    def create_views(self):
        return [self.create_view(name, query) for name, query in VIEW_QUERIES.items()]

    def list_views(self):
        return [view for view in run_view_command(self.cluster, "list", "--files") if view["table_name"] == self.name]

    def list_view_keys(self):
        return {key for view in self.list_views() for key in view["object_keys"]}

    def count_uncovered_rows(self):
        return max(view["table_row_count"] - view["covered_row_count"] for view in self.list_views())

    def check_answers(self, suffix="", reference_name="sales"):
        """Returns the most rows that a query scanned."""
        row_counts = []
        with self.cluster.connect_client(threads=1).execute(STORES_SQL) as client:
            for query in QUERIES:
                expected = self.reference.execute(query.format(reference_name)).fetchall()
                assert client.execute(query.format(f"wh.{self.name} {suffix}")).fetchall() == expected
                row_counts.append(get_last_query(client)["rows_scanned"])
        return max(row_counts)

    def check_answers_from_views(self, *arguments):
        assert self.check_answers(*arguments) < BATCH_ROW_COUNT / 10


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_configured_cluster(tmp_path_factory.mktemp("views"), is_disabled=True) as running_cluster:
        yield running_cluster


@pytest.fixture
def sales(cluster, request):
    table = Sales(cluster, "".join(filter(str.isalnum, request.node.name)))
    table.create_views()
    yield table
    cluster.run_command("table", "drop", table.name)


def test_new_rows_are_scanned_until_compaction_covers_them(sales):
    sales.check_answers_from_views()
    keys = sales.list_view_keys()
    sales.append_batch()
    assert sales.count_uncovered_rows() == BATCH_ROW_COUNT
    sales.check_answers()
    sales.cluster.run_command("compact", sales.name)
    assert sales.count_uncovered_rows() == 0
    assert keys < sales.list_view_keys()
    sales.check_answers_from_views()
    totals, *_ = sales.create_views()
    assert (totals["segment_count"], totals["row_count"]) == (1, 3 * KEY_COUNT)
    sales.check_answers_from_views()


@pytest.mark.parametrize("predicate", ["id = 499", "amount > 100", "day = DATE '2026-01-31'"])
def test_correction_changes_parts_only_in_later_snapshots(sales, predicate):
    snapshot_id = sales.list_views()[0]["snapshot_id"]
    sales.reference.execute("CREATE TABLE past_sales AS FROM sales")
    sales.replace_rows(predicate)
    assert sales.count_uncovered_rows() > BATCH_ROW_COUNT
    sales.check_answers()
    sales.create_views()
    sales.check_answers_from_views()
    sales.check_answers_from_views(f"AT (VERSION => {snapshot_id})", "past_sales")


def test_rollback_restores_parts_and_keeps_the_current_views(sales):
    snapshot_id, keys = sales.list_views()[0]["snapshot_id"], sales.list_view_keys()
    sales.reference.execute("CREATE TABLE past_sales AS FROM sales")
    sales.replace_rows("store = 7")
    sales.cluster.run_command("table", "add-column", sales.name, "note", "VARCHAR")
    sales.create_view("statuses", "SELECT status, count(*) FROM {} GROUP BY ALL")
    assert sales.create_view("notes", "SELECT note, count(*) FROM {} GROUP BY ALL")["row_count"] == 1
    sales.create_views()
    sales.check_answers_from_views()
    sales.cluster.run_command("table", "rollback", sales.name, "--snapshot", snapshot_id)
    sales.cluster.run_command("gc", "--retention", 0)
    assert [view["name"].split("_")[1] for view in sales.list_views()] == [*VIEW_QUERIES, "statuses"]
    assert sales.list_view_keys() == keys
    sales.check_answers_from_views("", "past_sales")


def test_collection_deletes_only_the_segments_of_a_dropped_view(sales):
    dropped_keys = set(sales.list_views()[0]["object_keys"])
    run_view_command(sales.cluster, "drop", f"{sales.name}_TOTALS")
    sales.cluster.run_command("gc", "--retention", 0)
    stored_keys = set(Bucket(sales.cluster).list_keys())
    assert dropped_keys
    assert not dropped_keys & stored_keys
    assert sales.list_view_keys() <= stored_keys
    sales.check_answers()


def test_coarser_view_is_built_without_the_base_segments(sales):
    bucket = Bucket(sales.cluster)
    for url in sales.cluster.run_command("files", sales.name).stdout.split():
        bucket.delete_object(url.split("/", 3)[3])
    assert sales.create_view("stores", "SELECT store, sum(amount) FROM {} GROUP BY ALL")["row_count"] == KEY_COUNT
    run_view_command(sales.cluster, "drop", f"{sales.name}_totals")
    sales.check_answers_from_views()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_query_scans_the_table_instead_of_a_damaged_part(sales, is_deleted):
    bucket = Bucket(sales.cluster)
    for key in sales.list_view_keys():
        bucket.delete_object(key) if is_deleted else bucket.put_object(key, bucket.get_object(key)[::-1])
    sales.check_answers()
    wait_until(lambda: not sales.list_view_keys())
    sales.create_views()
    sales.check_answers_from_views()


def test_backup_holds_views_and_tolerates_a_lost_part(sales, tmp_path):
    def run_backup(action, cluster):
        config_path = cluster.data_directory / "coordinator-0" / "config.json"
        cluster.run_command("backup", action, "--directory", tmp_path / "backups", "--config", config_path)

    lost_key, *intact_keys = sales.list_view_keys()
    Bucket(sales.cluster).delete_object(lost_key)
    run_backup("create", sales.cluster)
    settings = {"compaction_interval_seconds": 1, "scrub_interval_seconds": 1}
    with run_configured_cluster(tmp_path / "target", **settings) as sales.cluster:
        run_backup("restore", sales.cluster)
        wait_until(lambda: lost_key not in sales.list_view_keys() and sales.count_uncovered_rows() == 0)
        assert set(intact_keys) < sales.list_view_keys()
        sales.check_answers_from_views()


def test_commands_need_the_grant_of_the_base_table(sales):
    def run_as_user(token, *arguments):
        environment = sales.cluster.get_environment() | {"SPLITPLAN_TOKEN": token}
        return sales.cluster.run_command("materialized-view", *arguments, env=environment, check=False)

    reader = sales.cluster.create_token("reader")
    other_writer = sales.cluster.create_token("writer", "--role", "writer", "--tables", "other")
    assert len(json.loads(run_as_user(reader, "list").stdout)) == len(VIEW_QUERIES)
    assert json.loads(run_as_user(other_writer, "list").stdout) == []
    for token in (reader, other_writer):
        assert "PERMISSION_DENIED" in run_as_user(token, "drop", f"{sales.name}_totals").stderr
        assert (
            "PERMISSION_DENIED" in run_as_user(token, "create", "v", "--query", f"SELECT id FROM {sales.name}").stderr
        )


def test_invalid_commands_change_nothing(sales):
    views = sales.list_views()
    for error_code, *arguments in (
        ("TABLE_NOT_FOUND", "drop", "absent"),
        ("TABLE_NOT_FOUND", "create", "v", "--query", "SELECT count(*) FROM absent"),
        ("INVALID_ARGUMENT", "create", "v", "--query", "SELEC 1"),
        ("INVALID_ARGUMENT", "create", "", "--query", f"SELECT id FROM {sales.name}"),
        ("INVALID_ARGUMENT", "create", f"{sales.name}_totals", "--query", f"SELECT id FROM {sales.name}"),
        ("UNSUPPORTED", "create", "v", "--query", f"SELECT id FROM {sales.name} LIMIT 5"),
    ):
        result = sales.cluster.run_command("materialized-view", *arguments, check=False)
        assert (result.returncode, error_code in result.stderr) == (1, True), result.stderr
    assert sales.list_views() == views


def test_parts_keep_the_values_of_every_type(cluster, tmp_path):
    rows_sql = """
        SELECT i AS id, ['-0.0', '0.0', 'nan', '-inf', NULL][1 + i % 5]::DOUBLE AS "a""b", [i, NULL] AS list,
               {'x': "a""b", 'y': [i::VARCHAR]} AS struct, MAP {i: 'v'} AS map, md5(i::VARCHAR)::UUID AS uuid,
               to_timestamp(i * 3600) AS moment,
               encode(repeat('é', i % 20)) AS bytes, (i * 1e30)::DECIMAL(38, 2) AS wide FROM range(9000) numbers(i)"""
    # A Parquet dictionary would merge -0.0 with 0.0.
    connect_plain_duckdb().execute(f"COPY ({rows_sql}) TO '{tmp_path}/typed.parquet' (DICTIONARY_SIZE_LIMIT 0)")
    cluster.load_files("typed", tmp_path / "typed.parquet", "--create", "--cluster-by", 'a"b,uuid')
    columns = 'id, "a""b", list, struct, map, uuid, moment, bytes, wide'
    view_query = f"SELECT {columns} FROM typed WHERE id % 7 = 0"
    assert run_view_command(cluster, "create", "sevenths", "--query", view_query)["row_count"] == 1286
    query = "SELECT COLUMNS(*)::VARCHAR FROM {} WHERE id % 7 = 0 ORDER BY ALL"
    with cluster.connect_client(threads=1) as client:
        expected = client.execute(query.format(f"({rows_sql})")).fetchall()
        assert client.execute(query.format("wh.typed")).fetchall() == expected
        assert get_last_query(client)["materialized_views"] == "sevenths"


def test_failing_expression_leaves_its_rows_uncovered(sales):
    query = f"SELECT store, sum(status::INTEGER) FROM {sales.name} GROUP BY ALL"
    result = sales.cluster.run_command("materialized-view", "create", "failing", "--query", query, check=False)
    assert (result.returncode, result.stderr.split(":")[0]) == (1, "QUERY_FAILED")
    assert sales.count_uncovered_rows() == BATCH_ROW_COUNT
    sales.check_answers_from_views()


def test_creation_finishes_after_crashes_without_its_client(tmp_path, monkeypatch):
    with run_configured_cluster(tmp_path, compaction_interval_seconds=1) as cluster:
        sales = Sales(cluster, "sales")
        sales.create_view("returns", VIEW_QUERIES["returns"])
        sales.create_view("largest", VIEW_QUERIES["largest"])
        cluster.kill_process("coordinator-0")
        monkeypatch.setenv("SPLITPLAN_CRASH_AT", "view.before_commit")
        cluster.start_processes()
        monkeypatch.delenv("SPLITPLAN_CRASH_AT")
        arguments = ("materialized-view", "create", "totals", "--query", VIEW_QUERIES["totals"].format("sales"))
        with subprocess.Popen([BINARY_PATH, *arguments], env=cluster.get_environment()) as client:
            wait_until(lambda: cluster.has_process_exited("coordinator-0"))
            client.kill()
        cluster.start_processes()
        wait_until(lambda: sales.count_uncovered_rows() == 0)
        sales.check_answers_from_views()


def test_each_commit_can_carry_its_parts(tmp_path):
    with run_configured_cluster(tmp_path, is_disabled=True, builds_views_in_commits=True) as cluster:
        sales = Sales(cluster, "sales")
        with ThreadPoolExecutor() as executor:
            for creation in [executor.submit(sales.create_views) for _ in range(3)]:
                creation.result()
        sales.append_batch()
        assert sales.count_uncovered_rows() == 0
        sales.check_answers_from_views()
