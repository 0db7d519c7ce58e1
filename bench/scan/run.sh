#!/usr/bin/env bash
# Measures the scan on the last three months of a freight table of 72 million rows, sorted by the column in the first
# argument: route_id (clustered) or shipment_id (unclustered). Further arguments are passed to scan_benchmark.
set -euo pipefail
cd "$(dirname "$0")/../.."
sort_column=${1:?usage: run.sh route_id|shipment_id [OPTION...]}
make build TARGETS=scan_benchmark >&2
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

"${SPLITPLAN_ENVIRONMENT:-build/env}/bin/duckdb" -bail "$directory/freight.duckdb" <<SQL
.read bench/freight/generate.sql
CREATE TABLE shipments AS SELECT *, 'ROUTE-' || route_id AS route_code, (hash(route_id) >> 1)::BIGINT AS route_hash
    FROM generate_shipments(63000000, 72000000, 72000000, 1) ORDER BY shipment_id // 3000000, $sort_column, shipment_id;
CREATE TABLE claims AS FROM generate_claims(0, 1440000, 72000000, 1) WHERE shipment_id >= 63000000;
CREATE TABLE customers AS FROM generate_customers(1);
COPY (FROM generate_route_plan(1, 1)) TO '$directory/route_plan.csv';
COPY (SELECT * EXCLUDE (vehicle, note) FROM generate_daily_plan(1, 92, 1)) TO '$directory/daily_plan.csv';
CREATE TABLE route_plan AS
    SELECT *, 'ROUTE-' || route_id AS route_code, (hash(route_id::INTEGER) >> 1)::BIGINT AS route_hash
    FROM '$directory/route_plan.csv';
CREATE TABLE daily_plan AS FROM '$directory/daily_plan.csv';
SQL

# Files become tables, and avg is decomposed as the stage planner does it.
for path in bench/freight/queries/*.sql; do
    sed -E "s/wh\.//g; s/'(\w+)\.csv'/\1/; s/avg(\([^)]*\))/sum\1 \/ count\1/" "$path" >"$directory/${path##*/}"
done
build/bin/scan_benchmark "$directory/freight.duckdb" shipments "$directory"/*.sql bench/scan/queries/*.sql \
    --segment-rows 3000000 "${@:2}"
