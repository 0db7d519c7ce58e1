"""splitplan.connect with data frames, SQLAlchemy and saved credentials."""

from pathlib import Path

import duckdb
import pandas as pd
import polars as pl
import pytest
import sqlalchemy
from duckdb_engine import ConnectionWrapper

import splitplan
from harness.cluster import EXTENSION_PATH, get_last_query

ROUTES = {"id": [1, 2, 2, None], "region": ["north", "south", None, "west"]}
SQL = "SELECT region, count(*) FROM wh.sales JOIN routes USING (id) GROUP BY ALL ORDER BY ALL"
EXPECTED = [("north", 10_000), ("south", 10_000), (None, 10_000)]


def connect(*arguments, **options):
    return splitplan.connect(*arguments, extension_path=EXTENSION_PATH, **options)


def count_sales(**options):
    with connect(**options) as connection:
        return connection.execute("SELECT count(*) FROM wh.sales").fetchone()[0]


@pytest.fixture(scope="module", autouse=True)
def load_sales(cluster):
    cluster.load_query("sales", "SELECT range % 10 AS id, range AS amount FROM range(100000)", "--create")


def test_pandas_frame_is_joined_remotely_and_read_again_after_an_edit(client):
    routes = pd.DataFrame(ROUTES).convert_dtypes()
    assert client.execute(SQL).fetchall() == EXPECTED
    assert get_last_query(client)["rows_downloaded"] == 3
    routes.loc[0, "id"] = 99
    assert client.sql(SQL).fetchall() == EXPECTED[1:]


def test_sqlalchemy_joins_a_file(cluster, tmp_path):
    pl.DataFrame(ROUTES).write_csv(tmp_path / "routes.csv")
    engine = sqlalchemy.create_engine("duckdb://", creator=lambda: ConnectionWrapper(cluster.connect_client()))
    sales = sqlalchemy.table("sales", sqlalchemy.column("id"), sqlalchemy.column("amount"), schema="wh")
    routes = sqlalchemy.func.read_csv(str(tmp_path / "routes.csv")).table_valued("id", "region")
    query = sqlalchemy.select(sqlalchemy.func.sum(sales.c.amount)).join_from(sales, routes, sales.c.id == routes.c.id)
    with engine.connect() as connection:
        assert connection.scalar(query.where(routes.c.region == "north", sales.c.amount < 20)) == 12
    engine.dispose()


def test_profile_supplies_credentials_only_for_its_endpoint(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    with pytest.raises(duckdb.Error, match="profile save staging"):
        connect(profile="staging")
    path = Path(cluster.run_command("profile", "save", "staging").stdout.strip())
    assert path.stat().st_mode & 0o777 == 0o600
    invalid_environment = {**cluster.get_environment(), "SPLITPLAN_TOKEN": "invalid"}
    assert cluster.run_command("profile", "save", "staging", env=invalid_environment, check=False).returncode == 1
    assert (
        "sales"
        in cluster.run_command("sql", "--profile", "staging", "-c", "SHOW TABLES", env=invalid_environment).stdout
    )
    assert count_sales(profile="staging") == 100_000

    cluster.run_command("profile", "save")
    assert count_sales() == 100_000
    with pytest.raises(duckdb.Error, match="UNAUTHENTICATED"):
        connect(cluster.endpoint.replace("127.0.0.1", "localhost"))


def test_persistent_secret_supplies_credentials(cluster, tmp_path, monkeypatch):
    # DuckDB 1.4.3 ignores secret_directory in the config of duckdb.connect.
    monkeypatch.setenv("HOME", str(tmp_path))
    with cluster.connect_client() as connection:
        options = f"TYPE splitplan, ENDPOINT '{cluster.endpoint}', TOKEN '{cluster.token}'"
        connection.execute(f"CREATE PERSISTENT SECRET staging ({options})")
        assert cluster.token not in str(connection.execute("FROM duckdb_secrets()").fetchall())
    assert count_sales(secret="staging") == 100_000
    with pytest.raises(duckdb.Error, match=r"INVALID_ARGUMENT.*it's"):
        connect(secret="it's")
