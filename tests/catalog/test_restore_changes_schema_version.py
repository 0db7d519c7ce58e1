"""A session that stays attached during `backup restore` reads the columns that it names."""

import shutil

import duckdb

from harness.configuration import ONE_WORKER_OPTIONS, get_config_path


def load_csv(cluster, table_name, text, *options):
    path = cluster.directory / "input.csv"
    path.write_text(text)
    cluster.run_command("load", table_name, path, *options)


def run_backup(cluster, action):
    cluster.run_command(
        "backup", action, "--directory", cluster.directory / "backups", "--config", get_config_path(cluster)
    )


def replace_disks_and_restore(cluster):
    """The endpoint and the root token stay the same, as in a deployment."""
    endpoint = cluster.state["endpoint"]
    cluster.stop_processes()
    for pattern in ("catalog-?", "object-store-?", "coordinator-?", "worker-?"):
        for directory in cluster.data_directory.glob(pattern):
            shutil.rmtree(directory)
    cluster.start_processes()
    assert cluster.state["endpoint"] == endpoint
    run_backup(cluster, "restore")


def fetch_with_retry(connection, sql):
    try:
        return connection.execute(sql).fetchall()
    except duckdb.Error as error:
        assert "(retryable)" in str(error)  # noqa: PT017 (success is correct too)
        return connection.execute(sql).fetchall()


def check_added_columns(start_cluster, uses_new_session):
    cluster = start_cluster(*ONE_WORKER_OPTIONS)
    load_csv(cluster, "shipments", "id\n1\n", "--create")
    run_backup(cluster, "create")
    for name in ("insured_usd", "discount_usd"):
        cluster.run_command("table", "add-column", "shipments", name, "BIGINT")
    batch = "id,insured_usd,discount_usd\n2,5000,7\n"
    load_csv(cluster, "shipments", batch)
    connection = cluster.connect()
    sql = "SELECT sum(insured_usd), sum(discount_usd) FROM wh.shipments"
    assert connection.execute(sql).fetchall() == [(5000, 7)]

    replace_disks_and_restore(cluster)
    for name in ("discount_usd", "insured_usd"):  # The operator repeats the lost changes in another order.
        cluster.run_command("table", "add-column", "shipments", name, "BIGINT")
    load_csv(cluster, "shipments", batch)
    assert fetch_with_retry(cluster.connect() if uses_new_session else connection, sql) == [(5000, 7)]


def test_attached_session_reads_named_columns(start_cluster):
    check_added_columns(start_cluster, uses_new_session=False)


def test_new_session_reads_named_columns_control(start_cluster):
    check_added_columns(start_cluster, uses_new_session=True)
