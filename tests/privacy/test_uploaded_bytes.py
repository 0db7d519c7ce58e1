"""Decodes the bytes that leave the client: join keys and opaque ids, but no value of a carried or label column."""

import re
from collections import Counter

import duckdb
import pandas as pd
import pytest

from harness.cluster import connect_warehouse, get_last_query
from harness.explain import list_operators
from harness.proxy import CountingProxy
from harness.recorded_traffic import decode_rows, decode_traffic
from harness.results import assert_results_equal, compute_download_bound, fetch_result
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


# No row has the first or the last label, and the view removes the rows with `filtered`. '#0' resembles a placeholder.
TIERS_SQL = """
    CREATE TYPE tier AS ENUM ('private-first', 'private-silver', 'private-filtered', 'private-gold', '#0', 'web',
                              'private-last');
    CREATE TYPE medal AS ENUM ('private-gold', 'private-bronze', 'private-last', 'web');
    CREATE TABLE all_tiers AS
    SELECT quantity, name, name::tier AS tier, TRY_CAST(name AS medal) AS medal,
           if(quantity = 4, NULL, [tier, NULL]) AS tier_list, tier_list::tier[2] AS tier_array,
           if(quantity = 4, NULL, {'t': tier, 'n': quantity}) AS tier_struct, MAP {quantity: tier} AS tier_map,
           if(quantity = 4, 4::UNION(t tier, n INTEGER), tier::UNION(t tier, n INTEGER)) AS tier_union
    FROM (VALUES (1, 'private-gold'), (2, 'private-silver'), (3, 'web'), (4, NULL), (5, '#0'), (6, 'private-filtered'))
         source(quantity, name);
    CREATE VIEW tiers AS FROM all_tiers WHERE quantity < 6;
    CREATE VIEW orders AS FROM wh.orders WHERE unit_price > 300"""
TIER_ORDERS = "orders LEFT JOIN tiers USING (quantity)"
UPLOADED_LABELS = {"private-gold", "private-silver"}
ALL_LABELS = UPLOADED_LABELS | {"private-first", "private-filtered", "private-last"}


@pytest.fixture
def find_sent_labels(client, proxy, plain_duckdb):
    """Returns a function that checks a query's result and download, and returns the private labels sent so far."""
    plain_duckdb.execute("ATTACH 'reference.duckdb' AS wh (READ_ONLY)").execute(TIERS_SQL)
    client.execute(TIERS_SQL)

    def run_query(sql):
        initial_bytes = proxy.bytes_downloaded
        expected = fetch_result(plain_duckdb, sql)
        assert expected.rows
        assert_results_equal(fetch_result(client, sql), expected, is_ordered=False)
        assert proxy.bytes_downloaded - initial_bytes <= compute_download_bound(expected)
        return decode_traffic(proxy).find_text("private-(?:first|silver|filtered|gold|last|bronze|unused)")

    return run_query


@pytest.mark.parametrize(
    "expressions",
    [
        "lag(tier) OVER (ORDER BY order_id), lead(tier, 1, if(sku > '', 'web'::tier, NULL)) OVER (ORDER BY order_id)",
        "median(tier) OVER (PARTITION BY channel), histogram(tier) OVER ()",
        "string_agg(DISTINCT tier) OVER (PARTITION BY tier)",
        "tier = channel, tier < channel, concat(tier, channel), hash(tier, channel)",
        "TRY_CAST(if(sku > 'a', tier, NULL) AS INTEGER)",
        "enum_code(if(channel = 'web', tier, 'web'::tier)), greatest(tier, if(channel = 'app', '#0'::tier, NULL))",
        "TRY_CAST(lag(tier, 1, NULL) OVER (ORDER BY order_id) AS medal), "
        "lag(tier, 1, NULL) OVER (ORDER BY order_id) = medal",
        "list_transform(tier_list, t -> t || channel), list_aggregate(tier_list[:length(channel)], 'string_agg')",
        "to_json({'a': tier_array, 'c': channel}), (lag(tier_array) OVER (ORDER BY order_id))::tier[]",
        "tier_struct::STRUCT(n BIGINT, T tier, m medal), row(tier, length(channel))::STRUCT(t tier, n INTEGER)",
        "tier_map[length(channel) - 2], tier_map::MAP(BIGINT, tier)",
        "union_tag(lag(tier_union, 1, NULL) OVER (ORDER BY order_id))",
        "if(channel = 'web', tier, NULL)::UNION(t tier, n INTEGER)",
        "(lag(tier) OVER (ORDER BY order_id))::VARIANT::VARCHAR",
        "name::tier",
        "CASE WHEN channel = 'app' THEN '#0' ELSE coalesce(name, 'web') END::tier",
        "TRY(replace(name, 'web', '#1')::tier)",
    ],
)
def test_enum_expression_sends_only_the_labels_of_uploaded_rows(find_sent_labels, expressions):
    assert find_sent_labels(f"SELECT order_id, {expressions} FROM {TIER_ORDERS}") == UPLOADED_LABELS


def test_enum_with_constant_default_sends_no_label(find_sent_labels):
    expressions = "lag(tier) OVER (ORDER BY order_id), lead(tier, 1, 'web') OVER (ORDER BY order_id)"
    assert find_sent_labels(f"SELECT order_id, {expressions} FROM {TIER_ORDERS}") == set()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT tier FROM orders JOIN tiers ON if(channel = 'app', 'web'::tier, '#0'::tier) > tier",
        "SELECT DISTINCT tier FROM orders JOIN tiers ON if(channel = 'app', 'web'::tier, '#0'::tier) = tier",
        f"SELECT arg_max(tier, [order_id]) FROM {TIER_ORDERS} "
        f"UNION SELECT arg_min(medal, [order_id]) FROM {TIER_ORDERS}",
        f"SELECT channel, list(DISTINCT tier ORDER BY tier) FROM {TIER_ORDERS} GROUP BY 1",
        f"SELECT column_type, min, max, count FROM (SUMMARIZE SELECT tier, channel, quantity FROM {TIER_ORDERS})",
        f"SELECT channel, unnest(tier_list) FROM {TIER_ORDERS}",
        "SELECT tier, (SELECT max(tier || sku) FROM orders WHERE quantity > tiers.quantity) FROM tiers",
    ],
)
def test_enum_operator_sends_only_the_labels_of_uploaded_rows(find_sent_labels, sql):
    assert find_sent_labels(sql) == UPLOADED_LABELS


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT order_id, TRY_CAST(lag(tier) OVER (ORDER BY order_id) AS medal), "
        f"lag(tier) OVER (ORDER BY order_id) = medal FROM {TIER_ORDERS}",
        f"SELECT order_id, union_tag(lag(tier_union) OVER (ORDER BY order_id)) FROM {TIER_ORDERS}",
        f"SELECT arg_max(tier, order_id) FROM {TIER_ORDERS} UNION SELECT arg_min(medal, order_id) FROM {TIER_ORDERS}",
    ],
)
def test_selecting_call_sends_no_label(find_sent_labels, sql):
    assert find_sent_labels(sql) == set()


@pytest.mark.parametrize(
    "expression",
    [
        "if(channel = 'web', 'private-last'::tier, NULL) || sku",
        "[{'t': 'private-last'::tier}, NULL][quantity]::VARCHAR",
        "list_transform([quantity], n -> if(n = 1, 'private-last'::tier, NULL))::VARCHAR",
        "if(channel = 'web', 'web'::tier, '#0'::tier) IN ('private-last'::tier" + 6 * ", 'web'::tier" + ")",
        "CASE WHEN length(sku) = 0 THEN 'invalid'::tier ELSE 'private-last'::tier END",
    ],
)
def test_enum_literal_sends_only_its_label(client, find_sent_labels, expression):
    assert find_sent_labels(f"SELECT DISTINCT {expression} FROM orders") == {"private-last"}


@pytest.mark.parametrize(
    ("reader", "expression"),
    [
        ("CAST", "TRY_CAST(replace(channel, 'app', 'private-last') AS tier)"),
        ("CAST", "TRY_CAST([{'t': channel}] AS STRUCT(t tier)[])"),
        ("CAST", "TRY_CAST('[' || channel || ']' AS tier[])"),
        ("CAST", "list_transform([channel], c -> TRY_CAST(to_json(c) AS tier))"),
        ("enum_first", "enum_first(if(quantity = 1, 'web'::tier, NULL))"),
        ("enum_last", "enum_last(if(quantity = 1, 'web'::tier, NULL))"),
        ("enum_range", "enum_range(if(quantity = 1, 'web'::tier, NULL))"),
        ("enum_range_boundary", "enum_range_boundary(NULL, if(length(sku) > 0, 'web'::tier, NULL))"),
    ],
)
def test_computing_on_all_labels_is_explained_and_refused(client, proxy, find_sent_labels, reader, expression):
    sql = f"SELECT DISTINCT {expression} FROM orders"
    descriptions = {node["extra_info"].get("Labels Sent") for node in list_operators(client, sql)} - {None}
    assert descriptions == {f"all 7 labels of ENUM('private-first', ...) for {reader}"}
    with pytest.raises(duckdb.Error, match="UPLOAD_POLICY_VIOLATION"):
        client.execute(KEYS_ONLY).execute(sql)
    assert not decode_traffic(proxy).plans
    client.execute("RESET splitplan_upload_policy")
    assert find_sent_labels(sql) == ALL_LABELS


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT DISTINCT TRY_CAST(channel AS ENUM('web', 'app')) FROM orders",
        "SELECT DISTINCT enum_first(tier), channel FROM orders JOIN tiers USING (quantity)",
        "SELECT DISTINCT type_name, channel FROM orders, (SELECT typeof(NULL::tier) AS type_name)",
        "SELECT channel, typeof(tier) FROM orders JOIN tiers USING (quantity)",
        "SELECT channel, enum_range(NULL::tier) FROM orders",
    ],
)
def test_keys_only_allows_literal_and_locally_computed_labels(client, find_sent_labels, sql):
    client.execute(KEYS_ONLY)
    assert find_sent_labels(sql) == set()


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT channel || upper(typeof([NULL::tier])) FROM orders",
        "SELECT list_position(enum_range(NULL::tier), channel) FROM orders",
        "SELECT count(*) FROM orders WHERE channel = enum_last(NULL::tier)",
        "PIVOT orders ON channel IN tier USING count(*) GROUP BY quantity",
        "SET pivot_filter_threshold = 0; PIVOT orders ON channel IN tier USING count(*) GROUP BY quantity",
    ],
)
def test_keys_only_refuses_labels_in_folded_constants(client, proxy, find_sent_labels, sql):
    with pytest.raises(duckdb.Error, match="UPLOAD_POLICY_VIOLATION"):
        client.execute(KEYS_ONLY).execute(sql)
    assert not decode_traffic(proxy).plans


def test_prepared_statement_sends_the_labels_of_its_current_rows(find_sent_labels):
    sql = f"PREPARE statement AS SELECT DISTINCT [tier, NULL][length(channel) - 2] || channel FROM {TIER_ORDERS}"
    assert find_sent_labels(f"{sql}; EXECUTE statement") == UPLOADED_LABELS
    update = "UPDATE all_tiers SET tier = 'private-last' WHERE quantity = 1"
    assert find_sent_labels(f"{update}; EXECUTE statement") == UPLOADED_LABELS | {"private-last"}


@pytest.mark.parametrize(("key", "expected_labels"), [("order_id", set()), ("[order_id]", UPLOADED_LABELS)])
def test_categorical_column_sends_no_unused_category(client, plain_duckdb, find_sent_labels, key, expected_labels):
    categories = [f"private-unused-{index}" for index in range(70_000)] + sorted(UPLOADED_LABELS)
    frame = pd.DataFrame({"quantity": [1, 2], "tier": pd.Categorical(categories[-2:], categories)})
    for connection in (client, plain_duckdb):
        connection.register("frame", frame)
    sql = f"SELECT arg_max(tier, {key}) FROM orders JOIN frame USING (quantity)"
    assert find_sent_labels(sql) == expected_labels


def test_large_input_that_is_joined_locally_sends_no_label(client, find_sent_labels):
    client.execute("SET splitplan_large_upload_bytes = 1000")
    sql = """
        CREATE TABLE large AS
        SELECT quantity + 10 * range AS quantity, hash(range, quantity) AS amount, tier FROM tiers, range(20000);
        SELECT arg_max(tier, amount // length(channel)) FROM orders JOIN large USING (quantity)"""
    assert find_sent_labels(sql) == set()
    assert get_last_query(client)["upload_strategy"] == "local_join"
