"""Plain DuckDB as a client that reads the cluster's Parquet segments from its object store."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.peer.engine import Engine, EngineSetup, run_sql_process
from harness.bucket import Bucket
from harness.cluster import quote_literal
from harness.proxy import CountingProxy


@contextmanager
def run_s3_client(setup: EngineSetup) -> Iterator[Engine]:
    config = Bucket(setup.cluster).config
    command = setup.package_directory / "httpfs/bin/python", "-I", Path(__file__).with_name("s3_client_process.py")
    with (
        CountingProxy(config["endpoints"][0].removeprefix("http://")) as proxy,
        run_sql_process(*command) as (pid, run_sql),
    ):
        # The client keeps footers but no data, as it must when the table is much larger than its memory.
        run_sql(f"""
            SET threads = {setup.thread_count};
            SET enable_external_file_cache = false;
            SET parquet_metadata_cache = true;
            CREATE SCHEMA wh;
            CREATE SECRET (TYPE s3, KEY_ID '{config["access_key_id"]}', SECRET '{config["secret_access_key"]}',
                REGION '{config["region"]}', ENDPOINT '{proxy.endpoint}', URL_STYLE 'path', USE_SSL false)""")
        for name in setup.dataset.generate_tables():
            run_sql(f"CREATE VIEW wh.{name} AS FROM read_parquet({setup.list_segment_urls(name)})")
        for path in setup.plan_paths:
            run_sql(f"CREATE TABLE {path.stem} AS FROM {quote_literal(path)}")
        yield Engine(pid, lambda request: run_sql(request.render_sql(use_tables=True)), lambda: proxy.bytes_downloaded)
