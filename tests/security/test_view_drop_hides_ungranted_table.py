"""PA9, V4: a table without a grant is invisible, also in the error of `materialized-view drop`."""

import pytest

from harness.cluster import manage_clusters
from harness.commands import bind_token, create_token

HIDDEN_TABLE = "planned_layoffs"


@pytest.fixture(scope="module")
def writer(tmp_path_factory):
    with manage_clusters(tmp_path_factory) as start_cluster:
        cluster = start_cluster("--workers", 1, "--worker-threads", 1, "--worker-memory", "512MiB")
        for name in ("shipments", HIDDEN_TABLE):
            cluster.create_table(name, "SELECT i AS id, i % 10 AS day FROM range(100) t(i)")
        query = f"SELECT day, count(*) FROM {HIDDEN_TABLE} GROUP BY day"
        cluster.run_command("materialized-view", "create", "daily", "--query", query)
        yield bind_token(cluster, create_token(cluster, "writer", "writer", "shipments"))


def test_drop_does_not_name_ungranted_table(writer):
    result = writer.run_command("materialized-view", "drop", "daily", check=False)
    assert result.returncode == 1
    assert HIDDEN_TABLE not in result.stderr


def test_list_does_not_name_ungranted_table_control(writer):
    assert HIDDEN_TABLE not in writer.run_command("materialized-view", "list").stdout
