"""Decodes the bytes that leave the client: join keys and opaque ids, but no value of a carried or label column."""

import re
from collections import Counter

import duckdb
import pytest

from harness.cluster import connect_warehouse
from harness.explain import list_operators
from harness.proxy import CountingProxy
from harness.recorded_traffic import decode_rows, decode_traffic
from harness.retail import read_queries, register_udf

pytestmark = pytest.mark.usefixtures("retail_directory")
PRIVATE_TEXT = r"(?i)private-[a-z]+|accounts\.csv|costs\.parquet"
REMOTELY_COMPUTED_TEXT = {"suppliers_per_brand_by_string_agg": {"private-supplier"}}
KEYS_ONLY = "SET splitplan_upload_policy = 'keys_only'"
ACCOUNT_ORDERS = "wh.orders JOIN 'accounts.csv' USING (customer_id)"
OPAQUE_ID_WIDTH = 4


@pytest.fixture
def proxy(cluster):
    with CountingProxy(cluster.endpoint, record_uploads=True) as recording_proxy:
        yield recording_proxy


@pytest.fixture
def client(cluster, proxy, request):
    """Belongs to a new user, for whom the cluster has cached no upload."""
    token = cluster.create_token(f"user{abs(hash(request.node.name))}")
    with connect_warehouse(proxy.endpoint, token, threads=4) as connection:
        yield register_udf(connection)


def explain_upload(client, sql):
    """Returns the name and role of each column of the only BRIDGE_UPLOAD of `sql`."""
    (columns,) = [node["extra_info"]["Columns"] for node in list_operators(client, sql) if "UPLOAD" in node["name"]]
    descriptions = [columns] if isinstance(columns, str) else columns
    return dict(re.fullmatch(r"(.*) \((.*)\)", description).groups() for description in descriptions)


@pytest.mark.parametrize("query", read_queries(), ids=lambda query: query.name)
def test_analyst_query_sends_no_private_text(client, proxy, query):
    if query.is_keys_only:
        client.execute(KEYS_ONLY)
    client.execute(query.sql).fetchall()
    traffic = decode_traffic(proxy)
    assert traffic.plans
    assert traffic.find_text(PRIVATE_TEXT) == REMOTELY_COMPUTED_TEXT.get(query.name, set())


@pytest.mark.parametrize(
    ("opaque_columns", "sql"),
    [
        ("", "SELECT count(*) FROM wh.orders ANTI JOIN 'accounts.csv' USING (customer_id)"),
        ("manager", f"SELECT manager, sum(quantity) FROM {ACCOUNT_ORDERS} GROUP BY 1"),
        ("manager segment note credit_limit contacted_on", f"FROM {ACCOUNT_ORDERS} WHERE unit_price > 300"),
        ("credit_limit", f"SELECT order_id FROM {ACCOUNT_ORDERS} ORDER BY credit_limit, order_id LIMIT 5"),
        ("segment contacted_on", f"SELECT DISTINCT segment, contacted_on, channel FROM {ACCOUNT_ORDERS}"),
        ("note", "SELECT note, count(sku) FROM 'accounts.csv' LEFT JOIN wh.orders USING (customer_id) GROUP BY 1"),
        ("note", "SELECT note FROM 'accounts.csv' a WHERE EXISTS (FROM wh.orders WHERE customer_id = a.customer_id)"),
        ("manager", f"SELECT sku FROM {ACCOUNT_ORDERS} QUALIFY rank() OVER (PARTITION BY manager ORDER BY sku) = 1"),
        ("note", f"COPY (SELECT note, max(sku) FROM {ACCOUNT_ORDERS} GROUP BY 1) TO 'notes.csv'"),
        ("credit_limit", f"CREATE TABLE limits AS SELECT credit_limit, max(sku) FROM {ACCOUNT_ORDERS} GROUP BY 1"),
    ],
)
def test_upload_has_exactly_the_keys_and_ids_that_explain_lists(client, proxy, opaque_columns, sql):
    roles = explain_upload(client.execute(KEYS_ONLY), sql)
    assert not decode_traffic(proxy).plans
    assert {name: role.replace("rank", "opaque id") for name, role in roles.items()} == {
        "customer_id": "join key",
        **dict.fromkeys(opaque_columns.split(), "opaque id"),
    }

    client.execute(sql).fetchall()
    traffic = decode_traffic(proxy)
    assert traffic.find_text(PRIVATE_TEXT) == set()
    (batches,) = traffic.uploads.values()
    rows = decode_rows(batches, [None if role == "join key" else OPAQUE_ID_WIDTH for role in roles.values()])
    columns = dict(zip(roles, zip(*rows, strict=True), strict=True))
    keys = client.execute("SELECT list(customer_id) FROM 'accounts.csv'").fetchone()[0]
    assert set(columns.pop("customer_id")) - {None} == set(keys) - {None}
    for name, values in columns.items():
        # Ids are consecutive from 0 or 1, unlike any column of the file.
        ids = set(values) - {None}
        assert max(ids) <= len(ids), name


def test_computed_columns_are_listed_as_values_and_found_on_the_socket(client, proxy):
    sql = f"SELECT max(note || sku), sum(credit_limit * quantity) FROM {ACCOUNT_ORDERS}"
    assert explain_upload(client, sql) == {"customer_id": "join key", "note": "value", "credit_limit": "value"}
    client.execute(sql).fetchall()
    traffic = decode_traffic(proxy)
    assert traffic.find_text(PRIVATE_TEXT) >= {"private-note"}
    (batches,) = traffic.uploads.values()
    expected_rows = client.execute("SELECT customer_id, note, credit_limit FROM 'accounts.csv'").fetchall()
    assert Counter(decode_rows(batches, [None, None, 8])) == Counter(expected_rows)


def test_computing_on_a_join_key_is_allowed_by_keys_only(client):
    sql = "SELECT count(a.customer_id || sku) FROM 'accounts.csv' a LEFT JOIN wh.orders USING (customer_id)"
    assert explain_upload(client.execute(KEYS_ONLY), sql) == {"customer_id": "join key"}
    assert client.execute(sql).fetchone()[0] > 0


def test_column_that_is_only_compared_with_a_local_join_key_is_not_sent(client):
    sql = """SELECT count(*) FILTER (a.customer_id > b.private_limit)
        FROM wh.orders o LEFT JOIN 'accounts.csv' a USING (customer_id)
        LEFT JOIN (SELECT range AS quantity, 'c' || range AS private_limit FROM range(9)) b USING (quantity)"""
    with pytest.raises(duckdb.Error, match="UPLOAD_POLICY_VIOLATION"):
        client.execute(KEYS_ONLY).execute(sql)


def test_keys_of_locally_filtered_rows_are_not_sent(client, proxy):
    condition = "manager = 'private-manager-3'"
    client.execute(f"SELECT count(*) FROM {ACCOUNT_ORDERS} WHERE {condition}").fetchall()
    traffic = decode_traffic(proxy)
    (batches,) = traffic.uploads.values()
    expected_rows = client.execute(f"SELECT customer_id FROM 'accounts.csv' WHERE {condition}").fetchall()
    assert set(decode_rows(batches, [None])) == set(expected_rows)
    assert traffic.find_text(PRIVATE_TEXT) == set()


@pytest.mark.parametrize(
    "sql",
    [
        """WITH shared AS MATERIALIZED (
               FROM (PIVOT 'accounts.csv' ON manager USING count(*) GROUP BY customer_id)
               SEMI JOIN wh.orders USING (customer_id))
           FROM shared a JOIN shared b USING (customer_id)""",
        """CREATE TYPE manager_name AS ENUM (SELECT manager FROM 'accounts.csv' WHERE manager IS NOT NULL);
           CREATE TABLE accounts AS SELECT customer_id, manager::manager_name AS manager FROM 'accounts.csv';
           SELECT DISTINCT coalesce(manager, 'none') FROM wh.orders LEFT JOIN accounts USING (customer_id)""",
    ],
    ids=["pivot_in_cte", "enum"],
)
def test_column_names_and_types_carry_no_private_text(client, proxy, sql):
    assert client.execute(sql).fetchall()
    assert decode_traffic(proxy).find_text(PRIVATE_TEXT) == set()


@pytest.mark.parametrize("source", ["salaries", "'salaries.parquet'"])
@pytest.mark.parametrize("distinct_count", [1, 50])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT name, salary, sum(quantity) FROM wh.orders JOIN {} USING (sku) GROUP BY ALL ORDER BY ALL",
        "SELECT min(salary), max(name) FROM wh.orders JOIN {} USING (sku) GROUP BY channel",
        "SELECT name, salary, order_id FROM wh.orders JOIN {} USING (sku) ORDER BY salary, order_id LIMIT 3",
    ],
)
def test_plan_and_upload_do_not_depend_on_private_values(cluster, sql, distinct_count, source):
    """Both sources have minimum and maximum statistics, which DuckDB's optimizer can copy into a plan."""

    def record_traffic(base_salary):
        with CountingProxy(cluster.endpoint, True) as proxy, connect_warehouse(proxy.endpoint, cluster.token) as client:
            client.execute(f"""
                CREATE TABLE salaries AS
                SELECT sku, {base_salary} + row_number() OVER () % {distinct_count} AS salary, salary || 'x' AS name
                FROM 'costs.parquet';
                COPY salaries TO 'salaries.parquet'""")
            assert client.execute(sql.format(source)).fetchall()
            traffic = decode_traffic(proxy)
        assert traffic.uploads
        return traffic.plans, traffic.uploads

    assert record_traffic(123_400) == record_traffic(987_600)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT sum(credit_limit * quantity) FROM {ACCOUNT_ORDERS}",
        f"SELECT max(note || sku) FROM {ACCOUNT_ORDERS}",
        f"SELECT channel, median(credit_limit) FROM {ACCOUNT_ORDERS} GROUP BY 1",
        f"SELECT manager, sum(unit_cost * quantity) FROM {ACCOUNT_ORDERS} JOIN 'costs.parquet' USING (sku) GROUP BY 1",
        "SELECT count(*) FROM wh.orders JOIN 'promotions.csv' ON ordered_at BETWEEN starts_on AND ends_on",
        f"COPY (SELECT sum(credit_limit * quantity) FROM {ACCOUNT_ORDERS}) TO 'refused.csv'",
        f"CREATE TABLE refused AS SELECT sum(credit_limit * quantity) FROM {ACCOUNT_ORDERS}",
        # The UDF separates two fragments. The policy permits the first and forbids the second.
        f"""SELECT compute_checksum(max(sku)) FROM {ACCOUNT_ORDERS}
            UNION ALL SELECT max(credit_limit * quantity) FROM {ACCOUNT_ORDERS}""",
    ],
)
def test_keys_only_policy_refuses_before_sending_a_message(client, proxy, sql):
    messages = decode_traffic(proxy).messages
    with pytest.raises(duckdb.Error, match="UPLOAD_POLICY_VIOLATION"):
        client.execute(KEYS_ONLY).execute(sql).fetchall()
    assert decode_traffic(proxy).messages == messages
    client.execute("RESET splitplan_upload_policy").execute(sql).fetchall()
    assert decode_traffic(proxy).uploads
