-- The tuning half. A template is short if an analyst would expect its answer at once. Every result has a total order.

-- t01_account_history: short
SELECT p.playback_id, p.started_at, t.name, p.watch_seconds
FROM wh.playbacks p JOIN wh.titles t USING (title_code)
WHERE p.account_id = {account} ORDER BY p.started_at DESC, p.playback_id LIMIT 50;

-- t02_payment_lookup: short
SELECT * FROM wh.payments WHERE payment_reference = '{reference}';

-- t03_daily_totals: short
SELECT started_at::DATE AS day, count(*) AS playback_count, sum(watch_seconds) / 3600 AS hours, count(error_code) AS error_count
FROM wh.playbacks WHERE started_at >= {day} - 14 AND started_at < {day} GROUP BY ALL ORDER BY day;

-- t04_top_titles: short
SELECT t.name, t.title_code, count(*) AS playback_count
FROM wh.playbacks p JOIN wh.titles t USING (title_code)
WHERE p.country_code = '{country}' AND p.started_at::DATE BETWEEN {day} - 6 AND {day}
GROUP BY ALL ORDER BY playback_count DESC, t.title_code LIMIT 10;

-- t05_table_freshness: short
SELECT count(*) AS row_count, min(started_at) AS first_time, max(started_at) AS last_time FROM wh.playbacks;

-- t06_title_by_country: short
SELECT country_code, count(*) AS playback_count, avg(rating) AS mean_rating
FROM wh.playbacks WHERE title_code = '{title}' GROUP BY ALL ORDER BY playback_count DESC, country_code;

-- t07_experiment_arms: short
SELECT c.arm, count(DISTINCT c.account_id) AS viewer_count, avg(p.watch_seconds) AS mean_seconds
FROM 'cohort.csv' c JOIN wh.playbacks p USING (account_id)
WHERE p.started_at >= {day} - 28 AND p.started_at < {day} GROUP BY ALL ORDER BY arm;

-- t08_slate_performance: short
SELECT s.campaign, s.title_code, count(p.playback_id) AS playback_count, coalesce(sum(p.ad_revenue_usd), 0) AS revenue_usd
FROM 'slate.csv' s LEFT JOIN wh.playbacks p
  ON p.title_code = s.title_code AND p.started_at >= {month} AND p.started_at < {month} + INTERVAL 1 MONTH
GROUP BY ALL ORDER BY ALL;

-- t09_errors_by_device: short
SELECT d.device_type, p.app_version, count(*) AS playback_count, count(*) FILTER (p.error_code = '{error}') AS error_count
FROM wh.playbacks p JOIN wh.devices d USING (device_id)
WHERE p.started_at >= {day} - 2 AND p.started_at < {day} + 1 GROUP BY ALL HAVING count(*) > {number} ORDER BY ALL;

-- t10_revenue_in_usd: short
SELECT m.country_code, sum(m.amount * r.usd_per_unit) AS revenue_usd
FROM wh.payments m JOIN 'exchange_rates.csv' r ON r.currency = m.currency AND r.rate_date = m.paid_at::DATE
WHERE m.status = 'settled' AND date_trunc('month', m.paid_at) = {month} GROUP BY ALL ORDER BY ALL;

-- t11_title_search: short
SELECT title_code, name, release_year FROM wh.titles
WHERE name ILIKE '%{word}%{word2}%' AND genre IN ('{genre}', '{genre2}') ORDER BY release_year DESC, title_code LIMIT 25;

-- t12_startup_percentiles: short
SELECT hour(started_at) AS hour, median(startup_ms) AS p50, quantile_cont(startup_ms, 0.95) AS p95
FROM wh.playbacks WHERE started_at::DATE = {day} GROUP BY 1 ORDER BY 1;

-- t13_inactive_cohort: short
SELECT c.arm, count(*) AS account_count, avg(c.churn_score) AS mean_score FROM 'cohort.csv' c
WHERE NOT EXISTS (
    SELECT 1 FROM wh.playbacks p WHERE p.account_id = c.account_id AND p.started_at BETWEEN {day} - 30 AND {day})
GROUP BY ALL ORDER BY ALL;

-- t14_hours_against_target: short
WITH actual AS (
    SELECT country_code, sum(watch_seconds) // 3600 AS hours FROM wh.playbacks
    WHERE started_at >= {month} AND started_at < {month} + INTERVAL 1 MONTH GROUP BY ALL)
SELECT country_code, hours, target_hours, hours - target_hours AS difference
FROM actual FULL JOIN (FROM 'targets.csv' WHERE target_month = {month}) USING (country_code) ORDER BY country_code;

-- t15_distinct_values: short
SELECT DISTINCT error_code FROM wh.playbacks WHERE error_code IS NOT NULL AND stall_count >= {number} ORDER BY 1;

-- t16_signups_by_channel: short
SELECT date_trunc('week', signup_date) AS week, channel, count(*) AS signup_count,
       sum(CASE WHEN cancel_date IS NULL THEN 1 ELSE 0 END) AS active_count
FROM wh.accounts WHERE signup_date BETWEEN {day} - 90 AND {day} AND plan <> '{plan}' GROUP BY ALL ORDER BY ALL;

-- t17_episode_completion: short
SELECT e.season_number, e.episode_number, count(*) AS playback_count,
       avg(least(p.watch_seconds / 60 / e.runtime_minutes, 1)) AS completion
FROM wh.playbacks p JOIN wh.episodes e USING (title_code, season_number, episode_number)
WHERE p.title_code IN ('{title}', '{title2}', '{title3}') AND p.started_at >= {day} - 90 GROUP BY ALL ORDER BY 1, 2;

-- t18_moving_average: short
WITH daily AS (
    SELECT paid_at::DATE AS day, sum(amount) AS revenue FROM wh.payments
    WHERE country_code = '{country}' AND status = 'settled' AND paid_at >= {day} - 60 GROUP BY ALL)
SELECT day, revenue, avg(revenue) OVER (ORDER BY day ROWS 6 PRECEDING) AS weekly_mean, revenue - lag(revenue, 7) OVER (ORDER BY day)
FROM daily ORDER BY day;

-- t19_slowest_starts: short
SELECT playback_id, account_id, device_id, startup_ms, error_code FROM wh.playbacks
WHERE started_at >= {day} - 7 AND started_at < {day} AND NOT is_download ORDER BY startup_ms DESC, playback_id LIMIT 100;

-- t20_genre_share: short
SELECT t.genre, sum(p.watch_seconds) AS seconds, sum(p.watch_seconds) / sum(sum(p.watch_seconds)) OVER () AS share
FROM wh.playbacks p JOIN wh.titles t USING (title_code) JOIN wh.accounts a USING (account_id)
WHERE a.plan = '{plan}' AND p.started_at >= {day} - 7 AND p.started_at < {day} GROUP BY t.genre ORDER BY t.genre;

-- t21_account_timeline: short
SELECT started_at AS time, 'playback' AS event, title_code AS detail FROM wh.playbacks
WHERE account_id = {account} AND started_at >= {day} - 180
UNION ALL SELECT paid_at, kind, status FROM wh.payments WHERE account_id = {account}
UNION ALL SELECT opened_at, 'ticket', topic FROM 'tickets.parquet' WHERE account_id = {account}
ORDER BY ALL LIMIT 200;

-- t22_incident_impact: short
SELECT i.incident, i.severity, count(*) AS playback_count, avg(p.stall_count) AS mean_stall_count
FROM 'incidents.csv' i JOIN wh.playbacks p ON p.country_code = i.country_code AND p.started_at BETWEEN i.begin_time AND i.end_time
WHERE i.begin_time >= {day} - 21 AND i.begin_time < {day} GROUP BY ALL ORDER BY i.incident;

-- t23_latest_day: short
SELECT entry_point, count(*) AS playback_count, count(DISTINCT account_id) AS viewer_count FROM wh.playbacks
WHERE started_at >= (SELECT max(started_at) FROM wh.playbacks) - INTERVAL {number} HOUR GROUP BY ALL ORDER BY ALL;

-- t24_coupon_rollup: short
SELECT c.region, m.method, count(*) AS payment_count, count(*) FILTER (m.status = 'declined') AS declined_count
FROM wh.payments m JOIN wh.countries c USING (country_code)
WHERE m.coupon_code = '{coupon}' AND year(m.paid_at) = year({day}) GROUP BY ROLLUP (c.region, m.method) ORDER BY ALL;

-- t25_monthly_active_accounts: long
SELECT date_trunc('month', p.started_at) AS month, c.region, count(DISTINCT p.account_id) AS account_count
FROM wh.playbacks p JOIN wh.countries c USING (country_code) WHERE p.watch_seconds > {number} * 10 GROUP BY ALL ORDER BY ALL;

-- t26_royalties: long
SELECT l.licensor, sum(p.watch_seconds * l.usd_per_hour) / 3600 AS royalty_usd, count(DISTINCT p.title_code) AS title_count
FROM wh.playbacks p JOIN 'licenses.parquet' l USING (title_code, country_code)
WHERE p.started_at >= {month} - INTERVAL 6 MONTH AND p.started_at < {month}
  AND p.started_at >= l.valid_from AND (l.valid_to IS NULL OR p.started_at < l.valid_to)
GROUP BY ALL ORDER BY l.licensor;

-- t27_retention: long
WITH first_months AS (
    SELECT account_id, min(date_trunc('month', started_at)) AS first_month FROM wh.playbacks GROUP BY ALL)
SELECT f.first_month, date_diff('month', f.first_month, p.started_at) AS age, count(DISTINCT p.account_id) AS account_count
FROM first_months f JOIN wh.playbacks p USING (account_id)
WHERE f.first_month >= {month} - INTERVAL 12 MONTH GROUP BY ALL ORDER BY ALL;

-- t28_sessions: long
WITH gaps AS (
    SELECT account_id, country_code,
           started_at - lag(started_at) OVER (PARTITION BY account_id ORDER BY started_at, playback_id) AS gap
    FROM wh.playbacks WHERE account_id IS NOT NULL AND started_at >= {day} - 90 AND started_at < {day})
SELECT country_code, count(*) FILTER (gap IS NULL OR gap > INTERVAL {number} HOUR) AS session_count, count(*) AS playback_count
FROM gaps GROUP BY ALL ORDER BY ALL;

-- t29_value_against_usage: long
WITH usage AS (SELECT account_id, sum(watch_seconds) AS seconds FROM wh.playbacks WHERE started_at >= {day} - 365 GROUP BY ALL),
     spending AS (SELECT account_id, count(*) AS payment_count FROM wh.payments WHERE status = 'settled' GROUP BY ALL)
SELECT a.plan, a.channel, count(*) AS account_count, avg(coalesce(u.seconds, 0)) AS mean_seconds,
       corr(u.seconds, s.payment_count) AS correlation
FROM wh.accounts a LEFT JOIN usage u USING (account_id) LEFT JOIN spending s USING (account_id) GROUP BY ALL ORDER BY 1, 2;

-- t30_top_titles_per_market: long
SELECT p.country_code, t.genre, t.title_code, sum(p.watch_seconds) AS seconds
FROM wh.playbacks p JOIN wh.titles t USING (title_code) WHERE p.started_at >= {day} - 270
GROUP BY p.country_code, t.genre, t.title_code
QUALIFY row_number() OVER (PARTITION BY p.country_code, t.genre ORDER BY seconds DESC, t.title_code) <= 2 ORDER BY ALL;

-- t31_also_watched: long
SELECT other.title_code, count(DISTINCT other.account_id) AS viewer_count
FROM wh.playbacks other
WHERE other.account_id IN (SELECT account_id FROM wh.playbacks WHERE title_code = '{title}' AND rating >= 4)
  AND other.title_code <> '{title}'
GROUP BY ALL ORDER BY viewer_count DESC, other.title_code LIMIT 20;

-- t32_above_title_average: long
SELECT p.device_id, count(*) AS playback_count FROM wh.playbacks p
WHERE p.started_at >= {day} - 30 AND p.started_at < {day}
  AND p.startup_ms > {number} * (SELECT median(q.startup_ms) FROM wh.playbacks q
                                 WHERE q.title_code = p.title_code AND q.started_at >= {day} - 180)
GROUP BY ALL ORDER BY playback_count DESC, p.device_id LIMIT 30;

-- t33_last_playback_before_ticket: long
SELECT k.topic, p.error_code IS NOT NULL AS had_error, count(*) AS ticket_count, avg(k.satisfaction) AS mean_satisfaction
FROM 'tickets.parquet' k ASOF JOIN (
    SELECT account_id, started_at, max(error_code) AS error_code FROM wh.playbacks WHERE started_at >= {day} - 120 GROUP BY ALL) p
  ON p.account_id = k.account_id AND p.started_at <= k.opened_at
WHERE k.opened_at BETWEEN {day} - 60 AND {day} GROUP BY ALL ORDER BY 1, 2;

-- t34_search_terms: long
SELECT term, count(*) AS search_count, avg(watch_seconds) AS mean_seconds
FROM (SELECT unnest(string_split(upper(search_text), ' ')) AS term, watch_seconds FROM wh.playbacks
      WHERE search_text IS NOT NULL AND NOT regexp_matches(search_text, '^({word}|{word2}) '))
GROUP BY ALL ORDER BY term;

-- t35_rental_funnel: long
SELECT m.country_code, count(DISTINCT m.payment_reference) AS rental_count,
       count(DISTINCT m.payment_reference) FILTER (p.playback_id IS NOT NULL) AS watched_count
FROM wh.payments m LEFT JOIN wh.playbacks p
  ON p.account_id = m.account_id AND p.title_code = m.title_code AND p.started_at BETWEEN m.paid_at AND m.paid_at + INTERVAL 30 DAY
WHERE m.kind = 'rental' AND m.paid_at >= {day} - 180 GROUP BY ALL ORDER BY ALL;

-- t36_quality_cube: long
SELECT d.device_type, c.region, p.is_download, count(*) AS playback_count, stddev_samp(p.bitrate_mbps) AS bitrate_deviation,
       max(p.startup_ms) AS slowest_ms
FROM wh.playbacks p JOIN wh.devices d USING (device_id) JOIN wh.countries c USING (country_code)
WHERE p.started_at >= {day} - 365 AND p.started_at < {day} GROUP BY CUBE (d.device_type, c.region, p.is_download) ORDER BY 1, 2, 3;

-- t37_playback_lookup: short
SELECT p.*, d.maker FROM wh.playbacks p LEFT JOIN wh.devices d USING (device_id) WHERE p.playback_id = {playback};

-- t38_account_summary: short
SELECT a.email, a.plan,
       (SELECT count(*) FROM wh.playbacks p WHERE p.account_id = a.account_id) AS playback_count,
       (SELECT max(paid_at) FROM wh.payments m WHERE m.account_id = a.account_id AND m.status = 'settled') AS last_payment
FROM wh.accounts a WHERE a.account_id IN ({account}, {account2}, {account3}) ORDER BY a.email;

-- t39_week_over_week: short
SELECT country_code, count(*) FILTER (started_at >= {day} - 7) AS this_week, count(*) FILTER (started_at < {day} - 7) AS last_week,
       this_week / nullif(last_week, 0) - 1 AS growth
FROM wh.playbacks WHERE started_at >= {day} - 14 AND started_at < {day} GROUP BY country_code ORDER BY country_code;

-- t40_newest_rows: short
SELECT playback_id, started_at, title_code, country_code FROM wh.playbacks ORDER BY started_at DESC, playback_id DESC LIMIT {number}0;

-- t41_rating_histogram: short
SELECT rating, count(*) AS playback_count FROM wh.playbacks WHERE country_code = '{country}' GROUP BY rating ORDER BY rating NULLS FIRST;

-- t42_title_trend: short
SELECT time_bucket(INTERVAL 1 WEEK, p.started_at) AS week, count(*) AS playback_count, count(DISTINCT p.account_id) AS viewer_count
FROM wh.playbacks p
WHERE p.title_code IN (SELECT title_code FROM wh.titles WHERE name = '{word} {word2} {word3}') AND p.started_at >= {day} - 120
GROUP BY 1 ORDER BY 1;

-- t43_cohort_payments: short
SELECT c.arm, m.kind, count(*) AS payment_count, count(*) FILTER (m.status <> 'settled') AS failure_count
FROM wh.payments m JOIN 'cohort.csv' c ON c.account_id = m.account_id
WHERE m.paid_at >= c.enrolled_on AND m.paid_at < c.enrolled_on + {number} * 7 GROUP BY ALL ORDER BY ALL;

-- t44_slate_launch_week: short
SELECT s.campaign, count(*) AS playback_count, sum(p.watch_seconds) // 3600 AS hours
FROM 'slate.csv' s, wh.playbacks p
WHERE p.title_code = s.title_code AND p.started_at::DATE - s.launch_date BETWEEN 0 AND 6
  AND p.started_at >= {day} - 60 AND p.started_at < {day}
GROUP BY s.campaign ORDER BY s.campaign;

-- t45_version_pivot: short
PIVOT (SELECT split_part(app_version, '.', 2) AS minor_version, entry_point, stall_count FROM wh.playbacks
       WHERE started_at >= {day} - 3 AND started_at < {day})
ON entry_point IN ('home', 'search', 'autoplay') USING avg(stall_count) GROUP BY minor_version ORDER BY minor_version;

-- t46_refunds_in_usd: short
SELECT m.payment_reference, m.paid_at, m.amount * r.usd_per_unit AS amount_usd
FROM wh.payments m ASOF JOIN 'exchange_rates.csv' r ON r.currency = m.currency AND r.rate_date <= m.paid_at
WHERE m.kind = 'refund' AND m.paid_at >= {day} - 10 AND m.paid_at < {day} ORDER BY amount_usd, m.payment_reference LIMIT 40;

-- t47_email_search: short
SELECT account_id, email, coalesce(cancel_date::VARCHAR, 'active') AS state FROM wh.accounts
WHERE email LIKE '{word}.{number}{number2}%' ORDER BY email LIMIT 30 OFFSET 10;

-- t48_duration_buckets: short
SELECT CASE WHEN watch_seconds IS NULL THEN 'unknown' WHEN watch_seconds < 120 THEN 'bounce' WHEN watch_seconds < 1800 THEN 'partial'
            ELSE 'full' END AS bucket, dayname(started_at) AS weekday, count(*) AS playback_count, avg(bitrate_mbps) AS mean_mbps
FROM wh.playbacks WHERE strftime(started_at, '%Y-%m') = strftime({month}, '%Y-%m') GROUP BY ALL ORDER BY 1, 2;

-- t49_unwatched_slate: short
SELECT title_code FROM 'slate.csv'
EXCEPT SELECT title_code FROM wh.playbacks WHERE country_code = '{country}' AND started_at >= {day} - 14 AND started_at < {day}
ORDER BY 1;

-- t50_unlicensed_playbacks: short
SELECT p.country_code, count(*) AS playback_count, count(DISTINCT p.title_code) AS title_count
FROM wh.playbacks p ANTI JOIN 'licenses.parquet' l ON l.title_code = p.title_code AND l.country_code = p.country_code
WHERE p.started_at >= {day} AND p.started_at < {day} + 1 AND p.country_code IN ('{country}', '{country2}') GROUP BY ALL ORDER BY ALL;

-- t51_null_counts: short
SELECT count(*) AS row_count, count(*) - count(account_id) AS anonymous_count, count(*) - count(watch_seconds) AS unfinished_count,
       count(rating) AS rated_count
FROM wh.playbacks WHERE year(started_at) = year({day}) AND quarter(started_at) = quarter({day});

-- t52_referrers: short
SELECT r.account_id, r.email, count(*) AS referral_count, min(a.signup_date) AS first_referral
FROM wh.accounts a JOIN wh.accounts r ON r.account_id = a.referrer_id
WHERE a.country_code = '{country}' AND a.signup_date >= {day} - 365 GROUP BY ALL ORDER BY referral_count DESC, r.account_id LIMIT 15;

-- t53_tagged_originals: short
SELECT t.studio_id, count(*) AS playback_count, arg_max(t.name, p.playback_id) AS latest_title
FROM wh.titles t JOIN wh.playbacks p USING (title_code)
WHERE list_contains(t.tags, '{word}') AND t.is_original AND p.started_at BETWEEN {day} - 10 AND {day}
GROUP BY ALL HAVING count(*) >= 3 ORDER BY playback_count DESC, t.studio_id LIMIT 20;

-- t54_calendar_fill: short
SELECT calendar.day::DATE AS day, count(m.payment_reference) AS chargeback_count, sum(chargeback_count) OVER (ORDER BY calendar.day)
FROM generate_series({day} - 30, {day}, INTERVAL 1 DAY) calendar(day)
LEFT JOIN wh.payments m ON m.paid_at::DATE = calendar.day AND m.status = 'chargeback' AND m.country_code = '{country}'
GROUP BY calendar.day ORDER BY 1;

-- t55_last_seen: short
SELECT DISTINCT ON (p.account_id) p.account_id, c.churn_score, p.started_at, p.title_code
FROM wh.playbacks p JOIN 'cohort.csv' c USING (account_id)
WHERE c.churn_score >= 99{number} AND p.started_at >= {day} - 90 ORDER BY p.account_id, p.started_at DESC, p.playback_id;

-- t56_device_errors: short
SELECT d.maker, string_agg(DISTINCT p.error_code, ',' ORDER BY p.error_code) AS error_codes, count(*) AS error_count
FROM wh.playbacks p JOIN wh.devices d USING (device_id) JOIN wh.countries c USING (country_code)
WHERE d.device_type = '{device_type}' AND (c.region = 'Europe' OR p.country_code = '{country}') AND p.error_code IS NOT NULL
  AND p.started_at >= {day} - 30 AND p.started_at < {day}
GROUP BY d.maker ORDER BY d.maker;

-- t57_tickets_by_plan: short
SELECT a.plan, k.topic, count(*) AS ticket_count, avg(k.satisfaction) AS mean_satisfaction
FROM 'tickets.parquet' k LEFT JOIN wh.accounts a USING (account_id)
WHERE k.opened_at >= {day} - 14 AND k.opened_at < {day} GROUP BY GROUPING SETS ((a.plan, k.topic), (k.topic)) ORDER BY 1, 2, 3, 4;

-- t58_heavy_viewers: short
SELECT account_id, count(*) AS playback_count, count(DISTINCT country_code) AS country_count, rank() OVER (ORDER BY count(*) DESC)
FROM wh.playbacks WHERE started_at >= {day} - 5 AND started_at < {day} AND account_id IS NOT NULL
GROUP BY account_id HAVING count(DISTINCT device_id) > 1 ORDER BY playback_count DESC, account_id LIMIT 25;

-- t59_dashboard_tiles: short
SELECT (SELECT count(DISTINCT account_id) FROM wh.playbacks WHERE started_at::DATE = {day}) AS viewer_count,
       (SELECT count(*) FROM wh.payments WHERE paid_at::DATE = {day} AND status = 'settled') AS payment_count,
       (SELECT count(*) FROM wh.accounts WHERE signup_date <= {day} AND coalesce(cancel_date, DATE '9999-01-01') > {day}) AS active_count,
       (SELECT sum(target_hours) FROM 'targets.csv' WHERE target_month = date_trunc('month', {day})) AS target_hours;

-- t60_net_revenue: short
SELECT v.label, date_trunc('month', m.paid_at) AS month, sum(m.amount * (1 - c.tax_rate)) AS net_amount
FROM wh.payments m JOIN wh.countries c USING (country_code)
JOIN (VALUES ('card', 'direct'), ('debit', 'direct'), ('wallet', 'partner'), ('app_store', 'partner')) v(method, label) USING (method)
WHERE c.currency = 'EUR' AND m.paid_at >= {month} - INTERVAL 3 MONTH AND m.paid_at < {month} GROUP BY ALL ORDER BY ALL;

-- t61_reach_by_genre: long
SELECT t.genre, (2026 - a.birth_year) // 10 * 10 AS age_group, count(DISTINCT p.account_id) AS viewer_count,
       count(DISTINCT p.title_code) AS title_count
FROM wh.playbacks p JOIN wh.titles t USING (title_code) JOIN wh.accounts a USING (account_id)
WHERE p.started_at >= {day} - 365 AND p.started_at < {day} GROUP BY ALL ORDER BY 1, 2;

-- t62_license_utilization: long
WITH usage AS (
    SELECT title_code, country_code, sum(watch_seconds) AS seconds FROM wh.playbacks WHERE started_at >= {day} - 180 GROUP BY ALL)
SELECT l.licensor, count(*) AS license_count, count(u.seconds) AS used_count, sum(u.seconds) AS seconds
FROM 'licenses.parquet' l LEFT JOIN usage u USING (title_code, country_code) WHERE l.valid_from < {day} GROUP BY ALL ORDER BY ALL;

-- t63_usage_deciles: long
WITH totals AS (
    SELECT account_id, sum(watch_seconds) AS seconds, sum(ad_revenue_usd) AS revenue_usd FROM wh.playbacks
    WHERE account_id IS NOT NULL AND started_at < {day} GROUP BY ALL)
SELECT decile, min(seconds), max(seconds), sum(revenue_usd)
FROM (SELECT *, ntile(10) OVER (ORDER BY seconds, account_id) AS decile FROM totals) GROUP BY ALL ORDER BY decile;

-- t64_genre_transitions: long
WITH steps AS (
    SELECT t.genre, lead(t.genre) OVER (PARTITION BY p.account_id ORDER BY p.started_at, p.playback_id) AS next_genre
    FROM wh.playbacks p JOIN wh.titles t USING (title_code)
    WHERE p.account_id IS NOT NULL AND p.started_at >= {day} - 75 AND p.started_at < {day})
SELECT genre, next_genre, count(*) AS step_count FROM steps WHERE next_genre IS NOT NULL GROUP BY ALL ORDER BY ALL;

-- t65_paying_but_idle: long
SELECT a.country_code, a.plan, count(*) AS account_count FROM wh.accounts a
WHERE EXISTS (SELECT 1 FROM wh.payments m WHERE m.account_id = a.account_id AND m.kind = 'subscription' AND m.paid_at >= {day} - 120)
  AND a.account_id NOT IN (SELECT account_id FROM wh.playbacks WHERE account_id IS NOT NULL AND started_at >= {day} - 240)
GROUP BY ALL ORDER BY ALL;

-- t66_next_episode: long
SELECT first.season_number, first.episode_number, count(DISTINCT first.account_id) AS viewer_count
FROM wh.playbacks first JOIN wh.playbacks second
  ON second.account_id = first.account_id AND second.title_code = first.title_code AND second.season_number = first.season_number
 AND second.episode_number = first.episode_number + 1 AND second.started_at > first.started_at
WHERE first.started_at >= {day} - 120 AND first.started_at < {day} AND second.started_at >= {day} - 120 GROUP BY ALL ORDER BY ALL;

-- t67_startup_by_month: long
SELECT date_trunc('month', p.started_at) AS month, d.device_type, quantile_disc(p.startup_ms, [0.5, 0.9, 0.99]) AS percentiles,
       mode(p.entry_point) AS common_entry_point
FROM wh.playbacks p JOIN wh.devices d USING (device_id)
WHERE p.started_at >= {month} - INTERVAL 9 MONTH AND p.started_at < {month} GROUP BY ALL ORDER BY 1, 2;

-- t68_before_and_after: long
WITH periods AS (
    SELECT c.arm, c.account_id, count(*) FILTER (p.started_at < c.enrolled_on) AS before_count,
           count(*) FILTER (p.started_at >= c.enrolled_on) AS after_count
    FROM 'cohort.csv' c JOIN wh.playbacks p USING (account_id) WHERE p.watch_seconds > {number} * 20 GROUP BY ALL)
SELECT arm, avg(after_count - before_count) AS mean_change, var_samp(after_count - before_count) AS variance,
       regr_slope(after_count, before_count) AS slope
FROM periods GROUP BY arm ORDER BY arm;

-- t69_duplicate_payments: long
SELECT currency, count(*) AS group_count, sum(payment_count - 1) AS duplicate_count
FROM (SELECT account_id, currency, amount, date_trunc('week', paid_at), count(*) AS payment_count FROM wh.payments
      WHERE status = 'settled' AND paid_at < {day} GROUP BY ALL HAVING count(*) > 1)
GROUP BY ALL ORDER BY ALL;

-- t70_shared_audience: long
SELECT a.plan, count(*) AS account_count
FROM (SELECT account_id FROM wh.playbacks JOIN wh.titles USING (title_code) WHERE genre = '{genre}' AND started_at >= {day} - 300
      INTERSECT
      SELECT account_id FROM wh.payments WHERE kind = 'rental' AND paid_at >= {day} - 300) JOIN wh.accounts a USING (account_id)
GROUP BY ALL ORDER BY ALL;

-- t71_year_over_year: long
WITH monthly AS (
    SELECT t.studio_id, date_trunc('month', p.started_at) AS month, sum(p.watch_seconds) AS seconds
    FROM wh.playbacks p JOIN wh.titles t USING (title_code) WHERE p.entry_point <> 'autoplay' AND t.genre <> '{genre}' GROUP BY ALL)
SELECT this_year.studio_id, this_year.month, this_year.seconds - last_year.seconds AS change
FROM monthly this_year JOIN monthly last_year
  ON last_year.studio_id = this_year.studio_id AND last_year.month = this_year.month - INTERVAL 1 YEAR
ORDER BY abs(change) DESC, 1, 2 LIMIT 50;

-- t72_errors_before_tickets: long
SELECT k.topic, count(DISTINCT k.ticket_id) AS ticket_count, count(p.error_code) AS error_count, avg(p.stall_count) AS mean_stall_count
FROM 'tickets.parquet' k JOIN wh.playbacks p
  ON p.account_id = k.account_id AND p.started_at BETWEEN k.opened_at - INTERVAL {number} DAY AND k.opened_at
WHERE k.opened_at >= {day} - 200 GROUP BY ALL ORDER BY ALL;
