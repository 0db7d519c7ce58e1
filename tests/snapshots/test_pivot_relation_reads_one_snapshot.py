"""A PIVOT that `connection.sql` returns must take its columns and its values from one snapshot."""

import gc
import weakref

import duckdb
import pandas
import pytest

ROWS = "SELECT 'status' || i % {status_count} AS status FROM range(12) r(i)"
QUERY = "PIVOT wh.{table_name} ON status USING count(*)"
FIRST_SNAPSHOT = [(6, 6)]
SECOND_SNAPSHOT = [(10, 10, 4)]


def fetch_pivot(cluster, table_name, run_query):
    """Commits a batch with a new status between `run_query` and the fetch."""
    cluster.create_table(table_name, ROWS.format(status_count=2))
    with cluster.connect() as connection:
        result = run_query(connection, QUERY.format(table_name=table_name))
        cluster.load_query(table_name, ROWS.format(status_count=3))
        return result.fetchall()


@pytest.mark.parametrize("method_name", ["sql", "query"])
def test_pivot_relation_reads_one_snapshot(small_cluster, method_name):
    rows = fetch_pivot(small_cluster, f"by_{method_name}", lambda client, query: getattr(client, method_name)(query))
    assert rows in (FIRST_SNAPSHOT, SECOND_SNAPSHOT)


def test_executed_pivot_control(small_cluster):
    assert fetch_pivot(small_cluster, "by_execute", lambda client, query: client.execute(query)) == FIRST_SNAPSHOT


def write_and_read_csv(connection, relation, directory):
    relation.write_csv(str(directory / "pivot.csv"))
    return connection.read_csv(directory / "pivot.csv").fetchall()


def write_and_read_parquet(connection, relation, directory):
    relation.write_parquet(str(directory / "pivot.parquet"))
    return connection.read_parquet(str(directory / "pivot.parquet")).fetchall()


def create_and_read_table(connection, relation, directory):
    relation.create("pivot_copy")
    return connection.execute("FROM pivot_copy").fetchall()


def fetch_in_transaction(connection, relation, directory):
    connection.begin()
    rows = relation.fetchall()
    connection.commit()
    return rows


READERS = {
    "derived": lambda connection, relation, directory: relation.filter("status0 > 0").limit(5).fetchall(),
    "frame": lambda connection, relation, directory: [tuple(row) for row in relation.df().to_numpy().tolist()],
    "variable": lambda connection, relation, directory: connection.execute("FROM relation").fetchall(),
    "variable_relation": lambda connection, relation, directory: connection.sql("FROM relation").fetchall(),
    "query": lambda connection, relation, directory: relation.query("counts", "FROM counts").fetchall(),
    "csv": write_and_read_csv,
    "parquet": write_and_read_parquet,
    "new_table": create_and_read_table,
    "in_transaction": fetch_in_transaction,
}


@pytest.mark.parametrize("reader_name", READERS)
def test_each_use_reads_the_latest_snapshot(small_cluster, tmp_path, reader_name):
    table_name = f"read_by_{reader_name}"
    small_cluster.create_table(table_name, ROWS.format(status_count=2))
    with small_cluster.connect() as connection:
        relation = connection.sql(QUERY.format(table_name=table_name))
        assert relation.limit(1).fetchall() == FIRST_SNAPSHOT
        small_cluster.load_query(table_name, ROWS.format(status_count=2))
        assert READERS[reader_name](connection, relation, tmp_path) == [(12, 12)]
        connection.execute("DROP TABLE IF EXISTS pivot_copy")
        small_cluster.load_query(table_name, ROWS.format(status_count=3))
        with pytest.raises(duckdb.Error, match=r"SCHEMA_CHANGED .* a PIVOT has other columns"):
            READERS[reader_name](connection, relation, tmp_path)


def test_view_of_pivot_relation(small_cluster):
    small_cluster.create_table("viewed", ROWS.format(status_count=2))
    with small_cluster.connect() as connection:
        connection.sql(QUERY.format(table_name="viewed")).create_view("counts")
        connection.execute("PREPARE report AS FROM counts")
        small_cluster.load_query("viewed", ROWS.format(status_count=2))
        assert connection.execute("EXECUTE report").fetchall() == [(12, 12)]
        small_cluster.load_query("viewed", ROWS.format(status_count=3))
        for statement in ("EXECUTE report", "FROM counts", "FROM query('FROM counts')"):
            with pytest.raises(duckdb.Error, match="a PIVOT has other columns"):
                connection.execute(statement)


def create_joined_pivot(connection):
    regions = pandas.DataFrame(
        {"status": ["status0", "status1", "status2"], "region": ["north", "south", "west"]}, dtype=object
    )
    relation = connection.sql(
        "PIVOT (SELECT region, kind FROM wh.joined JOIN regions USING (status), kinds) ON region, kind USING count(*)"
    )
    return relation, weakref.ref(regions)


def test_pivot_keeps_its_data_frame_while_the_relation_exists(small_cluster):
    small_cluster.create_table("joined", ROWS.format(status_count=2))
    with small_cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE kinds AS SELECT 'parcel' AS kind")
        relation, frame_reference = create_joined_pivot(connection)
        regions = pandas.DataFrame({"status": ["status0"], "region": ["other"]}, dtype=object)  # noqa: F841
        small_cluster.load_query("joined", ROWS.format(status_count=2))
        assert relation.fetchall() == [(12, 12)]
        small_cluster.load_query("joined", ROWS.format(status_count=3))
        with pytest.raises(duckdb.Error, match="a PIVOT has other columns"):
            relation.execute()
        del relation
        connection.execute("SELECT 1")
        gc.collect()
        assert frame_reference() is None


def test_pivot_relation_of_csv_file(small_cluster, tmp_path):
    small_cluster.create_table("with_file", ROWS.format(status_count=2))
    (tmp_path / "regions.csv").write_text("status,region\nstatus0,north\nstatus1,south\nstatus2,west\n")
    with small_cluster.connect() as connection:
        source = f"SELECT region FROM wh.with_file JOIN '{tmp_path}/regions.csv' USING (status)"
        relation = connection.sql(f"PIVOT ({source}) ON region USING count(*)")
        small_cluster.load_query("with_file", ROWS.format(status_count=2))
        assert relation.fetchall() == [(12, 12)]
        small_cluster.load_query("with_file", ROWS.format(status_count=3))
        with pytest.raises(duckdb.Error, match="a PIVOT has other columns"):
            relation.execute()
