import pytest

from harness.mirror import open_mirror

ITEMS = """SELECT range AS id, (range % 7)::INTEGER AS category,
    CASE WHEN range % 11 > 0 THEN 'item ' || range END AS label,
    DATE '2025-01-01' + (range % 3)::INTEGER AS day, (range / 4)::DECIMAL(9, 2) AS price FROM range(100)"""


@pytest.fixture
def mirror(small_cluster):
    """Has the table wh.items. The module's cluster loses all its tables afterwards."""
    with open_mirror(small_cluster) as mirror:
        mirror.run_statements(f"CREATE TABLE wh.items AS {ITEMS}")
        yield mirror
    with small_cluster.connect_client() as client:
        names = client.execute("SELECT table_name FROM duckdb_tables() WHERE database_name = 'wh'").fetchall()
        client.execute("BEGIN;" + "".join(f'DROP TABLE wh."{name}";' for (name,) in names) + "COMMIT")


@pytest.fixture
def other_client(small_cluster):
    with small_cluster.connect_client(threads=1) as client:
        yield client
