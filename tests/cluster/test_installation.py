"""The packaged tree runs the main job after a move, without the build environment."""

import json
import subprocess
import sys

import psutil

from harness.cluster import REPOSITORY_ROOT

SYSTEM_DIRECTORIES = ("/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/")


def test_package_is_relocatable(tmp_path):
    subprocess.run([REPOSITORY_ROOT / "scripts" / "package.sh", tmp_path / "original"], check=True)
    prefix = (tmp_path / "original").rename(tmp_path / "moved")
    environment = {"HOME": str(tmp_path)}

    def run_command(*arguments):
        command = [prefix / "bin" / "splitplan", *arguments]
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    run_command("cluster", "up", "--data-dir", "cluster", "--workers", "1")
    try:
        record = json.loads((tmp_path / "cluster" / "cluster.json").read_text())
        environment |= {"SPLITPLAN_ENDPOINT": record["endpoint"], "SPLITPLAN_TOKEN": record["token"]}
        (tmp_path / "remote.csv").write_text("id,amount\n1,10\n2,20\n3,30\n")
        (tmp_path / "local.csv").write_text("id\n1\n3\n")
        run_command("load", "sales", "remote.csv", "--create")
        sql = "SELECT sum(amount) AS total FROM wh.sales JOIN 'local.csv' USING (id)"
        assert run_command("sql", "--format", "csv", "-c", sql).split() == ["total", "40"]

        processes = [psutil.Process(process["pid"]) for process in record["processes"]]
        libraries = {region.path for process in processes for region in process.memory_maps() if ".so" in region.path}
        assert {path for path in libraries if not path.startswith((str(prefix), *SYSTEM_DIRECTORIES))} == set()
    finally:
        run_command("cluster", "down", "--data-dir", "cluster")


def test_wheel_runs_the_example(cluster, tmp_path):
    def run_program(*command):
        environment = {**cluster.get_environment(), "PYTHONPATH": str(tmp_path / "site")}
        return subprocess.check_output(command, cwd=tmp_path, env=environment, text=True)

    run_program(REPOSITORY_ROOT / "scripts" / "package.sh", "package")
    run_program(REPOSITORY_ROOT / "scripts" / "package_wheel.sh", "package", ".")
    (wheel_path,) = tmp_path.glob("*.whl")
    run_program(sys.executable, "-m", "pip", "install", "--no-index", "--no-deps", "--target", "site", wheel_path)
    for _ in range(2):
        run_program(sys.executable, REPOSITORY_ROOT / "examples" / "revenue_by_region.py")
    assert (tmp_path / "revenue_by_region.png").read_bytes().startswith(b"\x89PNG")
    sql = "SELECT count(*) AS row_count FROM wh.example_shipments"
    assert run_program("site/bin/splitplan", "sql", "--format", "csv", "-c", sql).split() == ["row_count", "1000000"]
