#!/usr/bin/env bash
# Measures scans that read pages from disk, on about 12 million rows laid out as they are at 60 TB: one day of the routes
# with the smallest ids, sorted by route and time. The first argument is a directory that keeps the generated data.
# Further arguments are passed to scan_benchmark; add --from-disk, or the columns are in memory.
set -euo pipefail
directory=$(realpath "${1:?usage: run_paged.sh DATA_DIRECTORY [OPTION...]}")
cd "$(dirname "$0")/../.."
mkdir -p "$directory"

[[ -e $directory/freight.duckdb ]] || "${SPLITPLAN_ENVIRONMENT:-build/env}/bin/duckdb" -bail "$directory/freight.duckdb" <<SQL
.read bench/freight/generate.sql
CREATE TEMPORARY TABLE route_slots AS
    SELECT route_id, row_number() OVER (ORDER BY route_id) - 1 AS slot
    FROM (SELECT rank_to_route_id(i) AS route_id, unnest(range((2.5e7 * ln((i + 101) / (i + 100)) / ln(10001))::BIGINT))
          FROM range(1000000) ranks(i) WHERE route_id <= 5000);
SET VARIABLE slot_count = (SELECT count(*) FROM route_slots);
CREATE TABLE shipments AS
    SELECT s.* REPLACE (r.route_id AS route_id, shipment_id * 200 + (hash(shipment_id) % 200)::BIGINT AS shipment_id,
                        TIMESTAMP '2026-12-28' + to_seconds(shipment_id * 864 // getvariable('slot_count')) AS shipped_at)
    FROM generate_shipments(0, 100 * getvariable('slot_count'), 100000000, 1) s
    JOIN route_slots r ON slot = floor(uniform(s.shipment_id, 60, 1) * getvariable('slot_count'))::BIGINT
    ORDER BY r.route_id, s.shipment_id;
CREATE TABLE customers AS FROM generate_customers(1);
CREATE TABLE route_plan AS FROM generate_route_plan(1, 1);
CREATE TABLE samples AS SELECT shipment_id, tracking_code FROM shipments ORDER BY tracking_code LIMIT 1000;
SQL

for path in bench/freight/queries/q0[1-467]*.sql bench/freight/queries/q10*.sql; do
    sed -E "s/wh\.//g; s/'(\w+)\.csv'/\1/; s/avg(\([^)]*\))/sum\1 \/ count\1/" "$path" >"$directory/${path##*/}"
done
for column in shipment_id tracking_code; do
    for key_count in 1 10 100 1000; do
        echo "SELECT charge_usd FROM shipments WHERE $column IN (SELECT $column FROM samples LIMIT $key_count)" \
            >"$directory/${column}_$key_count.sql"
    done
done
echo "SELECT sum(charge_usd) FROM shipments WHERE shipped_at >= TIMESTAMP '2026-12-28 23:00:00'" >"$directory/last_hour.sql"
build/bin/scan_benchmark "$directory/freight.duckdb" shipments "$directory"/*.sql --segment-rows 8388608 "${@:2}"
