"""The cluster must apply its predicates before a UDF whose result is tested with a long IN list (W3, A2, A9)."""

import pytest

from harness.cluster import get_last_query

IN_LISTS = [
    pytest.param("('1', '2', '3', '4', '5')", id="five_values"),
    pytest.param("('1', '2', '3', '4')", id="control"),
]


@pytest.fixture(scope="module")
def parcels_cluster(small_cluster):
    rows_sql = "SELECT i AS id, (i % 10)::VARCHAR AS depot, sha256(i::VARCHAR) AS note FROM range(100000) t(i)"
    small_cluster.create_table("parcels", rows_sql)
    return small_cluster


def prepare_connection(connection):
    connection.execute("SET memory_limit = '4GB'; SET max_temp_directory_size = '1GB'")
    return connection.create_function("copy_text", lambda text: text, ["VARCHAR"], "VARCHAR")


def check_downloaded_rows(connection, oracle, sql):
    """The other predicates leave 100 rows. With a lookup table, the download has their arguments and the result."""
    expected_rows = sorted(oracle.execute(sql).fetchall())
    for disabled_passes, max_row_count in [("tabulate_client_functions", 100), ("", 100 + len(expected_rows))]:
        connection.execute(f"SET splitplan_disabled_passes = '{disabled_passes}'")
        assert sorted(connection.execute(sql).fetchall()) == expected_rows
        assert get_last_query(connection)["rows_downloaded"] <= max_row_count


@pytest.mark.parametrize("operator", ["IN", "NOT IN"])
@pytest.mark.parametrize("in_list", IN_LISTS)
def test_query_on_hundred_rows_is_answered(parcels_cluster, operator, in_list):
    sql = f"FROM wh.parcels WHERE id < 100 AND copy_text(depot) {operator} {in_list} ORDER BY id"
    expected_rows = prepare_connection(parcels_cluster.connect_oracle()).execute(sql).fetchall()
    assert prepare_connection(parcels_cluster.connect()).execute(sql).fetchall() == expected_rows


@pytest.mark.parametrize("in_list", IN_LISTS)
def test_only_filtered_rows_are_downloaded(parcels_cluster, in_list):
    connection = prepare_connection(parcels_cluster.connect()).execute("SET splitplan_max_download_bytes = 1e9")
    rows = connection.execute(f"FROM wh.parcels WHERE id < 100 AND copy_text(depot) IN {in_list}").fetchall()
    assert get_last_query(connection)["rows_downloaded"] == 10 + len(rows)  # The depots, and the result.


@pytest.mark.parametrize("in_list", IN_LISTS)
def test_udf_does_not_run_on_excluded_rows(parcels_cluster, in_list):
    def check_id(parcel_id):
        assert parcel_id < 100, f"the UDF received parcel_id={parcel_id}"
        return str(parcel_id)

    sql = f"SELECT id FROM wh.parcels WHERE id < 100 AND check_id(id) IN {in_list} ORDER BY id"
    expected_rows, rows = (
        prepare_connection(connection)
        .create_function("check_id", check_id, ["BIGINT"], "VARCHAR")
        .execute(sql)
        .fetchall()
        for connection in (parcels_cluster.connect_oracle(), parcels_cluster.connect())
    )
    assert rows == expected_rows


LONG_LIST = "('1', '2', '3', '4', '5')"
SHARED_CTE_SQL = f"""
    WITH shared AS MATERIALIZED (FROM wh.parcels) SELECT id FROM shared WHERE id > 99990 UNION ALL
    SELECT id FROM shared WHERE id < 50 AND copy_text(depot) IN {LONG_LIST}"""
HUGE_LIST = str(tuple(str(value) for value in range(3, 5000)))


@pytest.mark.parametrize(
    "predicate",
    [
        pytest.param(f"id < 100 AND copy_text(depot) IN {HUGE_LIST}", id="huge_list"),
        f"id = 5 AND copy_text(depot) IN {LONG_LIST}",
        f"id % 1000 = 3 AND copy_text(depot) IN {LONG_LIST}",
        f"id < 100 AND copy_text(nullif(depot, '7')) NOT IN {LONG_LIST}",
        "id < 100 AND copy_text(depot) NOT IN ('1', '2', '3', '4', NULL)",
        "id < 100 AND (copy_text(depot) IN ('1', '2', '3', '4', NULL)) IS NULL",
        f"copy_text(depot) IN {LONG_LIST} AND id IN (1, 12, 27, 33, 48, 99991)",
        f"id IN (1, 12, 27, 33, 48, 99991) AND copy_text(depot) IN {LONG_LIST}",
        f"id < 100 AND copy_text(depot) IN {LONG_LIST} AND copy_text(note[1]) NOT IN {LONG_LIST}",
        f"id < 100 AND (copy_text(depot) IN {LONG_LIST} OR id IN (7, 18, 29, 36, 47))",
        f"id < 100 AND copy_text(depot) IN {LONG_LIST} AND copy_text(note) > '8'",
        pytest.param(f"id < 100 AND copy_text(note[1]) IN {LONG_LIST} AND note[1]::INTEGER > 2", id="guarded_cast"),
    ],
)
def test_cluster_applies_other_predicates(parcels_cluster, predicate):
    connection = prepare_connection(parcels_cluster.connect())
    oracle = prepare_connection(parcels_cluster.connect_oracle())
    for columns in ["*", "note", "count(*)"]:
        check_downloaded_rows(connection, oracle, f"SELECT {columns} FROM wh.parcels WHERE {predicate} ORDER BY ALL")


@pytest.mark.parametrize(
    "sql",
    [
        f"FROM (FROM wh.parcels WHERE copy_text(depot) IN {LONG_LIST}) WHERE id % 1000 = 3",
        f"FROM (SELECT id + 1 AS number, copy_text(depot) IN {LONG_LIST} FROM wh.parcels) WHERE number % 1000 = 3",
        f"FROM (SELECT note[1]::INTEGER AS digit FROM wh.parcels WHERE id < 100 AND copy_text(note[1]) IN {LONG_LIST}) "
        "WHERE digit % 2 = 1",
        f"SELECT id, copy_text(depot) IN {LONG_LIST} FROM wh.parcels ORDER BY id LIMIT 5",
        pytest.param(SHARED_CTE_SQL, marks=pytest.mark.xfail(reason="long_in_list_blocks_remote_filter", strict=True)),
    ],
    ids=["subquery", "select_list", "guarded_cast", "limit", "shared_cte"],
)
def test_cluster_applies_outer_operators(parcels_cluster, sql):
    connection = prepare_connection(parcels_cluster.connect())
    check_downloaded_rows(connection, prepare_connection(parcels_cluster.connect_oracle()), sql)


def test_shared_cte_downloads_only_arguments_and_result(parcels_cluster):
    connection = prepare_connection(parcels_cluster.connect())
    expected_rows = prepare_connection(parcels_cluster.connect_oracle()).execute(SHARED_CTE_SQL).fetchall()
    assert sorted(connection.execute(SHARED_CTE_SQL).fetchall()) == sorted(expected_rows)
    assert get_last_query(connection)["rows_downloaded"] <= 100


@pytest.mark.parametrize("predicate", ["(label > '3' OR id < 9)", f"label || depot NOT IN {LONG_LIST}"])
def test_predicate_on_local_column_uploads_no_values(parcels_cluster, predicate):
    sql = (
        "SELECT id FROM wh.parcels LEFT JOIN labels USING (id) "
        f"WHERE id < 100 AND copy_text(coalesce(label, depot)) IN {LONG_LIST} AND {predicate} ORDER BY id"
    )
    connection = prepare_connection(parcels_cluster.connect()).execute("SET splitplan_upload_policy = 'keys_only'")
    oracle = prepare_connection(parcels_cluster.connect_oracle())
    for client in [connection, oracle]:
        client.execute("CREATE TEMP TABLE labels AS SELECT i AS id, (i % 10)::VARCHAR AS label FROM range(40) t(i)")
    assert connection.execute(sql).fetchall() == oracle.execute(sql).fetchall()
