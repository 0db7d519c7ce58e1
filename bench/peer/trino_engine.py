"""One Trino server on loopback, with the Hive connector on local copies of the cluster's Parquet segments."""

import json
import re
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib import request as http

from bench.freight.workload import Request
from bench.peer.engine import Engine, EngineSetup, Rows
from harness.bucket import Bucket
from harness.cluster import connect_plain_duckdb, quote_literal, wait_until

# Trino has no exact median.
MEDIAN_SQL = (
    r"transform(ARRAY[array_sort(array_agg(\1) FILTER (WHERE \1 IS NOT NULL))], "
    r"a -> (a[(cardinality(a) + 1) / 2] + a[cardinality(a) / 2 + 1]) / 2e0)[1]"
)


def translate_request(request: Request) -> str:
    sql = request.render_sql(use_tables=True).rstrip(";\n").replace("FILTER (", "FILTER (WHERE ")
    # Every query lists its group keys before a count.
    key_count = re.sub(r"\(.*?\)", "", sql.partition("count(")[0]).count(",")
    sql = sql.replace("BY ALL", "BY " + ", ".join(str(index + 1) for index in range(key_count)))
    sql = re.sub(r"(\w+) USING \((\w+)\)", r"\1 ON s.\2 = \1.\2", sql)
    sql = re.sub(r"([\w.]+)::DATE", r"CAST(\1 AS DATE)", sql)
    return re.sub(r"median\((.*?)\)", MEDIAN_SQL, sql)


def run_statement(url: str, sql: str) -> Rows:
    headers = {"X-Trino-User": "benchmark", "X-Trino-Catalog": "hive", "X-Trino-Schema": "wh"}
    opener = http.build_opener(http.ProxyHandler({}))
    request = http.Request(f"{url}/v1/statement", sql.encode(), headers)
    rows: Rows = []
    while True:
        with opener.open(request) as response:
            page = json.load(response)
        if "error" in page:
            raise RuntimeError(page["error"]["message"])
        rows += page.get("data", [])
        if "nextUri" not in page:
            return rows
        request = http.Request(page["nextUri"], headers=headers)


def is_server_ready(url: str) -> bool:
    with suppress(OSError, RuntimeError):
        return bool(run_statement(url, "SELECT 1 FROM system.runtime.nodes WHERE state = 'active'"))
    return False


@contextmanager
def run_server(environment: Path, directory: Path) -> Iterator[tuple[int, str]]:
    """Yields the server's pid and URL."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    url = f"http://127.0.0.1:{port}"
    (directory / "etc/catalog").mkdir(parents=True)
    (directory / "etc/config.properties").write_text(f"""
        node.environment=benchmark
        node.bind-ip=127.0.0.1
        node.internal-address=127.0.0.1
        http-server.http.port={port}
        http-server.log.enabled=false
        discovery.uri={url}
        plugin.dir={environment}/opt/trino-server/plugin""")
    (directory / "etc/catalog/hive.properties").write_text(f"""
        connector.name=hive
        hive.metastore=file
        hive.metastore.catalog.dir=file://{directory}/metastore""")
    command = [f"{environment}/bin/java", "-Xmx12G", "-XX:+UseParallelGC", "-XX:ReservedCodeCacheSize=512M"]
    command += ["-Djdk.attach.allowAttachSelf=true", "-Duser.timezone=UTC", "-Dconfig=etc/config.properties"]
    command += ["-cp", f"{environment}/opt/trino-server/lib/*", "io.trino.server.TrinoServer"]
    log_path = directory / "server.log"
    with log_path.open("w") as log, subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process:
        try:
            wait_until(lambda: process.poll() is not None or is_server_ready(url), timeout_seconds=600)
            if process.returncode is not None:
                raise RuntimeError(f"Trino exited during startup: {log_path.read_text()[-3000:]}")
            yield process.pid, url
        finally:
            process.kill()


def write_table_files(setup: EngineSetup, directory: Path) -> None:
    """Writes a subdirectory of Parquet files for each table and each plan."""
    bucket = Bucket(setup.cluster)
    for name in setup.dataset.generate_tables():
        (directory / name).mkdir(parents=True)
        for url in setup.list_segment_urls(name):
            (directory / name / Path(url).name).write_bytes(bucket.get_object(url.split("/", 3)[3]))
    for path, sort_column in zip(setup.plan_paths, ("route_id", "plan_date"), strict=True):
        (directory / path.stem).mkdir()
        connect_plain_duckdb().execute(f"""
            COPY (SELECT * REPLACE (route_id::INTEGER AS route_id) FROM {quote_literal(path)} ORDER BY {sort_column})
            TO {quote_literal(directory / path.stem / "plan.parquet")}""")


@contextmanager
def run_trino(setup: EngineSetup) -> Iterator[Engine]:
    with run_server(setup.package_directory / "trino", setup.data_directory) as (pid, url):
        write_table_files(setup, setup.data_directory / "tables")
        run_statement(url, "CREATE SCHEMA wh")
        for path in (setup.data_directory / "tables").iterdir():
            columns = connect_plain_duckdb().execute(f"DESCRIBE FROM {quote_literal(path / '*.parquet')}").fetchall()
            definition = ", ".join(f"{column[0]} {column[1]}" for column in columns)
            properties = f"format = 'PARQUET', external_location = '{path.as_uri()}'"
            run_statement(url, f"CREATE TABLE {path.name} ({definition}) WITH ({properties})")
            run_statement(url, f"ANALYZE {path.name}")
        yield Engine(pid, lambda request: run_statement(url, translate_request(request)))
