"""The load generator of fault.peak, which relies on its exit status."""

import os
import subprocess
import sys

from bench.freight.dataset import FULL_DAY_COUNT, FreightDataset
from bench.freight.workload import list_queries


def test_client_fails_if_a_request_has_no_record(cluster, tmp_path):
    dataset = FreightDataset(tmp_path / "scale", row_count=1000, seed=1)
    # Prevents the generation of the 2 GB file.
    dataset.generate_daily_plan(day_count=1).rename(dataset.directory / f"daily_plan_{FULL_DAY_COUNT}.csv")
    (tmp_path / "0.requests.jsonl").mkdir()  # Makes every write of a record fail.
    command = [sys.executable, "-m", "bench.scale.client", tmp_path, "0", "--data-directory", tmp_path]
    command += ["--row-count=1000", "--seed=1", "--mode=each-query", "--session-count=1", "--concurrency=1"]
    environment = {**cluster.get_environment(), "PYTHONPATH": os.pathsep.join(sys.path)}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False, timeout=600)
    assert result.returncode == 1
    assert f"{len(list_queries())} requests have no record" in result.stderr
