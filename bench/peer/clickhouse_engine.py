"""ClickHouse, embedded through chDB, on MergeTree tables in the cluster's order."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench.freight.workload import Request
from bench.peer.engine import Engine, EngineSetup, run_sql_process
from harness.cluster import quote_literal

SETTINGS = {
    "schema_inference_make_columns_nullable": 0,
    "input_format_null_as_default": 0,
    "output_format_json_quote_decimals": 1,
    "use_query_condition_cache": 0,
    "join_use_nulls": 1,
    "session_timezone": "'UTC'",
}
TABLE_DEFINITIONS = {
    "shipments": """(shipment_id Int64, route_id Int32, customer_id Int32, carrier_id Int16, shipped_at DateTime64(6),
        transit_hours Nullable(Int32), status LowCardinality(String), service_level LowCardinality(String),
        weight_kg Decimal(9, 2), volume_m3 Float64, charge_usd Decimal(12, 2), tracking_code String)
        ENGINE MergeTree PARTITION BY toYYYYMM(shipped_at) ORDER BY route_id""",
    "claims": """(claim_id Int64, shipment_id Int64, reason LowCardinality(String), amount_usd Decimal(12, 2))
        ENGINE MergeTree ORDER BY claim_id""",
    "customers": """(customer_id Int32, name String, industry LowCardinality(String))
        ENGINE MergeTree ORDER BY customer_id""",
}
PLAN_DEFINITIONS = (
    """(route_id Int32, region LowCardinality(String), sla_hours Int32, rate_per_kg Float64)
        ENGINE MergeTree ORDER BY route_id""",
    """(route_id Int32, plan_date Date, region LowCardinality(String), planned_kg Int32)
        ENGINE MergeTree ORDER BY plan_date""",
)
SQL_REPLACEMENTS = {
    "count(*) FILTER (": "countIf(",
    "median(": "quantileExactInclusive(0.5)(",
    "NOT EXISTS (SELECT 1 FROM wh.shipments s WHERE s.route_id = p.route_id AND": (
        "p.route_id NOT IN (SELECT route_id FROM wh.shipments s WHERE"
    ),
    "USING (customer_id)": "ON s.customer_id = c.customer_id",
    "USING (shipment_id)": "ON s.shipment_id = c.shipment_id",
    "USING (route_id)": "ON s.route_id = p.route_id",
}


def translate_request(request: Request) -> str:
    sql = request.render_sql(use_tables=True)
    for text, replacement in SQL_REPLACEMENTS.items():
        sql = sql.replace(text, replacement)
    return sql


@contextmanager
def run_clickhouse(setup: EngineSetup) -> Iterator[Engine]:
    tables = {
        f"wh.{name}": (definition, setup.dataset.generate_tables()[name], "Parquet")
        for name, definition in TABLE_DEFINITIONS.items()
    }
    for path, definition in zip(setup.plan_paths, PLAN_DEFINITIONS, strict=True):
        tables[path.stem] = definition, [path], "CSVWithNames"
    script_path = Path(__file__).with_name("clickhouse_process.mjs")
    with run_sql_process("node", script_path, setup.package_directory, setup.data_directory) as (pid, run_sql):
        for name, value in (SETTINGS | {"max_threads": setup.thread_count}).items():
            run_sql(f"SET {name} = {value}")
        run_sql("CREATE DATABASE wh")
        for name, (definition, paths, file_format) in tables.items():
            run_sql(f"CREATE TABLE {name} {definition} SETTINGS old_parts_lifetime = 0")
            for path in paths:
                run_sql(f"INSERT INTO {name} SELECT * FROM file({quote_literal(path)}, {file_format})")
            run_sql(f"OPTIMIZE TABLE {name} FINAL")
        yield Engine(pid, lambda request: run_sql(translate_request(request)))
