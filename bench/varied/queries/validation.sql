-- The validation half: run it only for reported figures, and do not read it while tuning. After a change that one of
-- these templates prompted, move the template to the tuning half and write a new one.

-- v37_payment_history: short
SELECT m.paid_at, m.kind, m.amount, t.name, sum(m.amount) OVER (ORDER BY m.paid_at, m.payment_reference) AS balance
FROM wh.payments m LEFT JOIN wh.titles t USING (title_code) WHERE m.account_id = {account} ORDER BY m.paid_at, m.payment_reference;

-- v38_email_lookup: short
SELECT a.account_id, a.plan, c.region FROM wh.accounts a JOIN wh.countries c USING (country_code)
WHERE lower(a.email) = '{word}.{number}{number2}{number3}@mail.example' ORDER BY 1;

-- v39_error_rate_by_hour: short
SELECT date_trunc('hour', started_at) AS hour, avg((error_code IS NOT NULL)::INTEGER) AS error_rate, max(stall_count) AS most_stalls
FROM wh.playbacks WHERE started_at >= {day} - 2 AND started_at < {day} AND country_code <> '{country}' GROUP BY 1 ORDER BY 1;

-- v40_largest_payments: short
SELECT payment_reference, account_id, amount FROM wh.payments
WHERE country_code = '{country}' AND status = 'chargeback' ORDER BY amount DESC, payment_reference LIMIT 25;

-- v41_plan_mix: short
SELECT country_code, plan, count(*) AS account_count, round(100 * count(*) / sum(count(*)) OVER (PARTITION BY country_code), 1) AS percent
FROM wh.accounts WHERE cancel_date IS NULL OR cancel_date > {day} GROUP BY country_code, plan ORDER BY 1, 2;

-- v42_studio_week: short
SELECT t.format, t.release_year // 10 * 10 AS decade, count(*) AS playback_count, sum(p.ad_revenue_usd) AS revenue_usd
FROM wh.playbacks p JOIN wh.titles t USING (title_code)
WHERE t.studio_id = {number} AND p.started_at >= {day} - 7 AND p.started_at < {day} GROUP BY ALL ORDER BY 1, 2;

-- v43_cohort_devices: short
SELECT c.arm, d.device_type, sum(p.watch_seconds) // 60 AS minutes
FROM wh.playbacks p JOIN 'cohort.csv' c USING (account_id) JOIN wh.devices d USING (device_id)
WHERE date_trunc('month', p.started_at) = {month} AND c.churn_score > {number}00 GROUP BY ALL ORDER BY 1, 2;

-- v44_slate_rentals: short
SELECT s.campaign, count(DISTINCT m.account_id) AS renter_count, min(m.paid_at) AS first_rental
FROM 'slate.csv' s JOIN wh.payments m USING (title_code)
WHERE m.paid_at >= s.launch_date AND m.status = 'settled' AND m.paid_at < {day} GROUP BY 1 ORDER BY 1;

-- v45_version_adoption: short
SELECT started_at::DATE AS day, count(*) AS playback_count, count_if(app_version LIKE '%.0.%') AS base_count,
       count(DISTINCT app_version) AS version_count
FROM wh.playbacks WHERE started_at BETWEEN {day} - 10 AND {day} GROUP BY 1 ORDER BY 1;

-- v46_top_searches: short
SELECT search_text, count(*) AS search_count, avg(CASE WHEN watch_seconds < 60 THEN 1 ELSE 0 END) AS bounce_rate
FROM wh.playbacks WHERE search_text LIKE '%{word}%' AND started_at >= {day} - 30 AND started_at < {day}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15;

-- v47_long_series: short
SELECT t.name, t.title_code, count(DISTINCT e.season_number) AS season_count, sum(e.runtime_minutes) AS minutes
FROM wh.titles t JOIN wh.episodes e USING (title_code) WHERE t.genre = '{genre}'
GROUP BY ALL HAVING max(e.air_date) > DATE '2021-01-01' ORDER BY minutes DESC, t.title_code LIMIT 20;

-- v48_bitrate_histogram: short
SELECT floor(bitrate_mbps / 2) * 2 AS bucket, count(*) AS playback_count, avg(stall_count) AS mean_stall_count
FROM wh.playbacks WHERE started_at >= {day} - 21 AND started_at < {day} AND NOT is_download GROUP BY 1 ORDER BY 1;

-- v49_cohort_without_payment: short
SELECT c.account_id, c.arm FROM 'cohort.csv' c
LEFT JOIN wh.payments m ON m.account_id = c.account_id AND m.paid_at >= {day} - 180
WHERE m.account_id IS NULL ORDER BY c.churn_score DESC, c.account_id LIMIT 50;

-- v50_expiring_licenses: short
SELECT l.licensor, count(*) AS playback_count FROM wh.playbacks p JOIN 'licenses.parquet' l USING (title_code, country_code)
WHERE l.valid_to BETWEEN {day} AND {day} + 30 AND p.started_at >= {day} - 7 AND p.started_at < {day}
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- v51_payment_profile: short
SELECT kind, count(*) AS payment_count, min(amount), median(amount), max(amount), count(DISTINCT method) AS method_count
FROM wh.payments WHERE country_code = '{country}' AND paid_at >= {month} AND paid_at < {month} + INTERVAL 1 MONTH GROUP BY 1 ORDER BY 1;

-- v52_new_account_activity: short
SELECT a.channel, count(DISTINCT a.account_id) AS signup_count, count(DISTINCT p.account_id) AS viewer_count
FROM wh.accounts a LEFT JOIN wh.playbacks p ON p.account_id = a.account_id AND p.started_at >= {day} - 45 AND p.started_at < {day}
WHERE a.signup_date BETWEEN {day} - 45 AND {day} - 31 GROUP BY 1 ORDER BY 1;

-- v53_best_rated: short
SELECT title_code, avg(rating) AS mean_rating, count(rating) AS rating_count FROM wh.playbacks
WHERE rating IS NOT NULL AND started_at >= {day} - 60 AND started_at < {day}
GROUP BY 1 HAVING count(rating) >= {number}0 ORDER BY mean_rating DESC, title_code LIMIT 20;

-- v54_daily_leader: short
SELECT started_at::DATE AS day, title_code, count(*) AS playback_count FROM wh.playbacks
WHERE country_code = '{country}' AND started_at >= {day} - 14 AND started_at < {day} GROUP BY 1, 2
QUALIFY rank() OVER (PARTITION BY day ORDER BY playback_count DESC) = 1 ORDER BY ALL;

-- v55_ticket_accounts: short
SELECT k.ticket_id, a.email, a.plan FROM 'tickets.parquet' k JOIN wh.accounts a USING (account_id)
WHERE k.topic = 'cancellation' AND k.satisfaction <= 2 AND k.opened_at::DATE = {day} AND a.cancel_date IS NULL ORDER BY 1;

-- v56_old_devices: short
SELECT country_code, count(*) AS playback_count, quantile_cont(startup_ms, 0.9) AS p90 FROM wh.playbacks
WHERE device_id IN (SELECT device_id FROM wh.devices WHERE model_year < 2017 AND device_type = '{device_type}')
  AND started_at >= {day} - 30 AND started_at < {day} GROUP BY 1 ORDER BY 1;

-- v57_month_to_date: short
SELECT c.region, sum(m.amount * r.usd_per_unit) AS revenue_usd
FROM wh.payments m JOIN wh.countries c USING (country_code)
JOIN (SELECT currency, arg_max(usd_per_unit, rate_date) AS usd_per_unit FROM 'exchange_rates.csv' WHERE rate_date <= {day} GROUP BY 1) r
  ON r.currency = m.currency
WHERE m.paid_at >= date_trunc('month', {day}) AND m.paid_at < {day} + 1 GROUP BY ROLLUP (c.region) ORDER BY 1;

-- v58_repeated_declines: short
SELECT account_id, count(*) AS decline_count, list(method ORDER BY paid_at, payment_reference) AS methods FROM wh.payments
WHERE status = 'declined' AND paid_at >= {day} - 30 AND paid_at < {day} GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 30;

-- v59_daily_events: short
SELECT day, sum(playback_count), sum(payment_count) FROM (
    SELECT started_at::DATE AS day, 1 AS playback_count, 0 AS payment_count FROM wh.playbacks WHERE country_code = '{country}'
    UNION ALL SELECT paid_at::DATE, 0, 1 FROM wh.payments WHERE country_code = '{country}')
WHERE day BETWEEN {day} - 13 AND {day} GROUP BY 1 ORDER BY 1;

-- v60_rising_titles: short
WITH recent AS (SELECT title_code, count(*) AS playback_count FROM wh.playbacks WHERE started_at::DATE = {day} GROUP BY 1),
     earlier AS (SELECT title_code, count(*) AS playback_count FROM wh.playbacks WHERE started_at::DATE = {day} - 7 GROUP BY 1)
SELECT title_code, recent.playback_count - coalesce(earlier.playback_count, 0) AS gain
FROM recent LEFT JOIN earlier USING (title_code) ORDER BY gain DESC, title_code LIMIT 10;

-- v61_travelers: long
SELECT a.country_code, a.plan, count(DISTINCT p.account_id) AS traveler_count, count(DISTINCT p.country_code) AS destination_count,
       sum(p.watch_seconds) AS seconds
FROM wh.playbacks p JOIN wh.accounts a ON a.account_id = p.account_id AND a.country_code <> p.country_code
WHERE p.started_at >= {day} - 365 GROUP BY ALL ORDER BY 1, 2;

-- v62_catalog_concentration: long
WITH totals AS (SELECT title_code, sum(watch_seconds) AS seconds FROM wh.playbacks WHERE started_at >= {day} - 365 GROUP BY 1),
     shares AS (
    SELECT t.genre, sum(seconds) OVER (PARTITION BY t.genre ORDER BY seconds DESC, title_code) / sum(seconds) OVER (PARTITION BY t.genre) AS share
    FROM totals JOIN wh.titles t USING (title_code))
SELECT genre, count(*) AS title_count, count(*) FILTER (share <= 0.8) AS head_count FROM shares GROUP BY 1 ORDER BY 1;

-- v63_viewing_streaks: long
WITH days AS (
    SELECT DISTINCT account_id, started_at::DATE AS day FROM wh.playbacks
    WHERE account_id IS NOT NULL AND started_at >= {day} - 90 AND started_at < {day}),
     islands AS (SELECT account_id, day - (row_number() OVER (PARTITION BY account_id ORDER BY day))::INTEGER AS island FROM days)
SELECT day_count, count(*) AS streak_count FROM (SELECT count(*) AS day_count FROM islands GROUP BY account_id, island) GROUP BY 1 ORDER BY 1;

-- v64_lifetime_value: long
SELECT year(a.signup_date) AS signup_year, a.channel, sum(m.amount * r.usd_per_unit) / count(DISTINCT a.account_id) AS value_usd
FROM wh.accounts a JOIN wh.payments m USING (account_id)
JOIN 'exchange_rates.csv' r ON r.currency = m.currency AND r.rate_date = date_trunc('week', m.paid_at)
WHERE m.status = 'settled' AND m.paid_at < {day} GROUP BY ALL ORDER BY 1, 2;

-- v65_first_title: long
SELECT t.genre, count(*) AS account_count, avg((a.cancel_date IS NOT NULL)::INTEGER) AS churn_rate
FROM (SELECT account_id, arg_min(title_code, playback_id) AS title_code FROM wh.playbacks WHERE started_at >= {day} - 300 GROUP BY 1) f
JOIN wh.titles t USING (title_code) JOIN wh.accounts a USING (account_id) GROUP BY 1 ORDER BY 1;

-- v66_retried_payments: long
SELECT d.method, count(*) AS decline_count,
       count(*) FILTER (EXISTS (SELECT 1 FROM wh.payments s WHERE s.account_id = d.account_id AND s.status = 'settled'
                                  AND s.paid_at > d.paid_at AND s.paid_at <= d.paid_at + INTERVAL {number} DAY)) AS recovered_count
FROM wh.payments d WHERE d.status = 'declined' AND d.paid_at >= {day} - 365 GROUP BY 1 ORDER BY 1;

-- v67_completion_by_season: long
SELECT t.genre, e.season_number, count(*) AS playback_count, avg((p.watch_seconds >= 54 * e.runtime_minutes)::INTEGER) AS completion_rate,
       median(p.started_at::DATE - e.air_date) AS median_age_days
FROM wh.playbacks p JOIN wh.episodes e USING (title_code, season_number, episode_number) JOIN wh.titles t USING (title_code)
WHERE p.started_at >= {day} - 270 GROUP BY ALL ORDER BY 1, 2;

-- v68_startup_outliers: long
SELECT app_version, count(*) AS outlier_count FROM (
    SELECT app_version, startup_ms, avg(startup_ms) OVER (PARTITION BY device_id, country_code) AS mean_ms
    FROM wh.playbacks WHERE started_at >= {day} - 90 AND started_at < {day})
WHERE startup_ms > 4 * mean_ms GROUP BY 1 ORDER BY 1;

-- v69_monthly_churn: long
WITH active AS (
    SELECT DISTINCT account_id, date_trunc('month', started_at) AS month FROM wh.playbacks
    WHERE account_id IS NOT NULL AND started_at >= {month} - INTERVAL 6 MONTH AND started_at < {month})
SELECT earlier.month, count(*) AS active_count, count(later.account_id) AS retained_count
FROM active earlier LEFT JOIN active later ON later.account_id = earlier.account_id AND later.month = earlier.month + INTERVAL 1 MONTH
GROUP BY 1 ORDER BY 1;

-- v70_campaign_overlap: long
WITH viewers AS (
    SELECT DISTINCT s.campaign, p.account_id FROM wh.playbacks p JOIN 'slate.csv' s USING (title_code) WHERE p.started_at >= {day} - 240)
SELECT x.campaign, y.campaign, count(*) AS viewer_count
FROM viewers x JOIN viewers y ON x.account_id = y.account_id AND x.campaign < y.campaign GROUP BY ALL ORDER BY 1, 2;

-- v71_licensor_reach: long
SELECT l.licensor, quarter(p.started_at) AS quarter, count(DISTINCT p.account_id) AS viewer_count, avg(p.rating) AS mean_rating
FROM wh.playbacks p LEFT JOIN 'licenses.parquet' l USING (title_code, country_code)
WHERE year(p.started_at) = year({day}) AND p.watch_seconds > {number}00 GROUP BY ALL ORDER BY 1, 2;

-- v72_usage_of_complainants: long
WITH complaints AS (SELECT account_id, count(*) AS ticket_count FROM 'tickets.parquet' WHERE opened_at < {day} GROUP BY 1),
     usage AS (
    SELECT account_id, count(DISTINCT started_at::DATE) AS day_count, sum(stall_count) AS stall_count FROM wh.playbacks
    WHERE started_at >= {day} - 180 AND started_at < {day} GROUP BY 1)
SELECT least(coalesce(ticket_count, 0), 5) AS tickets, count(*) AS account_count, median(day_count), avg(stall_count)
FROM usage LEFT JOIN complaints USING (account_id) GROUP BY 1 ORDER BY 1;
