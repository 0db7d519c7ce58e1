-- The validation half: run it only for reported figures, and do not read it while tuning. After a change that one of
-- these templates prompted, move the template to the tuning half and write a new one.

-- v01_playback_lookup: short
SELECT p.*, d.maker FROM wh.playbacks p LEFT JOIN wh.devices d USING (device_id) WHERE p.playback_id = {playback};

-- v02_account_summary: short
SELECT a.email, a.plan,
       (SELECT count(*) FROM wh.playbacks p WHERE p.account_id = a.account_id) AS playback_count,
       (SELECT max(paid_at) FROM wh.payments m WHERE m.account_id = a.account_id AND m.status = 'settled') AS last_payment
FROM wh.accounts a WHERE a.account_id IN ({account}, {account2}, {account3}) ORDER BY a.email;

-- v03_week_over_week: short
SELECT country_code, count(*) FILTER (started_at >= {day} - 7) AS this_week, count(*) FILTER (started_at < {day} - 7) AS last_week,
       this_week / nullif(last_week, 0) - 1 AS growth
FROM wh.playbacks WHERE started_at >= {day} - 14 AND started_at < {day} GROUP BY country_code ORDER BY country_code;

-- v04_newest_rows: short
SELECT playback_id, started_at, title_code, country_code FROM wh.playbacks ORDER BY started_at DESC, playback_id DESC LIMIT {number}0;

-- v05_rating_histogram: short
SELECT rating, count(*) AS playback_count FROM wh.playbacks WHERE country_code = '{country}' GROUP BY rating ORDER BY rating NULLS FIRST;

-- v06_title_trend: short
SELECT time_bucket(INTERVAL 1 WEEK, p.started_at) AS week, count(*) AS playback_count, count(DISTINCT p.account_id) AS viewer_count
FROM wh.playbacks p
WHERE p.title_code IN (SELECT title_code FROM wh.titles WHERE name = '{word} {word2} {word3}') AND p.started_at >= {day} - 120
GROUP BY 1 ORDER BY 1;

-- v07_cohort_payments: short
SELECT c.arm, m.kind, count(*) AS payment_count, count(*) FILTER (m.status <> 'settled') AS failure_count
FROM wh.payments m JOIN 'cohort.csv' c ON c.account_id = m.account_id
WHERE m.paid_at >= c.enrolled_on AND m.paid_at < c.enrolled_on + {number} * 7 GROUP BY ALL ORDER BY ALL;

-- v08_slate_launch_week: short
SELECT s.campaign, count(*) AS playback_count, sum(p.watch_seconds) // 3600 AS hours
FROM 'slate.csv' s, wh.playbacks p
WHERE p.title_code = s.title_code AND p.started_at::DATE - s.launch_date BETWEEN 0 AND 6
  AND p.started_at >= {day} - 60 AND p.started_at < {day}
GROUP BY s.campaign ORDER BY s.campaign;

-- v09_version_pivot: short
PIVOT (SELECT split_part(app_version, '.', 2) AS minor_version, entry_point, stall_count FROM wh.playbacks
       WHERE started_at >= {day} - 3 AND started_at < {day})
ON entry_point IN ('home', 'search', 'autoplay') USING avg(stall_count) GROUP BY minor_version ORDER BY minor_version;

-- v10_refunds_in_usd: short
SELECT m.payment_reference, m.paid_at, m.amount * r.usd_per_unit AS amount_usd
FROM wh.payments m ASOF JOIN 'exchange_rates.csv' r ON r.currency = m.currency AND r.rate_date <= m.paid_at
WHERE m.kind = 'refund' AND m.paid_at >= {day} - 10 AND m.paid_at < {day} ORDER BY amount_usd, m.payment_reference LIMIT 40;

-- v11_email_search: short
SELECT account_id, email, coalesce(cancel_date::VARCHAR, 'active') AS state FROM wh.accounts
WHERE email LIKE '{word}.{number}{number2}%' ORDER BY email LIMIT 30 OFFSET 10;

-- v12_duration_buckets: short
SELECT CASE WHEN watch_seconds IS NULL THEN 'unknown' WHEN watch_seconds < 120 THEN 'bounce' WHEN watch_seconds < 1800 THEN 'partial'
            ELSE 'full' END AS bucket, dayname(started_at) AS weekday, count(*) AS playback_count, avg(bitrate_mbps) AS mean_mbps
FROM wh.playbacks WHERE strftime(started_at, '%Y-%m') = strftime({month}, '%Y-%m') GROUP BY ALL ORDER BY 1, 2;

-- v13_unwatched_slate: short
SELECT title_code FROM 'slate.csv'
EXCEPT SELECT title_code FROM wh.playbacks WHERE country_code = '{country}' AND started_at >= {day} - 14 AND started_at < {day}
ORDER BY 1;

-- v14_unlicensed_playbacks: short
SELECT p.country_code, count(*) AS playback_count, count(DISTINCT p.title_code) AS title_count
FROM wh.playbacks p ANTI JOIN 'licenses.parquet' l ON l.title_code = p.title_code AND l.country_code = p.country_code
WHERE p.started_at >= {day} AND p.started_at < {day} + 1 AND p.country_code IN ('{country}', '{country2}') GROUP BY ALL ORDER BY ALL;

-- v15_null_counts: short
SELECT count(*) AS row_count, count(*) - count(account_id) AS anonymous_count, count(*) - count(watch_seconds) AS unfinished_count,
       count(rating) AS rated_count
FROM wh.playbacks WHERE year(started_at) = year({day}) AND quarter(started_at) = quarter({day});

-- v16_referrers: short
SELECT r.account_id, r.email, count(*) AS referral_count, min(a.signup_date) AS first_referral
FROM wh.accounts a JOIN wh.accounts r ON r.account_id = a.referrer_id
WHERE a.country_code = '{country}' AND a.signup_date >= {day} - 365 GROUP BY ALL ORDER BY referral_count DESC, r.account_id LIMIT 15;

-- v17_tagged_originals: short
SELECT t.studio_id, count(*) AS playback_count, arg_max(t.name, p.playback_id) AS latest_title
FROM wh.titles t JOIN wh.playbacks p USING (title_code)
WHERE list_contains(t.tags, '{word}') AND t.is_original AND p.started_at BETWEEN {day} - 10 AND {day}
GROUP BY ALL HAVING count(*) >= 3 ORDER BY playback_count DESC, t.studio_id LIMIT 20;

-- v18_calendar_fill: short
SELECT calendar.day::DATE AS day, count(m.payment_reference) AS chargeback_count, sum(chargeback_count) OVER (ORDER BY calendar.day)
FROM generate_series({day} - 30, {day}, INTERVAL 1 DAY) calendar(day)
LEFT JOIN wh.payments m ON m.paid_at::DATE = calendar.day AND m.status = 'chargeback' AND m.country_code = '{country}'
GROUP BY calendar.day ORDER BY 1;

-- v19_last_seen: short
SELECT DISTINCT ON (p.account_id) p.account_id, c.churn_score, p.started_at, p.title_code
FROM wh.playbacks p JOIN 'cohort.csv' c USING (account_id)
WHERE c.churn_score >= 99{number} AND p.started_at >= {day} - 90 ORDER BY p.account_id, p.started_at DESC, p.playback_id;

-- v20_device_errors: short
SELECT d.maker, string_agg(DISTINCT p.error_code, ',' ORDER BY p.error_code) AS error_codes, count(*) AS error_count
FROM wh.playbacks p JOIN wh.devices d USING (device_id) JOIN wh.countries c USING (country_code)
WHERE d.device_type = '{device_type}' AND (c.region = 'Europe' OR p.country_code = '{country}') AND p.error_code IS NOT NULL
  AND p.started_at >= {day} - 30 AND p.started_at < {day}
GROUP BY d.maker ORDER BY d.maker;

-- v21_tickets_by_plan: short
SELECT a.plan, k.topic, count(*) AS ticket_count, avg(k.satisfaction) AS mean_satisfaction
FROM 'tickets.parquet' k LEFT JOIN wh.accounts a USING (account_id)
WHERE k.opened_at >= {day} - 14 AND k.opened_at < {day} GROUP BY GROUPING SETS ((a.plan, k.topic), (k.topic)) ORDER BY 1, 2, 3, 4;

-- v22_heavy_viewers: short
SELECT account_id, count(*) AS playback_count, count(DISTINCT country_code) AS country_count, rank() OVER (ORDER BY count(*) DESC)
FROM wh.playbacks WHERE started_at >= {day} - 5 AND started_at < {day} AND account_id IS NOT NULL
GROUP BY account_id HAVING count(DISTINCT device_id) > 1 ORDER BY playback_count DESC, account_id LIMIT 25;

-- v23_dashboard_tiles: short
SELECT (SELECT count(DISTINCT account_id) FROM wh.playbacks WHERE started_at::DATE = {day}) AS viewer_count,
       (SELECT count(*) FROM wh.payments WHERE paid_at::DATE = {day} AND status = 'settled') AS payment_count,
       (SELECT count(*) FROM wh.accounts WHERE signup_date <= {day} AND coalesce(cancel_date, DATE '9999-01-01') > {day}) AS active_count,
       (SELECT sum(target_hours) FROM 'targets.csv' WHERE target_month = date_trunc('month', {day})) AS target_hours;

-- v24_net_revenue: short
SELECT v.label, date_trunc('month', m.paid_at) AS month, sum(m.amount * (1 - c.tax_rate)) AS net_amount
FROM wh.payments m JOIN wh.countries c USING (country_code)
JOIN (VALUES ('card', 'direct'), ('debit', 'direct'), ('wallet', 'partner'), ('app_store', 'partner')) v(method, label) USING (method)
WHERE c.currency = 'EUR' AND m.paid_at >= {month} - INTERVAL 3 MONTH AND m.paid_at < {month} GROUP BY ALL ORDER BY ALL;

-- v25_reach_by_genre: long
SELECT t.genre, (2026 - a.birth_year) // 10 * 10 AS age_group, count(DISTINCT p.account_id) AS viewer_count,
       count(DISTINCT p.title_code) AS title_count
FROM wh.playbacks p JOIN wh.titles t USING (title_code) JOIN wh.accounts a USING (account_id)
WHERE p.started_at >= {day} - 365 AND p.started_at < {day} GROUP BY ALL ORDER BY 1, 2;

-- v26_license_utilization: long
WITH usage AS (
    SELECT title_code, country_code, sum(watch_seconds) AS seconds FROM wh.playbacks WHERE started_at >= {day} - 180 GROUP BY ALL)
SELECT l.licensor, count(*) AS license_count, count(u.seconds) AS used_count, sum(u.seconds) AS seconds
FROM 'licenses.parquet' l LEFT JOIN usage u USING (title_code, country_code) WHERE l.valid_from < {day} GROUP BY ALL ORDER BY ALL;

-- v27_usage_deciles: long
WITH totals AS (
    SELECT account_id, sum(watch_seconds) AS seconds, sum(ad_revenue_usd) AS revenue_usd FROM wh.playbacks
    WHERE account_id IS NOT NULL AND started_at < {day} GROUP BY ALL)
SELECT decile, min(seconds), max(seconds), sum(revenue_usd)
FROM (SELECT *, ntile(10) OVER (ORDER BY seconds, account_id) AS decile FROM totals) GROUP BY ALL ORDER BY decile;

-- v28_genre_transitions: long
WITH steps AS (
    SELECT t.genre, lead(t.genre) OVER (PARTITION BY p.account_id ORDER BY p.started_at, p.playback_id) AS next_genre
    FROM wh.playbacks p JOIN wh.titles t USING (title_code)
    WHERE p.account_id IS NOT NULL AND p.started_at >= {day} - 75 AND p.started_at < {day})
SELECT genre, next_genre, count(*) AS step_count FROM steps WHERE next_genre IS NOT NULL GROUP BY ALL ORDER BY ALL;

-- v29_paying_but_idle: long
SELECT a.country_code, a.plan, count(*) AS account_count FROM wh.accounts a
WHERE EXISTS (SELECT 1 FROM wh.payments m WHERE m.account_id = a.account_id AND m.kind = 'subscription' AND m.paid_at >= {day} - 120)
  AND a.account_id NOT IN (SELECT account_id FROM wh.playbacks WHERE account_id IS NOT NULL AND started_at >= {day} - 240)
GROUP BY ALL ORDER BY ALL;

-- v30_next_episode: long
SELECT first.season_number, first.episode_number, count(DISTINCT first.account_id) AS viewer_count
FROM wh.playbacks first JOIN wh.playbacks second
  ON second.account_id = first.account_id AND second.title_code = first.title_code AND second.season_number = first.season_number
 AND second.episode_number = first.episode_number + 1 AND second.started_at > first.started_at
WHERE first.started_at >= {day} - 120 AND first.started_at < {day} AND second.started_at >= {day} - 120 GROUP BY ALL ORDER BY ALL;

-- v31_startup_by_month: long
SELECT date_trunc('month', p.started_at) AS month, d.device_type, quantile_disc(p.startup_ms, [0.5, 0.9, 0.99]) AS percentiles,
       mode(p.entry_point) AS common_entry_point
FROM wh.playbacks p JOIN wh.devices d USING (device_id)
WHERE p.started_at >= {month} - INTERVAL 9 MONTH AND p.started_at < {month} GROUP BY ALL ORDER BY 1, 2;

-- v32_before_and_after: long
WITH periods AS (
    SELECT c.arm, c.account_id, count(*) FILTER (p.started_at < c.enrolled_on) AS before_count,
           count(*) FILTER (p.started_at >= c.enrolled_on) AS after_count
    FROM 'cohort.csv' c JOIN wh.playbacks p USING (account_id) WHERE p.watch_seconds > {number} * 20 GROUP BY ALL)
SELECT arm, avg(after_count - before_count) AS mean_change, var_samp(after_count - before_count) AS variance,
       regr_slope(after_count, before_count) AS slope
FROM periods GROUP BY arm ORDER BY arm;

-- v33_duplicate_payments: long
SELECT currency, count(*) AS group_count, sum(payment_count - 1) AS duplicate_count
FROM (SELECT account_id, currency, amount, date_trunc('week', paid_at), count(*) AS payment_count FROM wh.payments
      WHERE status = 'settled' AND paid_at < {day} GROUP BY ALL HAVING count(*) > 1)
GROUP BY ALL ORDER BY ALL;

-- v34_shared_audience: long
SELECT a.plan, count(*) AS account_count
FROM (SELECT account_id FROM wh.playbacks JOIN wh.titles USING (title_code) WHERE genre = '{genre}' AND started_at >= {day} - 300
      INTERSECT
      SELECT account_id FROM wh.payments WHERE kind = 'rental' AND paid_at >= {day} - 300) JOIN wh.accounts a USING (account_id)
GROUP BY ALL ORDER BY ALL;

-- v35_year_over_year: long
WITH monthly AS (
    SELECT t.studio_id, date_trunc('month', p.started_at) AS month, sum(p.watch_seconds) AS seconds
    FROM wh.playbacks p JOIN wh.titles t USING (title_code) WHERE p.entry_point <> 'autoplay' AND t.genre <> '{genre}' GROUP BY ALL)
SELECT this_year.studio_id, this_year.month, this_year.seconds - last_year.seconds AS change
FROM monthly this_year JOIN monthly last_year
  ON last_year.studio_id = this_year.studio_id AND last_year.month = this_year.month - INTERVAL 1 YEAR
ORDER BY abs(change) DESC, 1, 2 LIMIT 50;

-- v36_errors_before_tickets: long
SELECT k.topic, count(DISTINCT k.ticket_id) AS ticket_count, count(p.error_code) AS error_count, avg(p.stall_count) AS mean_stall_count
FROM 'tickets.parquet' k JOIN wh.playbacks p
  ON p.account_id = k.account_id AND p.started_at BETWEEN k.opened_at - INTERVAL {number} DAY AND k.opened_at
WHERE k.opened_at >= {day} - 200 GROUP BY ALL ORDER BY ALL;
