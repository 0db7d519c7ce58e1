"""Work stealing, which is off by default."""

import json

from harness.cluster import get_last_query, run_cluster, wait_until

ROW_COUNT = 40_000


def test_idle_worker_takes_the_tasks_behind_a_slow_one(tmp_path, monkeypatch):
    def count_stolen_tasks():
        sql = "SELECT count(*), sum(id) FROM wh.events WHERE md5(repeat(id::VARCHAR, if(id < 1000, 20000, 1))) <> ''"
        assert client.execute(sql).fetchall() == [(ROW_COUNT, sum(range(ROW_COUNT)))]
        return get_last_query(client)["retry_count"]

    monkeypatch.setenv("SPLITPLAN_WORK_STEALING", "1")
    (tmp_path / "settings.json").write_text(json.dumps({"coordinator": {"row_cost_factor": 100_000}}))
    with run_cluster(tmp_path / "cluster", "--worker-threads", 1, "--settings", tmp_path / "settings.json") as cluster:
        cluster.load_query("events", f"FROM range({ROW_COUNT}) source(id)", "--create", "--partition-by", "id // 1000")
        with cluster.connect_client() as client:
            wait_until(lambda: count_stolen_tasks() >= 3)
