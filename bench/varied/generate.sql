-- The data of a video streaming service, as DuckDB table macros. Row i depends only on i, the table sizes and the seed.
-- Playbacks and payments cover 2025 and 2026.

CREATE MACRO uniform(i, salt, seed) AS (hash(hash(i) // 3 + salt * 1000003 + seed * 7919) >> 11) / 9007199254740992.0;
CREATE MACRO draw_integer(u, value_count) AS floor(u * value_count)::BIGINT;
-- P(rank) ~ 1 / (rank + shift), for ranks in [0, value_count).
CREATE MACRO draw_rank(u, value_count, shift) AS
    least(floor(shift * pow(value_count / shift + 1, u) - shift), value_count - 1)::BIGINT;
CREATE MACRO draw_element(u, elements) AS elements[draw_rank(u, len(elements), 1.5) + 1];

-- Both are bijections from popularity ranks, so that popular keys are not adjacent.
CREATE MACRO get_account_id(account_rank, account_count) AS 70000000 + 3 * (account_rank::BIGINT * 1000003 % account_count);
CREATE MACRO get_title_code(title_rank) AS 'tt' || (1000000 + (title_rank::BIGINT * 7919 + 101) % 60000 * 37);

CREATE MACRO list_country_codes() AS [
    'US', 'BR', 'IN', 'GB', 'DE', 'MX', 'FR', 'JP', 'CA', 'ES', 'IT', 'KR', 'AU', 'PL', 'NL', 'TR', 'AR', 'SE', 'ID', 'ZA',
    'CH', 'BE', 'NO', 'DK', 'FI', 'PT', 'IE', 'NZ', 'CL', 'EG'];
CREATE MACRO list_currencies() AS [
    'USD', 'BRL', 'INR', 'GBP', 'EUR', 'MXN', 'EUR', 'JPY', 'CAD', 'EUR', 'EUR', 'KRW', 'AUD', 'PLN', 'EUR', 'TRY', 'ARS',
    'SEK', 'IDR', 'ZAR', 'CHF', 'EUR', 'NOK', 'DKK', 'EUR', 'EUR', 'EUR', 'NZD', 'CLP', 'EGP'];
CREATE MACRO list_genres() AS [
    'drama', 'comedy', 'action', 'documentary', 'kids', 'thriller', 'romance', 'anime', 'crime', 'reality', 'horror', 'sport'];
CREATE MACRO list_words() AS [
    'night', 'love', 'city', 'last', 'secret', 'king', 'river', 'dark', 'summer', 'house', 'star', 'wild', 'road', 'island',
    'winter', 'blue', 'fire', 'garden', 'storm', 'silent', 'golden', 'empire', 'ghost', 'ocean', 'broken', 'paper', 'iron',
    'little', 'second', 'mountain', 'doctor', 'kitchen', 'planet', 'border', 'harbor', 'midnight', 'valley', 'signal'];
CREATE MACRO draw_word(u) AS list_words()[draw_rank(u, len(list_words()), 8) + 1];
CREATE MACRO get_home_country(account_rank, seed) AS draw_element(uniform(account_rank, 1, seed), list_country_codes());
CREATE MACRO get_plan(account_rank, seed) AS
    draw_element(uniform(account_rank, 2, seed), ['standard', 'basic', 'premium', 'family', 'student']);
CREATE MACRO get_season_count(title_rank, seed) AS
    CASE WHEN uniform(title_rank, 3, seed) < 0.4 THEN 1 + draw_rank(uniform(title_rank, 4, seed), 8, 1) END;
CREATE MACRO get_units_per_usd(currency) AS CASE WHEN currency = 'USD' THEN 1 ELSE (1 + hash(currency) % 400) / 8 END;
-- Arrival order is time order, except that 3% of the rows arrive up to 5 days late.
CREATE MACRO draw_time(i, row_count, seed) AS TIMESTAMP '2025-01-01' + to_seconds(greatest(0, i / row_count * 63072000
    - CASE WHEN uniform(i, 5, seed) < 0.03 THEN uniform(i, 6, seed) * 432000 ELSE 0 END)::BIGINT);

-- Remote tables.

CREATE MACRO generate_playbacks(begin_row, end_row, row_count, account_count, seed) AS TABLE
SELECT i AS playback_id,
       CASE WHEN uniform(i, 10, seed) >= 0.04 THEN get_account_id(account_rank, account_count) END AS account_id,
       get_title_code(title_rank) AS title_code,
       CASE WHEN season_count > 0 THEN 1 + draw_rank(uniform(i, 11, seed), season_count, 2) END::SMALLINT AS season_number,
       CASE WHEN season_count > 0 THEN 1 + draw_rank(uniform(i, 12, seed), 8, 5) END::SMALLINT AS episode_number,
       draw_time(i, row_count, seed) AS started_at,
       CASE WHEN uniform(i, 13, seed) < 0.93 THEN get_home_country(account_rank, seed)
            ELSE draw_element(uniform(i, 14, seed), list_country_codes()) END AS country_code,
       (1 + draw_rank(uniform(account_rank * 3 + i % 3, 15, seed), 600, 3))::INTEGER AS device_id,
       printf('%d.%d.%d', 5 + i * 4 // row_count, draw_rank(uniform(i, 16, seed), 6, 1), i % 3) AS app_version,
       draw_element(uniform(i, 17, seed), ['home', 'continue', 'search', 'autoplay', 'email', 'share']) AS entry_point,
       CASE WHEN entry_point = 'search' THEN draw_word(uniform(i, 18, seed)) || ' ' || draw_word(uniform(i, 19, seed))
            END AS search_text,
       CASE WHEN uniform(i, 20, seed) >= 0.02 THEN (5 + 7200 * pow(uniform(i, 21, seed), 2))::INTEGER END AS watch_seconds,
       (200 + pow(9000, uniform(i, 22, seed)))::INTEGER AS startup_ms,
       draw_rank(pow(uniform(i, 23, seed), 4), 30, 1)::SMALLINT AS stall_count,
       round(0.4 + 18 * pow(uniform(i, 24, seed), 2), 3) AS bitrate_mbps,
       uniform(i, 25, seed) < 0.07 AS is_download,
       CASE WHEN uniform(i, 20, seed) < 0.015 THEN 'E' || (100 + 7 * draw_rank(uniform(i, 26, seed), 40, 1)) END AS error_code,
       CASE WHEN uniform(i, 27, seed) < 0.08 THEN 5 - draw_rank(uniform(i, 28, seed), 5, 2) END::TINYINT AS rating,
       (0.9 * pow(uniform(i, 29, seed), 6))::DECIMAL(8, 4) AS ad_revenue_usd
FROM (SELECT i, draw_rank(uniform(i, 7, seed), account_count, account_count / 500) AS account_rank,
             draw_rank(uniform(i, 8, seed), 60000, 4) AS title_rank, get_season_count(title_rank, seed) AS season_count
      FROM range(begin_row, end_row) rows(i));

CREATE MACRO generate_payments(row_count, account_count, seed) AS TABLE
SELECT 'pay_' || left(md5(i::VARCHAR), 16) AS payment_reference,
       get_account_id(account_rank, account_count) AS account_id,
       draw_time(i, row_count, seed + 1) AS paid_at,
       get_home_country(account_rank, seed) AS country_code,
       list_currencies()[list_position(list_country_codes(), country_code)] AS currency,
       CASE WHEN uniform(i, 31, seed) < 0.8 THEN 'subscription' WHEN uniform(i, 31, seed) < 0.96 THEN 'rental'
            ELSE 'refund' END AS kind,
       CASE WHEN kind = 'rental' THEN get_title_code(draw_rank(uniform(i, 32, seed), 60000, 4)) END AS title_code,
       ((3 + draw_rank(uniform(i, 33, seed), 20, 6)) * get_units_per_usd(currency) * if(kind = 'refund', -1, 1))::DECIMAL(12, 2)
           AS amount,
       draw_element(uniform(account_rank, 34, seed), ['card', 'wallet', 'app_store', 'debit', 'gift_card']) AS method,
       CASE WHEN uniform(i, 35, seed) < 0.93 THEN 'settled' WHEN uniform(i, 35, seed) < 0.995 THEN 'declined'
            ELSE 'chargeback' END AS status,
       CASE WHEN uniform(i, 36, seed) < 0.1 THEN 'PROMO' || draw_rank(uniform(i, 37, seed), 200, 3) END AS coupon_code
FROM (SELECT i, draw_rank(uniform(i, 30, seed), account_count, account_count) AS account_rank FROM range(row_count) rows(i));

CREATE MACRO generate_accounts(account_count, seed) AS TABLE
SELECT get_account_id(i, account_count) AS account_id,
       draw_word(uniform(i, 40, seed)) || '.' || i || '@'
           || draw_element(uniform(i, 41, seed), ['mail', 'post', 'inbox', 'campus', 'office']) || '.example' AS email,
       get_home_country(i, seed) AS country_code,
       get_plan(i, seed) AS plan,
       DATE '2019-01-01' + draw_integer(sqrt(uniform(i, 42, seed)), 2900)::INTEGER AS signup_date,
       CASE WHEN uniform(i, 43, seed) < 0.2 THEN signup_date + draw_integer(uniform(i, 44, seed), 700)::INTEGER END AS cancel_date,
       CASE WHEN uniform(i, 45, seed) < 0.7 THEN 1950 + draw_integer(uniform(i, 46, seed), 58) END::SMALLINT AS birth_year,
       CASE WHEN uniform(i, 47, seed) < 0.15
            THEN get_account_id(draw_rank(uniform(i, 48, seed), account_count, 50), account_count) END AS referrer_id,
       draw_element(uniform(i, 49, seed), ['organic', 'social', 'partner', 'television', 'bundle']) AS channel
FROM range(account_count) rows(i) ORDER BY account_id;

CREATE MACRO generate_titles(seed) AS TABLE
SELECT get_title_code(i) AS title_code,
       concat_ws(' ', draw_word(uniform(i, 50, seed)), draw_word(uniform(i, 51, seed)), draw_word(uniform(i, 52, seed))) AS name,
       if(get_season_count(i, seed) IS NULL, 'film', 'series') AS format,
       draw_element(uniform(i, 53, seed), list_genres()) AS genre,
       list_sort(list_distinct([draw_word(uniform(i, 54, seed)), draw_word(uniform(i, 55, seed)), genre])) AS tags,
       (2026 - draw_rank(uniform(i, 56, seed), 70, 4))::SMALLINT AS release_year,
       (1 + draw_rank(uniform(i, 57, seed), 300, 2))::INTEGER AS studio_id,
       CASE WHEN format = 'film' THEN 70 + draw_integer(uniform(i, 58, seed), 90) END::INTEGER AS runtime_minutes,
       uniform(i, 59, seed) < 0.12 AS is_original
FROM range(60000) rows(i) ORDER BY title_code;

CREATE MACRO generate_episodes(seed) AS TABLE
SELECT get_title_code(i) AS title_code, season_number::SMALLINT AS season_number, episode_number::SMALLINT AS episode_number,
       (20 + hash(i, season_number, episode_number) % 45)::INTEGER AS runtime_minutes,
       DATE '2018-01-01' + (i % 400 + season_number * 300 + episode_number * 7)::INTEGER AS air_date
FROM range(60000) rows(i), range(1, 9) seasons(season_number), range(1, 9) episodes(episode_number)
WHERE season_number <= get_season_count(i, seed) ORDER BY ALL;

CREATE MACRO generate_devices(seed) AS TABLE
SELECT i::INTEGER AS device_id,
       draw_element(uniform(i, 60, seed), ['television', 'phone', 'browser', 'tablet', 'console']) AS device_type,
       'maker_' || draw_rank(uniform(i, 61, seed), 25, 2) AS maker, (2014 + i % 13)::SMALLINT AS model_year
FROM range(1, 601) rows(i);

CREATE MACRO generate_countries() AS TABLE
SELECT list_country_codes()[i] AS country_code, list_currencies()[i] AS currency,
       CASE WHEN country_code IN ('US', 'CA', 'MX', 'BR', 'AR', 'CL') THEN 'Americas'
            WHEN country_code IN ('IN', 'JP', 'KR', 'AU', 'ID', 'NZ') THEN 'Asia-Pacific'
            WHEN country_code IN ('TR', 'ZA', 'EG') THEN 'Middle East and Africa' ELSE 'Europe' END AS region,
       (i % 6 * 0.04)::DECIMAL(4, 2) AS tax_rate
FROM range(1, 31) rows(i);

-- Local files of one analyst.

-- From 200 to 40,000 accounts of an experiment.
CREATE MACRO generate_cohort(analyst, account_count, seed) AS TABLE
SELECT get_account_id(account_rank, account_count) AS account_id,
       ['control', 'variant_a', 'variant_b'][1 + account_rank % 3] AS arm,
       DATE '2026-01-01' + (account_rank % 240)::INTEGER AS enrolled_on,
       CASE WHEN account_rank % 11 > 0 THEN (hash(account_rank, analyst) % 1000)::INTEGER END AS churn_score
FROM (SELECT DISTINCT draw_integer(uniform(analyst * 100000 + i, 70, seed), account_count) AS account_rank
      FROM range(40000) rows(i) WHERE i < 200 * pow(200, uniform(analyst, 71, seed))) ORDER BY hash(account_rank);

CREATE MACRO generate_slate(analyst, account_count, seed) AS TABLE
SELECT get_title_code(title_rank) AS title_code, 'campaign_' || hash(title_rank, analyst) % 8 AS campaign,
       (1000 * (1 + hash(analyst, title_rank) % 90))::INTEGER AS budget_usd,
       DATE '2026-01-01' + (hash(title_rank + analyst) % 330)::INTEGER AS launch_date
FROM (SELECT DISTINCT draw_rank(uniform(analyst * 1000 + i, 72, seed), 60000, 100) AS title_rank FROM range(400) rows(i))
ORDER BY hash(title_rank);

-- Local files that all analysts have.

CREATE MACRO generate_licenses(account_count, seed) AS TABLE
SELECT get_title_code(i) AS title_code, list_country_codes()[j] AS country_code,
       'licensor_' || draw_rank(uniform(i, 73, seed), 120, 2) AS licensor,
       (0.01 + uniform(i * 30 + j, 74, seed) * 0.2)::DECIMAL(6, 4) AS usd_per_hour,
       DATE '2024-06-01' + draw_integer(uniform(i * 30 + j, 75, seed), 600)::INTEGER AS valid_from,
       CASE WHEN (i + j) % 4 > 0 THEN valid_from + 730 END AS valid_to
FROM range(60000) rows(i), range(1, 31) countries(j) WHERE uniform(i * 30 + j, 76, seed) < 0.9 / sqrt(j) - 0.1 ORDER BY ALL;

-- Weekdays only.
CREATE MACRO generate_exchange_rates(account_count, seed) AS TABLE
SELECT currency, DATE '2024-12-30' + i::INTEGER AS rate_date,
       ((0.95 + 0.1 * uniform(i, 77, seed)) / get_units_per_usd(currency))::DECIMAL(12, 6) AS usd_per_unit
FROM (SELECT DISTINCT unnest(list_currencies()) AS currency), range(760) rows(i) WHERE i % 7 < 5 ORDER BY ALL;

CREATE MACRO generate_targets(account_count, seed) AS TABLE
SELECT list_country_codes()[j] AS country_code, (DATE '2025-01-01' + to_months(i::INTEGER))::DATE AS target_month,
       (account_count / 5 / j * (0.8 + 0.4 * uniform(i * 30 + j, 78, seed)))::INTEGER AS target_hours
FROM range(27) rows(i), range(1, 29) countries(j) ORDER BY ALL;

CREATE MACRO generate_incidents(account_count, seed) AS TABLE
SELECT 'INC-' || i AS incident, draw_element(uniform(i, 79, seed), list_country_codes()) AS country_code,
       TIMESTAMP '2025-01-01' + to_minutes(draw_integer(uniform(i, 80, seed), 1051200)) AS begin_time,
       begin_time + to_minutes(15 + draw_rank(uniform(i, 81, seed), 600, 20)) AS end_time, 1 + i % 3 AS severity
FROM range(300) rows(i);

CREATE MACRO generate_tickets(account_count, seed) AS TABLE
SELECT i AS ticket_id,
       CASE WHEN i % 20 > 0 THEN get_account_id(draw_rank(uniform(i, 82, seed), account_count, account_count / 20), account_count)
            END AS account_id,
       TIMESTAMP '2025-01-01' + to_seconds(i * 63072000 // (account_count // 2)) AS opened_at,
       draw_element(uniform(i, 83, seed), ['billing', 'playback', 'login', 'content', 'cancellation']) AS topic,
       CASE WHEN i % 3 = 0 THEN 1 + draw_integer(uniform(i, 84, seed), 5) END AS satisfaction
FROM range(account_count // 2) rows(i);
