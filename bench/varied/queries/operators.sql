-- o01_group_by_strings: long
SELECT title_code, country_code, app_version, count(*) AS playback_count FROM wh.playbacks
GROUP BY ALL ORDER BY playback_count DESC, 1, 2, 3 LIMIT 20;

-- o02_group_by_unique_strings: long
SELECT payment_reference, count(*) AS payment_count FROM wh.payments GROUP BY ALL ORDER BY payment_count DESC, 1 LIMIT 20;

-- o03_millions_of_keys: long
SELECT count(*), max(seconds) FROM (SELECT account_id, device_id, sum(watch_seconds) AS seconds FROM wh.playbacks GROUP BY ALL);

-- o04_unique_keys: long
SELECT playback_id, sum(watch_seconds) AS seconds FROM wh.playbacks GROUP BY ALL HAVING count(*) > 1 ORDER BY ALL;

-- o05_rollup: long
SELECT country_code, title_code, sum(watch_seconds) AS seconds FROM wh.playbacks
GROUP BY ROLLUP (country_code, title_code) ORDER BY seconds DESC, 1, 2 LIMIT 20;

-- o06_grouped_quantiles: long
SELECT country_code, quantile_cont(startup_ms, [0.5, 0.9, 0.99]) FROM wh.playbacks GROUP BY ALL ORDER BY ALL;

-- o07_ungrouped_quantile: long
SELECT quantile_disc(watch_seconds, 0.95), quantile_cont(bitrate_mbps, 0.25) FROM wh.playbacks;

-- o08_top_n_per_group: long
SELECT country_code, playback_id FROM wh.playbacks
QUALIFY row_number() OVER (PARTITION BY country_code ORDER BY watch_seconds DESC, playback_id) <= 3 ORDER BY ALL;

-- o09_latest_row_per_key: long
SELECT device_id, count(*) AS account_count FROM (
    FROM wh.playbacks QUALIFY row_number() OVER (PARTITION BY account_id ORDER BY started_at DESC, playback_id) = 1)
GROUP BY ALL ORDER BY account_count DESC, device_id LIMIT 20;

-- o10_rank_per_group: long
SELECT title_code, count(*) AS playback_count FROM (
    FROM wh.playbacks QUALIFY rank() OVER (PARTITION BY title_code ORDER BY startup_ms DESC) <= 5)
GROUP BY ALL ORDER BY playback_count DESC, title_code LIMIT 20;

-- o11_join_of_facts: long
SELECT m.method, count(*), sum(p.watch_seconds) FROM wh.playbacks p JOIN wh.payments m
ON m.account_id = p.account_id AND m.paid_at::DATE = p.started_at::DATE GROUP BY ALL ORDER BY ALL;

-- o12_interval_join_of_facts: long
SELECT m.method, count(*) FROM wh.playbacks p JOIN wh.payments m
ON m.account_id = p.account_id AND p.started_at BETWEEN m.paid_at AND m.paid_at + INTERVAL 1 DAY GROUP BY ALL ORDER BY ALL;

-- o13_asof_lookup: long
SELECT m.currency, sum(m.amount * r.usd_per_unit) FROM wh.payments m
ASOF JOIN 'exchange_rates.csv' r ON m.currency = r.currency AND m.paid_at >= r.rate_date GROUP BY ALL ORDER BY ALL;

-- o14_interval_lookup: long
SELECT i.severity, count(*) FROM wh.playbacks p LEFT JOIN 'incidents.csv' i
ON p.country_code = i.country_code AND p.started_at BETWEEN i.begin_time AND i.end_time GROUP BY ALL ORDER BY ALL;

-- o15_global_rank: long
SELECT tile, max(watch_seconds) FROM (SELECT watch_seconds, ntile(10) OVER (ORDER BY watch_seconds, playback_id) AS tile FROM wh.playbacks)
GROUP BY ALL ORDER BY ALL;

-- o16_global_gaps: long
SELECT max(gap) FROM (SELECT started_at - lag(started_at) OVER (ORDER BY started_at, playback_id) AS gap FROM wh.playbacks);

-- o17_distinct_strings: long
SELECT count(DISTINCT payment_reference), count(DISTINCT account_id) FROM wh.payments;
