"""The packaged tree runs the main job after a move, without the build environment."""

import json
import subprocess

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
