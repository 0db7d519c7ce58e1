"""One statement must read one snapshot of a cluster, also if the cluster is attached under two names."""

import concurrent.futures

LOAD_COUNT = 40


def attach_again(cluster):
    return cluster.connect().execute(f"ATTACH 'splitplan:{cluster.state['endpoint']}' AS other")


def list_mixed_results(cluster, table_name, second_name):
    path = cluster.create_table(table_name, "SELECT i AS id FROM range(10) source(i)")
    connection = attach_again(cluster)
    sql = f"SELECT (SELECT sum(id) FROM wh.{table_name}), (SELECT sum(id) FROM {second_name}.{table_name})"
    results = []
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        loads = executor.submit(lambda: [cluster.run_command("load", table_name, path) for _ in range(LOAD_COUNT)])
        while not loads.done():
            results.append(connection.execute(sql).fetchone())
        loads.result()
    assert len(set(results)) > 5
    print(f"result_count={len(results)}")
    return [result for result in results if result[0] != result[1]]


def test_statement_reads_one_snapshot(three_worker_cluster):
    assert list_mixed_results(three_worker_cluster, "two_names", "other") == []


def test_one_name_control(three_worker_cluster):
    assert list_mixed_results(three_worker_cluster, "one_name", "wh") == []


def count_rows_around_commit(cluster, table_name, second_name):
    path = cluster.create_table(table_name, "SELECT i AS id FROM range(10) source(i)")
    connection = attach_again(cluster).execute("BEGIN")
    connection.execute(f"SELECT count(*) FROM wh.{table_name}").fetchall()
    cluster.run_command("load", table_name, path)
    sql = f"SELECT (SELECT count(*) FROM wh.{table_name}), (SELECT count(*) FROM {second_name}.{table_name})"
    return connection.execute(sql).fetchone()


def test_transaction_reads_one_snapshot(three_worker_cluster):
    assert count_rows_around_commit(three_worker_cluster, "block_two_names", "other") == (10, 10)


def test_transaction_with_one_name_control(three_worker_cluster):
    assert count_rows_around_commit(three_worker_cluster, "block_one_name", "wh") == (10, 10)
