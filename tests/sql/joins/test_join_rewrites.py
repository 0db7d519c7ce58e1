"""Rewrites that avoid a join's pairs or a scan's rows. Each is compared with plain DuckDB, and measured in rows."""

import pytest

from harness.cluster import get_last_query

LOCAL_TABLES = """
    CREATE TABLE plan AS SELECT nullif(i % 20 * 100, 300)::INTEGER AS route_id FROM range(25) t(i);
    CREATE TABLE codes AS
        SELECT unnest(['7', '7', '12', '012', ' 13', '+14', '15.0', '1e2', '-0', 'x', '9999999999', NULL]) AS code;
    CREATE TABLE zones AS SELECT unnest(['001', '001', '02', '0_3', '%99', 'é', '', NULL]) AS prefix;
    CREATE TABLE cutoffs AS SELECT i AS route_id, nullif(i % 9 * 60000 - 1, 59999) AS cutoff FROM range(12) t(i)"""
ROW_COUNT = 100_000
MONTHS = "WITH months AS (SELECT route_id, id % 6 AS month, count(*) AS n FROM wh.shipments GROUP BY ALL)"


@pytest.fixture(scope="module")
def connections(cluster):
    columns = """i AS id, nullif(hash(i) % 2000, 1)::INTEGER AS route_id, (hash(i, 1) % 40)::INTEGER AS depot_id,
                 if(i % 9 > 0, i * 4, NULL) AS moment,
                 if(i % 99 = 0, 'é' || chr(1114111), lpad(nullif(hash(i, 2) % 9999, 0)::VARCHAR, 4, '0')) AS postcode"""
    cluster.create_table("shipments", f"SELECT {columns} FROM range({ROW_COUNT}) t(i)", "--cluster-by", "route_id")
    with cluster.connect_client() as client, cluster.connect_oracle() as oracle:
        yield client.execute(LOCAL_TABLES), oracle.execute(LOCAL_TABLES)


def check_query(connections, sql):
    """Returns the client."""
    client, oracle = connections
    sql = f"FROM ({sql}) ORDER BY ALL"
    assert client.execute(sql).fetchall() == oracle.execute(sql).fetchall()
    return client


def list_changing_passes(connections, sql):
    client = check_query(connections, sql)
    client.execute(f"SET splitplan_trace_passes = true; {sql}").fetchall()
    names = client.execute("SELECT pass_name FROM splitplan_last_passes() WHERE plan <> ''").fetchall()
    client.execute("RESET splitplan_trace_passes")
    return [name for (name,) in names]


@pytest.mark.parametrize(
    ("joins", "is_filtered"),
    [
        ("JOIN months a USING (route_id) JOIN months b ON b.route_id = a.route_id AND b.month = a.month - 1", True),
        ("LEFT JOIN months a USING (route_id) LEFT JOIN months b ON b.route_id = plan.route_id", True),
        ("JOIN months a USING (route_id) JOIN months b ON b.route_id = a.route_id + 1", False),
        ("JOIN months a USING (route_id) RIGHT JOIN months b ON b.route_id = a.route_id", False),
    ],
)
def test_local_keys_filter_a_cte_only_if_they_filter_all_its_readers(connections, joins, is_filtered):
    client = check_query(connections, f"{MONTHS} SELECT count(*), sum(a.n), sum(b.n) FROM plan {joins}")
    assert (get_last_query(client)["rows_scanned"] < ROW_COUNT / 10) == is_filtered


@pytest.mark.parametrize("join_type", ["INNER", "LEFT", "FULL", "SEMI", "ANTI"])
@pytest.mark.parametrize(
    "condition", ["postcode LIKE prefix || '%'", "postcode LIKE prefix || '_'", "starts_with(postcode, prefix)"]
)
def test_prefix_join_gets_bounds(connections, join_type, condition):
    for sides in (("zones", "wh.shipments"), ("wh.shipments", "zones")):
        sql = f"SELECT count(*), sum(hash(a)) FROM {sides[0]} a {join_type} JOIN {sides[1]} b ON {condition}"
        assert "bound_prefix_joins" in list_changing_passes(connections, sql)


@pytest.mark.parametrize(
    ("clauses", "is_rewritten"),
    [
        ("moment >= cutoff ORDER BY moment LIMIT 1", True),
        ("moment < cutoff AND s.route_id = c.route_id ORDER BY moment DESC NULLS FIRST LIMIT 1", False),
        ("moment < cutoff ORDER BY moment DESC NULLS FIRST LIMIT 1", True),
        ("moment >= cutoff ORDER BY moment DESC LIMIT 1", False),
        ("moment >= cutoff ORDER BY moment LIMIT 2", False),
        ("moment >= cutoff ORDER BY moment LIMIT 1 OFFSET 1", False),
        ("moment >= cutoff ORDER BY -moment LIMIT 1", False),
    ],
)
def test_first_row_after_a_bound_is_an_asof_join(connections, clauses, is_rewritten):
    sql = f"SELECT c.*, id FROM cutoffs c LEFT JOIN LATERAL (SELECT id FROM wh.shipments s WHERE {clauses}) ON true"
    assert ("join_nearest_rows" in list_changing_passes(connections, sql)) == is_rewritten


@pytest.mark.parametrize(("last_operand", "is_factored"), [("depot_id = 3 AND id < 99", True), ("id = 5", False)])
def test_key_pairs_in_a_disjunction_get_a_list_for_each_column(connections, last_operand, is_factored):
    pairs = " OR ".join(f"(route_id = {index * 37} AND depot_id = {index % 7})" for index in range(40))
    sql = f"SELECT id FROM wh.shipments WHERE {pairs} OR {last_operand}"
    assert ("factor_disjunctions" in list_changing_passes(connections, sql)) == is_factored


@pytest.mark.parametrize("join_type", ["INNER", "LEFT", "SEMI", "ANTI"])
def test_integer_cast_to_text_is_filtered_by_the_canonical_numbers(connections, join_type):
    sql = f"SELECT code, count(*) FROM codes {join_type} JOIN wh.shipments ON route_id::VARCHAR = code GROUP BY ALL"
    assert get_last_query(check_query(connections, sql))["rows_scanned"] < ROW_COUNT / 10


@pytest.mark.parametrize(
    "predicate",
    [
        "route_id::VARCHAR IN (FROM codes)",
        "EXISTS (FROM codes WHERE route_id::VARCHAR IS NOT DISTINCT FROM code)",
        "'0' || depot_id IN (FROM codes WHERE code IS NOT NULL)",
        "repeat(left(postcode, 3), 9) IN (SELECT repeat(prefix, 9) FROM zones WHERE prefix IS NOT NULL)",
    ],
)
def test_computed_text_keys_keep_null_results(connections, predicate):
    check_query(connections, f"SELECT {predicate}, count(*) FROM wh.shipments GROUP BY ALL")
