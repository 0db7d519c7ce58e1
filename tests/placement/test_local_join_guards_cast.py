"""A cast must not fail on a local row that a join with another local table excludes (A9, A1)."""

import pytest

CONFIG = {"threads": 1, "memory_limit": "1GB", "max_temp_directory_size": "1GB"}
LOCAL_TABLES_SQL = """
    CREATE TABLE days AS SELECT 5::BIGINT AS day;
    CREATE TABLE plan AS SELECT range // 1000 AS day, if(range < 1000, '{first_day_text}', range::VARCHAR) AS code
                         FROM range(10000)"""
STATEMENTS = {
    "remote_key": """SELECT count(*) FROM (SELECT day, code::INTEGER AS id FROM plan) JOIN days USING (day)
                     JOIN wh.shipments USING (id)""",
    "latest_day": """SELECT count(*), (SELECT count(*) FROM wh.shipments) FROM plan
                     WHERE day = (SELECT max(day) FROM days) AND code::INTEGER > 5""",
    "in_subquery": """SELECT count(*), (SELECT count(*) FROM wh.shipments) FROM plan
                      WHERE day IN (FROM days) AND code::INTEGER > 5""",
}


@pytest.fixture(scope="module", autouse=True)
def create_shipments(small_cluster):
    small_cluster.create_table("shipments", "SELECT range AS id FROM range(30000)")


@pytest.mark.parametrize("first_day_text", [pytest.param("n/a", id="invalid"), pytest.param("0", id="control")])
@pytest.mark.parametrize("name", STATEMENTS)
def test_cast_skips_excluded_rows(small_cluster, name, first_day_text):
    with small_cluster.connect_client(**CONFIG) as connection, small_cluster.connect_oracle() as oracle:
        for session in (connection, oracle):
            session.execute(LOCAL_TABLES_SQL.format(first_day_text=first_day_text))
        expected_rows = oracle.execute(STATEMENTS[name]).fetchall()
        assert connection.execute(STATEMENTS[name]).fetchall() == expected_rows
