"""A volatile operand of `nullif` or `CASE x WHEN` must not be evaluated on a row that a guard excludes."""

import pytest

pytestmark = pytest.mark.shares_cluster


READINGS_SQL = "SELECT i AS id, CASE WHEN i % 10 = 0 THEN 'n/a' ELSE i::VARCHAR END AS weight FROM range(300) t(i)"


@pytest.fixture(scope="module")
def connections(small_cluster):
    small_cluster.create_table("readings", READINGS_SQL)
    connections = small_cluster.connect(), small_cluster.connect_oracle()
    for connection in connections:
        connection.create_function("parse_weight", lambda text: int(text), ["VARCHAR"], "BIGINT", side_effects=True)
    return connections


def check_query(connections, query):
    connection, oracle = connections
    expected = oracle.execute(query).fetchall()
    assert connection.execute(query).fetchall() == expected


def test_cast_guarded_by_disjunction(connections):
    check_query(
        connections, "SELECT count(*) FROM wh.readings WHERE weight = 'n/a' OR nullif(weight::INT + random(), 0) > 0"
    )


def test_deterministic_operand_control(connections):
    check_query(connections, "SELECT count(*) FROM wh.readings WHERE weight = 'n/a' OR nullif(weight::INT + id, 0) > 0")


@pytest.mark.parametrize(
    "branch", ["nullif(parse_weight(weight), 1)", "CASE parse_weight(weight) WHEN 1 THEN 10 WHEN 2 THEN 20 END"]
)
def test_udf_guarded_by_case(connections, branch):
    check_query(connections, f"SELECT sum(CASE WHEN weight <> 'n/a' THEN {branch} END) FROM wh.readings")


def test_udf_without_nullif_control(connections):
    check_query(connections, "SELECT sum(CASE WHEN weight <> 'n/a' THEN parse_weight(weight) END) FROM wh.readings")


def test_udf_is_not_called_on_excluded_rows(small_cluster, connections):
    """The function does not fail, so its side effects on the excluded rows are silent."""
    called_ids = set()

    def record_id(row_id):
        called_ids.add(row_id)
        return row_id

    connection = small_cluster.connect()
    connection.create_function("record_id", record_id, ["BIGINT"], "BIGINT", side_effects=True)
    connection.execute("SELECT CASE WHEN id < 3 THEN nullif(record_id(id), 0) END FROM wh.readings").fetchall()
    assert len(called_ids) == 3
